# Damage that a flush has overwritten is recorded as lost history

**Status.** Open.

**Found by** a model tester of the storage layer, with `go test ./test/sim -run TestSeeds -seed 55000550` at c8594cd. It was seen only in the simulator.

**Symptom.** The primary recorded the loss of a segment that was intact on the disk of a standby, whose own window covered it. The check `copies` failed.
No byte is lost. In three simulated runs, the primary recorded the segment's return after the standby's next scrub pass.

**Cause.**

1. A bit flips in the last, partial block of the standby's last segment. A read detects it, and adds the batch to `Log.damage`.
2. The next flush writes that block again from `segmentWriter.partialBlock`, which corrects the bit. It does not update `Log.damage`.
3. The other members, whose windows are shorter, release the segment before the standby has fetched a repair. It looks for damage every 100 ms.
4. `Keeper.DescribeHolding` reports the segment as damaged, so no holder has it, and the primary proposes `record_loss`.

A stale entry is removed only when the scrub reaches it, or after a restart. The scrub reads 2.5 MiB/s and pauses for an hour between passes.
The power cut in that seed is no part of the cause.

**Proposed fix.** When a flush has rewritten a block that overlaps an entry of `Log.damage`, read that range from the device again, as `Log.recheckDamage` does.
Report it as `Holding.Pending` until then, as suspected segments are, so that no loss is proposed. The flush must not just delete the entry:
after a restart `partialBlock` is read from the disk and may contain the damage, and a damaged batch may begin in an earlier block.

**Failed attempts.** None; no fix has been tried.

**Test.** `sim.TestOverwrittenDamageIsNotRecordedAsLoss` is marked.
