# The simulator did not count a bit flip in an unsaved segment as a cause of loss

**Found by** 1 of 12,000 new seeds: `go test ./test/sim -run 'TestSeeds$' -seed 27407287` at 5f340398.

**Symptom.** The check `copies` failed: offsets 37 and 38 were "recorded as lost, without a disk fault, a limit or an operator's permission".

**Trace.** The loss was real, its record was correct, and a disk fault had caused it. The policy's window was 1 s.

| Time in s | Event |
|---|---|
| 0.446 | A bit flips in the segment of offsets 37 and 38 on the primary n1. The saved log ends at offset 3. |
| 0.449 | Those records are saved. The eight standbys get intact copies. |
| 1.097 | The own window of n1 becomes 2 s. No other member has one. |
| 1.514 | The segment has left the policy's window. No damage is known, so n1 sends limits that allow its release. |
| 1.521 | n1 finds the damage, in the verification for the retirement of n2. |
| 1.568 | n5 releases the segment. |
| 1.614 | The next maintenance tick of n1 holds the segment and requests a repair. The other seven standbys release it before the new limits reach them. |
| 1.820 | The loss is recorded. |

**Cause.** `recordFlip` looks up the segment's range in the saved log. That had no batch of the segment yet, so the range was empty, and `replica.destroyed` never listed it.
The ledger's other queries use `getFlipped`, which looks the range up on each call. So the ledger counted the segment as no copy and required a record of its loss, but accepted no cause for it.

**Fix.** `selectUnexplained` also accepts the segments in which a read now finds a flipped bit. The product is unchanged.
If such a segment is deleted before its loss is recorded, the check still fails. No seed has shown that.

| Rejected option | Reason |
|---|---|
| Add all log from the segment's start to `replica.destroyed` | One flip would explain the loss of every later segment, and other checks use that set too. |
| Update the plan and request the repair as soon as a read finds damage | It would have started this repair 93 ms earlier, while eight intact copies existed. It does not prevent the loss if the read comes after the release, which is the usual order with an hourly scrub. Not tried. |

That a window of one member is a single copy is now in [the limits](../../docs/concepts/limits.md#a-window-that-only-one-member-has-is-a-single-copy).

**Wrong guess.** Seven standbys released the segment within 0.06 ms, after n1 had found the damage, which suggested that a plan had ignored known damage. Each had used the limits of 1.514 s.

**Tests.** `sim.TestBitFlipInAnUnsavedSegmentExplainsOnlyTheLossOfThatSegment`, and the stored plan `TestSeeds-27407287`.
