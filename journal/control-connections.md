# Control connections

Witnesses and nodes exchange small messages that may be lost. The connections under them have three jobs. Most of these choices
come from reasoning about each failure, not from measuring alternatives.

**Report a killed process at once.** Repeated ECONNREFUSED is the witnesses' proof of a crash, so a link redials as soon as its
connection closes, without waiting for a message, then after 1, 2, 4 ... 200 ms. The link emulator's own ECONNREFUSED is deliberately
not wrapped: a stopped emulator would otherwise look like a crash of every primary behind it.

**Recover when a partition heals.** TCP retransmits with a growing backoff, so an old connection can stay silent long after the
network is back. Keepalives every 500 ms detect that. (They now follow only messages, since an idle connection has nothing to
retransmit: see [idle-cpu](idle-cpu.md).) A fixed timeout of 2 s would never keep a connection over a link with a 3 s
round trip, so the timeout adds three times the duration of the handshake. For the same reason a TCP dial has no short timeout: a second
one starts beside it after a second, and the first to finish wins.

At first the whole dial was repeated in that way, handshake included. In a run of the test suite under the race detector, at a load
average of 350, three witnesses then needed 80 s to form their group, and logged handshake timeouts at one-second intervals. Each link
was adding a handshake a second to peers that lacked the CPU for the first. Now a link has one handshake at a time. The price is that a
partition which begins during a handshake can delay that link by up to its 10 s timeout.

**Never block a state machine.** `Send` only queues. A full queue drops its oldest message, since senders repeat what matters and
the newest message supersedes the others, and messages that waited over 5 s are dropped too.

## Limits on connections

Refusing at `accept` would lock out witnesses and admins along with clients, since the peer is not yet known. So the limit applies
after the handshake, by role, and unauthenticated sockets are bounded by closing the oldest. The limit is lowered to fit
`RLIMIT_NOFILE`, because otherwise clients could take the descriptor that the log needs for its next segment.
