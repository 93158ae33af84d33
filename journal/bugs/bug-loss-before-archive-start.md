# A lost object before the archive's start offset was neither held nor recorded

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after any `archive release`, the loss of an earlier object was no `history_lost`. A node whose window passed such an object released the last copy before it was stored again. The same held for older log that a long window had supplied.
- **Cause:** the archive's windows start at `Archive.StartOffset`, although its own claim covers all that it has stored and not given up.
- **Fix:** once the uploader has recorded the gaps before that offset, any other unreadable log there that `archive_age` covers is held, and is lost if no holder has it. Its return is recorded too.
- **Cost:** a node keeps such a segment until it is stored again.
- **Test:** `sim.TestLossOfAnObjectBeforeTheStartOffsetIsRecorded`, `sim.TestLastCopyOfABadObjectBeforeTheStartOffsetIsHeld`.
