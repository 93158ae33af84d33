# The simulator

## The problem

The safety rules had been tried only on an abstract model, which left out retention, joining, removal,
deduplication, timing and the witness restart rule. Tests on real processes run one schedule in seconds and cannot
repeat it. We needed the shipped code, under millions of faults, with any failure replayable.

## Decisions

**The oracle is a tree of batches, and not a recorded history.** Every batch that any primary seals becomes a node
whose parent is the previous batch. Checksums are chained, so `(end, last checksum)` from `wal.State` identifies a
node's whole log with one map lookup, and "holds every saved record" is a short walk up the tree. That makes it cheap
enough to check after every step: about 8% of the CPU time. A history checker would see a broken invariant only once
a later failover had turned it into lost data. Swapping before the start marker, for one, is caught at the commit of
the bad epoch. Linearizability needs no search either: the saved offset only grows, so an answer must lie between
its values at the request and at the reply.

**An override starts a new timeline.** The alternative was to stop checking after `--allow-data-loss`. Several of the
bugs below are in exactly that state.

**A flush is a coroutine.** Calling `Log.Flush` atomically at the end of a delay would make durable whatever had been
appended during the delay, which a real disk does not. `iter.Pull` suspends the real `Flush` inside each sync. A
call that would block on the flush's mutex (truncation, repair) first drives the flush to its end, or waits if the
disk hangs.

**A crash inside a step** marks the process dead from the file system's fault hook. The step runs on, but its
further calls fail and its messages are dropped.

**Votes are checked against ground truth.** Recounting them with `Apply` would test `Apply` against itself. The
simulator keeps its own record of which probes each witness had answered.

**Swarm testing, and faults aimed at commits.** We did not measure either against uniform faults.

## Cost

A seed is about 25,000 steps and 14 simulated seconds, and takes 0.10 to 0.13 CPU seconds on a busy machine. The
profile is flat, and nearly half of it is the witnesses, most of that their production JSON.

| Tried, on 300 or 400 seeds | CPU time | Kept |
|---|---|---|
| `GOGC=400` instead of 100 | 43.4 s to 32.3 s | Yes, in `TestMain` |
| `GOGC=1500` | 35.4 s, because of page faults | No |
| Profile-guided optimization | 32.3 s to 30.5 s | No |
| `GOEXPERIMENT=jsonv2` | 51.6 s to 47.2 s | No: it is not the code that ships |

Control messages are passed as pointers in 97% of the seeds, and through their wire format in the rest.

## What it found

The first 300 seeds had 25 failures. No seed has shown a saved record lost, an append stored twice or an epoch with two
configurations, inside the fault model. The bugs were in liveness and in what readers are told. Seeds are those of the
commit before each fix, so they no longer replay; the number says how rare the bug was.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 24, and about 1 in 20 | Writes never resume. | A commit set member came back with an empty or old disk after log had been released. It could not enter `needs_resync` while in the set, nor leave the set without a spare. | It copies the log without changing state. |
| 63 | A reader is told that its records were lost in a failover. | A new or deposed primary that was behind the reader assumed divergence. | Divergence is judged from the term history. |
| 1661 | The same, after that fix. | The fix counted a term whose start marker was never saved. | Only saved terms count. |
| 89 | Writes never resume. | A retiring or ineligible synchronous standby restarted, and could not renew its boot ID. | A member of the set may. |
| 105 | Writes never resume, although the operator did as the refusal said. | A join could finish only once the start marker was saved, which needed that standby. | It finishes while the primary is blocked. |
| 728 | A standby is active with nothing flushed. | `Durable` of a fresh copy equals its first position, which is not zero. | It must have flushed something. |
| 779 | A standby is dropped and rejoins for ever. | With `max_hold_bytes` below the segment size, part of the first segment counted as its hold. | Only whole segments count. |
| 20195 | The same, and writes never resume. | A dead synchronous standby held the log, and that counted as the hold of each replacement. | Only log that dropping it would free counts. |
| 1094 | A node stays damaged, and so can never lead. | The damage was in history that only it kept. Repair always asked for the lowest range. | Such damage is reported, but disables nothing, and a copy skips it. |
| 371 | Writes never resume. | The only copy of an unsaved batch was damaged, and a primary never takes a batch back. | It reports itself unhealthy. |
| 50 | The same, after that fix. | The damage closed the links, and the verdict needed them attached. | It uses the last acknowledgements. |
| 1 in 1,500 | The same, after both. | The verdict needed every member, and one was lost for good. | One is enough: recovery waits for the others anyway. |
| 258 | A node halts at every start. | The batches on both sides of the truncation point were damaged. | It quarantines its log and copies it again. |
| 1005695 | The same. | There was no space for the quarantine. | It waits for space. |
| 20920 | A node stays damaged. | A failed write in a repair is final, but the node had nothing to flush and so never exited. | It exits. |
| 61, of a mutant | Nobody can be appointed. | A flush had rewritten a damaged block from memory, but the range stayed on record, and no peer was left. | The scrub rechecks known damage. |
| 102553 | The same, after that fix. | The recheck ran only when a read began inside the range. | Whatever the scrub verifies is cleared. |
| 19224 | Staleness is unknown for ever. | A claim from before an override could never be met, and blocked the later ones. | Claims are dropped at an override. |
| 2004171 | Staleness is reported as 0.6 s, and is 3.8 s. | A primary that an override had deposed kept the freshness of its own term. | That is dropped too. |
| 3166 | A witness is never admitted. | It was removed while its barrier committed, and added again. | Its barrier is forgotten. |
| 5397 | The commit set stays below `sync_standbys`. | An ineligible primary counted as a candidate until a failover. | Only eligible members count. |
| A scenario | A removed standby's log is kept. | The new primary assumed the last floor for the dead old one. | A commit set member holds all that is saved. |

## The sweeps

The code kept changing, so each sweep ran on another commit. Shorter ones came before them.

| Seeds | Count | Failed | Code |
|---|---|---|---|
| 1 to 10,000 | 10,000 | 2 | When the simulator was added |
| 10,001 to 35,000 | 25,000 | 6 | |
| 1,000,001 to 1,035,000 | 35,000 | 10 | |
| 2,000,001 to 2,030,000 | 30,000 | 2 | With relays and compression |
| 1 to 50,000 | 50,000 | 0 | "Depose a primary that is stuck at damage while a member is silent" |
| 100,001 to 135,000 | 35,000 | 1 | Seed 102553 |
| 200,001 to 300,000 | 100,000 | 1 | "Clear known damage that the scrub reads through", before its rebase onto a change of catch-up pacing |
| 400,001 to 405,000 | 5,000 | 0 | "Quarantine a log whose damage hides the start of a term" |
| 500,001 to 508,000 | 8,000 | 0 | "Halve the wake-ups of an idle cluster", with writers that close and release their producers |
| 600,001 to 610,000 | 10,000 | 0 | "Let the successor's replay catch up before a switchover" |

The one failure in 100,000 was seed 249722. A restarted node outside the commit set had flipped bits at the start of its last
two segments, which hid the start of a term. It took 13 saved records for a diverged tail and truncated its copy;
the commit set still had them. Such a node now quarantines its log and copies it again. The trace showed that it takes three things:
the stored state predates the term, the term's marker is damaged, and so is every later checkpoint.
`TestStandbyWhoseDamageHidesATermStartQuarantinesItsLog` scripts that. Without the fix it fails with "truncated saved records".

Every failure is explained on this page. The first 40,000 seeds of the large sweep had 12,962,062 saved appends, 48,561 failovers,
82,773 recoveries (first appointments included), 11,379 truncations, 3,230 crashes inside one,
92,035 wiped and 97,055 rolled-back disks, and 28,184 flipped bits. Two seeds failed in the last
six sweeps, so rarer bugs probably remain, most likely where damage meets another fault.

## Where the simulator was wrong

Each of these failed a seed on correct code.

- **"No node truncates a saved record."** A node outside the commit set may follow the primary of term 35 and truncate
  a tail that term 38 has meanwhile saved from another copy. Its own copy never counted. The check now covers what was
  saved up to the node's term.
- **A flipped bit was forgotten once it read correctly**, although the write that covered it could still be lost, or
  had failed to sync.
- A vote that ended its epoch within one step was not yet on record, an appointee could save a batch before its author
  did, and "already done" was taken for a refusal. A slow link's backlog and a full disk's image outlasted their faults.

## Where the fault model had to be made exact

"At least one commit set disk stays intact" was not enough. These are limits of the product, and not bugs that we fixed.

- **Seed 1014223.** Two nodes had undetected damage in one batch while the third was intact. Lowering `sync_standbys`
  then made those two the whole set. Only the scrub narrows that window.
- **Seed 9256.** A witness was rolled back to the time when it was the only voter, found nobody whom it had to ask, and
  led a group of one. We considered making it wait for learners and seeds as well. That would cover some such disks and
  not others, so the documentation forbids the restore instead.
- **Seed 1911.** A witness was promoted, and the only one that had applied the promotion lost its disk. The others still
  counted two voters, and needed both. Nothing was lost, and `status` named `--trust-disks`.
- **Seed 5254.** An override's appointee died before it had flushed its log. The witnesses rightly asked for a second one.
