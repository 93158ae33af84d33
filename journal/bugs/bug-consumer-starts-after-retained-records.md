# A consumer started after records that were retained

- **Found by:** model testers of clients, of recorded histories and of the operator's reports.
- **Symptom:** `--reset --owner` moved a consumer past its held records. After one dropped hold, new consumers skipped the start of a lengthened window. After a restore, a consumer behind a trim could not be created at its cursor.
- **Cause:** the start came from the policy's window and the consumers' floor alone. It ignored the consumer's own hold and the archive, and the floor never fell.
- **Fix:** a change of the owner keeps the cursor, and a bare reset includes the hold. The primary lowers the floor to a window that has grown past it; before cluster version 2 it refuses such a start instead of skipping. It also rewrites a consumer that has committed without a hold, which a model tester found that the first version missed. An archived start is accepted, without a hold.
- **Cost:** one epoch for the floor. `--reset --owner` no longer rewinds a consumer that is inside the window.
- **Test:** `sim.TestResetWithoutAStartSkipsNoHeldRecord`, `sim.TestLongerWindowRestoresDroppedHolds`, `sim.TestLongerWindowRestoresTheHoldOfAConsumerThatHasCommittedWithoutOne`, `sim.TestConsumerStartsInTheArchiveWithoutAHold`.
