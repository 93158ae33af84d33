# The cost of TLS: handshakes and memory

## Problem

When a primary is killed, 3,000 clients reconnect at once, inside a failover budget of 400 ms, while the
new primary must keep answering probes and shipping log. And 30,000 connections must cost under 48 KiB each.

## Method

    go test ./internal/transport -run xx -bench 'Storm|Memory' -benchtime 2x -cpu 10 -server-processors 4

The server, the clients and the measuring witness are three processes. The first version ran the witness inside the
clients' process, and reported dials of 180 to 400 ms with the limiter on: it was measuring the clients' run queue.

Every figure is from a 32-core AMD EPYC virtual machine at a load average of 24 to 37, so wall
times are high and vary by a third between runs. Variants ran alternately, as temporary patches. Nothing here touches a disk.

## Where a handshake's time goes

The guess was 200 µs of server CPU, nearly all of it cryptography. It is 700 to 900 µs, and the profile is flat: key
exchange 13%, verifying the client's signature 12%, signing 9%, system calls 15%, garbage collection 11%, parsing the
client's certificate 7%. So no choice of algorithm changes the picture.

From the standard library's benchmarks, for one side:

| Key exchange | µs | Signature (sign + verify) | µs |
|---|---|---|---|
| P-256 | 82 | ECDSA P-256 | 49 + 91 |
| X25519 | 134 | Ed25519 | 29 + 69 |
| X25519 and ML-KEM-768 | 134 + 95 (server) or 170 (client) | | |

X25519 was the first choice, on its reputation. In Go on amd64 P-256 is faster.

Server CPU for each connection, accept to first reply, in three rounds:

| Variant | µs | Decision |
|---|---|---|
| P-256 keys and exchange, verification cache, no tickets | 913, 950, 871 | Chosen. |
| X25519 exchange | 947, 1034, 825 | Within the noise; the table above decided. |
| Go's default hybrid exchange | 1185, 1189, 1077 | A quarter more. Kept between servers, whose links are few and cross sites. |
| Ed25519 keys | 903, 899, 896 | No measurable gain, and fewer TLS libraries accept it. |
| No cache of verified chains | 1090, 1072, 1263 | The cache saves a fifth, whenever clients share a certificate or return. |
| Issuing tickets | 1051, 903, 1079 | Off. A failover moves clients to a server that did not issue theirs. |

Resumption with ticket keys shared between nodes was not built. It would skip the two signatures and keep the rest.

## Keeping the cluster's traffic ahead of the storm

With a goroutine for each handshake, a witness's probe waits in the same run queues as 3,000 of them. A semaphore
around the whole handshake would let slow peers hold every slot, so a slot covers computation only, and is given up
during each read. Nodes and witnesses skip the queue by offering an extra ALPN name. That hint is unauthenticated, and
grants nothing else.

Server with 4 processors, in ms, three rounds:

| Limiter | All 3,000 served | Worst witness round trip | Worst witness dial |
|---|---|---|---|
| None | 621, 603, 798 | 90, 125, 149 | 272, 311, 372 |
| Two steps, 4 slots each | 665, 635, 757 | 75, 104, 105 | 213, 168, 114 |
| **Two steps, 2 slots each** | 697, 644, 812 | 44, 29, 33 | 86, 70, 63 |
| Two steps, 1 slot each (the first design) | 1116, 1092, 1109 | 26, 15, 16 | 75, 62, 74 |
| One queue, 3 slots | 734, 718, 848 | 23, 24, 23 | 81, 74, 39 |

Half the processors for each step costs the storm under 15%, and cuts the witness's wait to about a quarter. One queue is
about as good, but finishes no handshake until all have started: its peak was 36 KB a connection, against 29 to 30 KB.
Admitting newcomers to that queue one at a time fixed the memory, and was slower (882, 1149, 892 against 885, 841, 772).

## Memory

These figures are for a goroutine on each connection, before client connections moved to shared pollers.

For each of 10,000 connections that opened at once and carried one record, with a handler that keeps nothing:

| Record | Live heap | Stack | Peak resident |
|---|---|---|---|
| 1 KiB | 11.6 KB | 4.4 KB | 29 KB |
| 8 KiB | 18.6 KB | 4.2 KB | 37 KB |
| 64 KiB | 49.9 KB | 4.1 KB | 75 KB |
| 1 KiB, handler on the handshake's goroutine | 11.6 KB | 8.2 KB | 37 KB |
| 8 KiB, dynamic record sizing on | 15.4 KB | 4.1 KB | 34 KB |

- The handler gets a new goroutine, which saves 7 KB of the peak.
- Of the 11.6 KB, 3.1 are TLS buffers, 3.1 the parsed certificate and 1.7 the AES-GCM state. Connections could share a parsed
  certificate only by writing to a slice that crypto/tls says not to modify, so they do not.
- crypto/tls never shrinks its input buffer, so a connection that once sent 64 KiB keeps 38 KB more. Thirty thousand such
  writers would exceed the target.
- Dynamic record sizing only postpones that growth, and costs a system call for each small record. It is off.

A real primary's peak, at 20,000 records/s for 8 s, went from 224 MiB with 3,000 connections to 493 MiB with 15,000
(23 KiB for each added one), and from 257 to 568 MiB with WAL-shaped records (27 KiB). The machine's limit of 20,000 open
files ruled out 30,000.

## What is still open

At load averages of 55 to 100, the chosen design served the storm in 690 to 750 ms with 4 processors, and in 560 to 740 ms
with 16. That is over the budget, and it has not been measured on a quiet machine. The server alone needs 2 to 3 CPU-seconds,
so a primary with few cores cannot meet 400 ms by tuning. Clients must have their connection to the successor open beforehand.
