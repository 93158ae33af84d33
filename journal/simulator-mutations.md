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

## The third round: after the replica lost its I/O

All 46 mutants were written again for the new code, with 36 for new rules. Each ran up to 2,000 seeds and every scenario. A first pass, at `1ca5d40`,
left 13 of its 80 uncaught, and one of those was an old rule.

| Mutant | Why it was not caught | What changed |
|---|---|---|
| Delete diverged log instead of quarantining it | A discard now lowers the saved point at once and removes the log later. By then the check saw nothing saved, so it **could no longer fail**. | It remembers what the node called saved before. |
| Let a trim end a member's own window | The check asked the product which trim applies. | It has its own rule. |
| Let any window of age pass the last-copy guard | The tolerance for underestimated ages was the process's start time plus a tenth of the run, longer than every short window. | It is the time since that process knew the batch to be saved. |
| Flush before the epoch is stored | Nothing checked it. The first check, that no durable log is of a term after the stored epoch, failed on the unmodified code in 1 of 90 seeds: a flush that has started takes later log along. Safety does not depend on that, so the comment was wrong. | No write may *start* before the epoch is stored. |
| Discard while the saved point is being recorded | Both requests took about one sync, so they never overlapped. | A check, and a recording that is sometimes slow. |
| Start a term during a discard; report log that it is removing | They need an appointment within about a millisecond. | A scenario hangs the disk at that moment. |

The table is at `f093c20`, except that the mutants of the rules that changed last ran at their own commits, and * marks a result of the first pass.

| Broken rule | Caught by | Seed | Scenarios that fail |
|---|---|---|---|
| Acknowledge early: count what a standby received, not what it flushed | durable when saved | 2 | 130 |
| Acknowledge early: ignore the primary's own flush | durable when saved | 1 | 130 |
| Acknowledge early: answer the writer once the batch is sealed | appends | 1 | 131 |
| Skip the segment's sync | reads | 3 | 19 |
| Skip the directory sync of a new segment | recovery | 2 | 15 |
| Trust the cached tail after a failed sync | recovery | 343 | 0 |
| Skip the witness's sync | operator results | 6 | 1 |
| Count a vote of another epoch | failover | 1 | 2 |
| Fail over with one vote less than a majority | failover | 2 | 21 |
| Vote after half of `failure_timeout` | failover | 2 | 2 |
| Ignore the boot ID of a successor | invariant | 52 | 3 |
| Ignore the boot ID of an acknowledgement | durable when saved | 2 | 131 |
| Let a restarted primary resume its term | saved log | 1 | 14 |
| Swap before the candidate holds the term's start marker | invariant | 31 | 0 |
| Swap before the candidate holds the saved log | invariant | 24 | 1 |
| Change the wait set while a proposal is pending | invariant | 188 | 0 |
| Report a saved offset before the start marker is saved | reads | 6 | 20 |
| Release a held segment | holds | 4 | 91 |
| Let standbys ignore the lowest hold | holds | 2 | 73 |
| Let a new primary assume that every member is caught up | holds | 2 | 9 |
| Hold from what a standby received, not what it flushed | holds | 4 | 82 |
| Keep a removed member's hold | holds | 2 | 24 |
| Ignore a member's longer history | history | 1 | 3 |
| Readmit a tombstone | non-members | 2 | 16 |
| Let a removed node take the ID of its namesake | non-members | 2 | 1 |
| Confirm membership without a linearizable read | non-members | 4 | 1 |
| Serve unsaved records | staleness | 1 | 131 |
| Serve reads before catching up | reads | 2 | 51 |
| Serve from disk without verifying checksums | reads | 14 | 3 |
| Keep the link to a deposed primary | no halt | 4 | 1 |
| Accept a link from an earlier term | no halt | 18 | 1 |
| Keep a divergent tail | history | 4 | 6 |
| Delete diverged log instead of quarantining it | saved log | 60 | 0 |
| Rebuild the deduplication table from the checkpoint alone | appends | 2 | 12 |
| Take a retry for new once its producer has expired | appends | 113 | 0 |
| Store a sequence whose predecessor was refused | appends | 11 | 0 |
| Report a deposed primary's append as refused | appends | 94 | 0 |
| Answer bounds without confirming the term | linearizable | 18 | 5 |
| Report a conflict with an unsaved end | linearizable | 1 | 0 |
| Let an unconfirmed primary vouch for freshness | staleness | 78 | 1 |
| Recover without every commit set member's report | invariant | 18 | 66 |
| Recover by log length alone, ignoring terms | a scenario only |  | 1 |
| Record every reporting boot ID in a recovery | invariant | 8 | 2 |
| Let a restarted witness use its disk at once | progress | 8 | 1 |
| Let a restarted witness go on with a majority of reports | operator results | 10 | 1 |
| Decide an operator's request without a linearizable read | operator results | 2 | 1 |
| Answer an Attach while a discard is in progress | no panic | 3 | 13 |
| Start a term while a discard is in progress | a scenario only |  | 1 |
| Report log that a discard is removing | a scenario only |  | 1 |
| Discard while the saved point is being recorded | durable when saved | 189 | 0 |
| Start a disk write beside another | durable when saved | 14 | 0 |
| Flush before the epoch is stored | epochs | 1 | 131 |
| Report an epoch before it is stored | epochs | 1 | 1 |
| Overwrite the partial block in place | recovery | 31 | 1 |
| Skip the doublewrite file's sync | recovery | 3 | 14 |
| Ignore the doublewrite file in recovery | recovery | 2 | 15 |
| Do not stage the partial block before a large flush | recovery | 474 | 1 |
| Overwrite a pending patch | recovery | 1,709* | 0 |
| Apply a truncated segment's patch to its namesake | `wal` tests only |  | 0 |
| Erase a truncated tail without staging its block | `wal` tests only |  | 0 |
| Do not pad the witness's file | operator results | 31 | 0 |
| Do not inherit the published holds | holds | 2 | 6 |
| Do not send holds to the wait set | holds | 47 | 7 |
| Keep the holds across an override | **nothing** |  | 0 |
| Drop a hold below `max_hold_bytes` | scenarios only |  | 4 |
| Skip the last-copy guard of an operator's change | history | 24 | 1 |
| Skip that guard for `standby set` alone | history | 24 | 1 |
| Let any window of age pass that guard | history | 215 | 0 |
| Count a copy that was reported in an earlier epoch | `topology` tests only |  | 0 |
| Count the copy of a retiring member | `topology` tests only |  | 0 |
| Rejoin although that discards a last copy | progress | 13 | 1 |
| Discard a longer history without permission | history | 1,913* | 0 |
| Age log by the wall clock | history | 7 | 4* |
| Let a trim end a member's own window | history | 13 | 0 |
| Node: accept a configuration from a removed witness | authority | 18 | 1 |
| Node: accept a link from a removed node | authority | 39 | 1 |
| Isolated node: accept a removed witness | authority | 18 | 0 |
| Witness: step a removed witness's Raft message | epochs | 18 | 3 |
| Witness: accept a configuration from a removed witness | saved log | 1607 | 0 |
| Witness: accept a configuration from a removed node | **nothing** |  | 0 |
| Demote a running voter on a late report of an empty disk | a scenario only |  | 1 |
| Measure a window in bytes while cut off | a scenario only |  | 1 |

Two mutants remain uncaught. After an override the simulator counts every disk as regressed, and so checks no hold. A configuration from a node is used only by halted
witnesses, and no seed forges one at that moment. Each has [since got a test](independent-check.md#the-fourth-check).

A mutant can be "caught" by a failure of the unmodified code: ten unrelated ones failed seed 1607, through a fault in the check of truncations. None of those is counted.
