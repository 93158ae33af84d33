# Dialing: slow nameservers, and the link emulator as a proxy

## A silent nameserver

The system's resolver waits 5 s for a nameserver before it asks the next. A link that is not up after 3 s is dialed anew, which abandons
the lookup, so a silent first nameserver kept a new primary from its standbys. Clients and commands have shorter timeouts still.

| Option | Decision |
|---|---|
| A longer link timeout | No. It slows the recovery from every partition, and helps no other caller. |
| Keep the last known address | No. A new primary has never dialed its standbys, and a refusal from a stale address would count as evidence of a crash. |
| Let a lookup outlive its caller, and let a retry join it | Chosen. Any lookup that can finish does. Alone, it leaves a failover 5 s long. |
| Ask the next nameserver after 100 ms | Chosen too. Go does not expose the list, so the later lookups use a resolver whose dial function refuses the first servers that it is given. |

Two nodes and a witness in a network namespace, with a silent nameserver before a working one, one run each: at c337096ee795 the primary was
blocked for 5.0 s and accepted writes 10.2 s after the start. Now it is 0.11 s and 0.44 s.

## The link emulator

The dialer spoke the emulator's protocol, and the configuration had a key for it.

| Option | Decision |
|---|---|
| `ALL_PROXY` | No. A variable that was set for another purpose would reroute replication. |
| Make the emulator a SOCKS5 or HTTP proxy | No. Neither can answer "dial directly", which `--direct-local` needs for processes that are added later. |
| A `proxy` key, read by `golang.org/x/net/proxy`, with which the emulator registers a scheme | Chosen. Users get SOCKS5. |

That library reports a target's refusal only as text, so behind SOCKS5 a crash is noticed by timeout.
