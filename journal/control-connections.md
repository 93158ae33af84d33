# Control connections

Witnesses and nodes exchange small messages that may be lost. The connections under them have three jobs. These choices come
from reasoning about each failure, and tests check them; the alternatives were not measured.

**Report a killed process at once.** Repeated ECONNREFUSED is the witnesses' proof of a crash, so a link redials as soon as its
connection closes, without waiting for a message, then after 1, 2, 4 ... 200 ms. The link emulator's own ECONNREFUSED is deliberately
not wrapped: a stopped emulator would otherwise look like a crash of every primary behind it.

**Recover when a partition heals.** TCP retransmits with a growing backoff, so an old connection can stay silent long after the
network is back. Keepalives every 500 ms detect that. A fixed timeout of 2 s would never keep a connection over a link with a 3 s
round trip, so the timeout adds twice the duration of the dial. For the same reason a dial has no short timeout: a second one starts
beside it after a second, and the first to finish wins.

**Never block a state machine.** `Send` only queues. A full queue drops its oldest message, since senders repeat what matters and
the newest message supersedes the others, and messages that waited over 5 s are dropped too.

## Limits on connections

Refusing at `accept` would lock out witnesses and admins along with clients, since the peer is not yet known. So the limit applies
after the handshake, by role, and unauthenticated sockets are bounded by closing the oldest. The limit is lowered to fit
`RLIMIT_NOFILE`, because otherwise clients could take the descriptor that the log needs for its next segment.
