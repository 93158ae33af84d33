# Damage that a flush had overwritten was recorded as lost history

**Found by** a model tester of the storage layer, with `go test ./test/sim -run TestSeeds -seed 55000550` at c8594cd. It was seen only in the simulator.

**Symptom.** The primary recorded the loss of a segment that was intact on the disk of a standby, whose own window covered it. The check `copies` failed.
No byte was lost, and the primary recorded the segment's return after the standby's next scrub pass, up to an hour later.

**Cause.**

1. A bit flips in the last, partial block of the standby's last segment. A read detects it, and adds the batch to `Log.damage`.
2. The next flush writes that block again from `segmentWriter.partialBlock`, which corrects the bit. It did not update `Log.damage`.
3. The other members, whose windows are shorter, release the segment before the standby has fetched a repair.
4. `Keeper.DescribeHolding` reports the segment as damaged, so no holder has it, and the primary proposes `record_loss`.

**Fix.** A flush reads each damaged range again that ends in the block which it has rewritten, before the segment counts as finished. So does a scan that a flush may have overtaken.
The flush cannot just delete the entry: after a restart `partialBlock` is read from the disk and may contain the damage, and a damaged batch may begin in an earlier block.

**Failed attempts.** None.

**Cost.** While the last block belongs to a damaged batch, each flush of the segments reads that batch.

**Test.** `sim.TestOverwrittenDamageIsNotRecordedAsLoss` and `wal.TestFlushForgetsOnlyTheDamageThatItHasOverwritten`.
