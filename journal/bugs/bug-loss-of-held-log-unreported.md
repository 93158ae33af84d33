# The loss of a consumer's records was not reported, or was `unavailable` for ever

- **Found by:** a model tester.
- **Symptom:** the only disk with trimmed, held records was replaced, and `check` stayed OK. If a window covered them too, the loss was recorded, but every read of them got 503 for ever.
- **Cause:** only windows were owed log. `Catalog.IsReleased` was false of all held log, whatever had become of it.
- **Fix:** held log is owed, and a member is not `complete` while some is unavailable. A held record is `released` once its loss is recorded and no holder has it. The hold stays, so that a reset reaches the records after the gap.
- **Cost:** none.
- **Test:** `retention.TestHeldLogIsUnavailableAndThenLost`, `history.TestHeldLogIsReleasedOnceItsLossIsRecorded`, `sim.TestRandomFaultsWithSlowCopies`.
