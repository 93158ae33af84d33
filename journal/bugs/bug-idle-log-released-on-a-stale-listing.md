# Nodes released an idle log on a stale listing

A host lists only 4 idle logs a second. With 250 of them, an object that something else had deleted went unnoticed for a minute, and a trim or an age window in that time released the nodes' copies.

## Options

- Each node lists the store before it releases: five times the requests, and nodes without credentials cannot.
- The uploader lists at each new epoch: that races with the release, and misses age windows.
- **The primary stops all release while the listing is stale.** The uploader reports once that it has deferred a listing. From then on each member keeps what it could not yet release at that time.
  When a member could release a further segment, the primary orders a listing out of turn, and its result ends the stop. A log that stays idle costs no message. In an outage the nodes rely on the last listing, as before.

A new primary assumes a stale listing until its uploader reports, because it cannot know whether the earlier uploader had deferred one.

## Tests and wrong guesses

`TestIdleLogIsListedBeforeItsNodesReleaseIt` fails without the stop. Its first version had 60 idle logs and took 70 s, because the simulator checks every replica of a host after each step.
It now lengthens the spacing of the turns instead, and so does a third of the random seeds with an archive.

The first fix accepted a listing of the last 5 s, as one log does. The test with 60 logs lost an object that was deleted just after the log's turn. I first blamed load on the other logs; a trace showed the cause. An ordered listing is now always a new one.
