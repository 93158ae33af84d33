# One connection for each peer

## The problem

Each link was a TLS connection with its own stripes, buffers and 32 MiB of credit. A thousand logs would need a thousand connections to each peer, and could make it hold 32 GiB.
The replica also contained the encoder and the read cursor, which wait for a disk, and each granted frame started two goroutines.

## Options

| Question | Option | Verdict |
|---|---|---|
| Whose frame is this? | The log ID in each message | Not enough: after a link is closed and dialed again, the old one's frames would reach the new one. Fencing relies on their loss. |
| | A link number in each frame | Not built. It costs every commit, and stripes would have to carry it too. |
| | **A `LinkSelect` frame when the link changes** | A connection with one link sends none. The dialer numbers links at their first frame, so an unknown number below the highest is a closed link. |
| When does a connection end? | After a timeout of its own | Not built. A replica that dials again would wait on a connection in TCP's backoff. |
| | **With its last link, or when a dial finds it silent** | With one log that is the old behavior, which the simulator models with a socket for each link. |
| How is credit shared? | Equal parts for all links | One busy log among a thousand would get 32 KiB. |
| | One pool | A log that does not flush would stop the others, and freed credit would have to wake other replicas. |
| | **The pool, or else an equal part among the links that use any** | A link that is stopped has bytes of its own to be acknowledged, so its own acknowledgement wakes it. The sum can exceed the limit: by a frame for each link, and while earlier links hold more than their part. |

A relay's link was acknowledged once for each quarter of the credit. A smaller part would never reach that, so it is now acknowledged at each flush.

The host handles a `Ready`'s closes before its dials. In the other order, a link that had timed out would be replaced on its own connection.

## Gain

At 20,000 records/s on a full interface, two runs each: a p99 of 7.2 and 7.9 ms before, and 6.7 twice with the long-lived sender and no goroutine for a grant. With no limit, the difference was within the noise.

## Left open

- Only `links`' own tests run two logs on a connection. The simulator does not share connections.
- A frame is never interrupted. A batch of 16 MiB that goes in granted pieces would hold up another log's commit to the same peer. Many logs need fragments, or a second connection for lower classes.
- Heartbeats and delay samples still belong to a link.
