# Do the simulator's checks detect broken rules?

A sweep without failures proves little if the checks cannot fail or the faults miss. So 46 safety rules were
broken, one at a time, in a copy of the source (`go test -overlay`). None of these edits is in the repository. Each
mutant ran seeds from 1 until the first failure, and then every scenario once.

## The first round: five survivors and one accident

Of the first 43 mutants, four survived 600 seeds, a fifth that was added next survived 1,500, and one failed only
by accident.

| Mutant | Why it was not caught | What changed |
|---|---|---|
| A removed node takes its namesake's ID | Membership was checked only when a node stored or served log, and no primary dials that node. A scenario did catch it. | A node that calls itself confirmed must be a member. |
| Membership confirmed without a linearizable read | The same: by the time a primary attached, the node had learned the newest epoch. | A node that calls itself confirmed must know the epoch in which it started. |
| An unconfirmed primary vouches for freshness | It needs a deposed primary that keeps a standby while its successor saves records. Random partitions were seldom of that shape for long enough. | A fault of exactly that shape, and a scenario. |
| Bounds answered without confirming the term | The same. It did fail seed 61, on progress, but that was a real bug in the unmodified scrub, which the mutant's schedule happened to reach. | The same fault. |
| The cached tail is trusted after a failed sync | It needs a failed sync, a restart, and then a power cut before the block is written again. | A power cut follows each exit on an I/O error. |
| Recovery ignores terms | A member that is in the commit set has already truncated its old tail, unless its disk is rolled back to just then. Even so the witnesses' recorded saved offset may reject the log. | Images are taken at crashes with an unsaved tail. That was not enough, so a scenario scripts the case. |

Listing the rules also showed two that nothing checked: that log inside the history window is kept, and that
diverged log is quarantined. Both checks were added.

## The second round

At the commit "Document the simulator". Every mutant is caught. The seed is the first that failed, and so about the
number of seeds needed.

| Broken rule | Caught by | Seed | Scenarios that fail |
|---|---|---|---|
| Acknowledge early: count what a standby received, not what it flushed | durable when saved | 2 | 35 |
| Acknowledge early: ignore the primary's own flush | durable when saved | 1 | 35 |
| Acknowledge early: answer the writer once the batch is sealed | appends | 1 | 35 |
| Skip the segment's sync | recovery | 1 | 6 |
| Skip the directory sync of a new segment | recovery | 1 | 8 |
| Trust the cached tail after a failed sync | recovery | 98 | 0 |
| Skip the witness's sync | non-members | 3 | 0 |
| Count a vote of another epoch | failover | 42 | 0 |
| Fail over with one vote less than a majority | failover | 1 | 12 |
| Vote after half of `failure_timeout` | failover | 3 | 2 |
| Ignore the boot ID of a successor | invariant | 60 | 2 |
| Ignore the boot ID of an acknowledgement | durable when saved | 2 | 35 |
| Let a restarted primary resume its term | saved log | 1 | 7 |
| Swap before the candidate holds the term's start marker | invariant | 34 | 0 |
| Swap before the candidate holds the saved log | invariant | 46 | 0 |
| Change the wait set while a proposal is pending | invariant | 614 | 1 |
| Report a saved offset before the start marker is saved | reads | 2 | 6 |
| Release a held segment | holds | 1 | 30 |
| Let standbys ignore the floor | holds | 1 | 30 |
| Let a new primary assume that every member is caught up | holds | 62 | 2 |
| Hold from what a standby received, not what it flushed | holds | 1 | 30 |
| Keep a removed member's hold | holds | 1 | 11 |
| Ignore a member's longer history | holds | 11 | 0 |
| Readmit a tombstone | non-members | 1 | 9 |
| Let a removed node take the ID of its namesake | non-members | 1 | 1 |
| Confirm membership without a linearizable read | non-members | 21 | 0 |
| Serve unsaved records | reads | 3 | 33 |
| Serve reads before catching up | reads | 1 | 19 |
| Serve from disk without verifying checksums | reads | 3 | 1 |
| Keep the link to a deposed primary | no halt | 3 | 1 |
| Accept a link from an earlier term | reads | 74 | 1 |
| Keep a divergent tail | durable when saved | 7 | 3 |
| Delete diverged log instead of quarantining it | saved log | 86 | 0 |
| Rebuild the deduplication table from the checkpoint alone | appends | 2 | 5 |
| Take a retry for new once its producer has expired | appends | 113 | 0 |
| Store a sequence whose predecessor was refused | appends | 1 | 0 |
| Report a deposed primary's append as refused | appends | 54 | 0 |
| Answer bounds without confirming the term | linearizable | 30 | 1 |
| Report a conflict with an unsaved end | linearizable | 1 | 0 |
| Let an unconfirmed primary vouch for freshness | staleness | 57 | 1 |
| Recover without every commit set member's report | invariant | 10 | 2 |
| Recover by log length alone, ignoring terms | a scenario only | none in 1,500 | 1 |
| Record every reporting boot ID in a recovery | invariant | 2 | 2 |
| Let a restarted witness use its disk at once | progress | 11 | 1 |
| Let a restarted witness go on with a majority of reports | operator results | 267 | 1 |
| Decide an operator's request without a linearizable read | operator results | 6 | 0 |

The weak spots are the rows with high seeds. The quick set would miss a wait set that changes during a proposal
but for one scenario, and the mutants with no failing scenario depend on the seeds alone. The seed for one mutant
also moves a lot with any change of the code: that one took 36 seeds in the first round.
