# A member that had stayed empty passed for one that had lost its disk

- **Found by:** the simulator, in 1 of 24,000 seeds (27052437).
- **Symptom:** after power cuts and a longer window, `history_lost` named the first records, which every node had rightly released before that window was set. No record was lost; the report was wrong.
- **Cause:** the new primary's ledger was from the cluster's first second, when one member was still empty. That member stayed empty for one more epoch, so its next report had a later `EmptyEpoch`.
  A changed `EmptyEpoch` was the proof of an emptied disk, so all log that the member must have had counted as destroyed, and the new window was owed it.
- **Wrong guess:** that the changes of windows were the cause. They only made the baseline due.
- **Fix:** an account of an empty log has the disk's ID. On the same disk, a later `EmptyEpoch` proves nothing. A member that is empty again, or has another disk, counts as before.
- **Rejected:** the first epoch of the empty period instead of the last. It may not be stored before the member reports, and the disk's ID is.
- **Test:** `history.TestHolderThatWasEmptyHasLostLogOnlyWithItsDisk`, and the stored plan `TestSeeds-27052437`.
