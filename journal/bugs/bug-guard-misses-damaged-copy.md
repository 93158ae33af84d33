# A shorter window gave up a damaged last copy without a refusal

- **Found by:** a model tester of the earlier fixes.
- **Symptom:** `standby set history`, or the removal of a stopped standby, exited with 0 and gave up the intact records of a segment that only that member had, with one damaged batch.
- **Cause:** only the member's own answer named its damaged segments. The primary's view, which stands in for a late or silent member, did not, and only a removal waited for that answer.
- **Fix:** the ledger and the primary's view have each holder's damaged log, so it outlasts a change of primary. A shorter window waits for the member's answer too.
- **Cost:** `node.json` has version 4. An earlier one names no damage until the member reports again.
- **Test:** `history.TestDamagedLastCopyOfASilentMemberIsGuardedByEveryPrimary`, and `test/upgrade` for version 3.
