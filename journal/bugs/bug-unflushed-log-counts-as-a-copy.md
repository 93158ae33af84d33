# Unflushed log counted as a copy

**Found by** one seed of the simulator.

**Symptom.** The guard allowed a change because an async standby had the log, although only in memory.

**Cause.** The standby's evidence ended at the saved offset, which it learns before its own flush.

**Fix.** It ends at what the standby has flushed.

**Cost.** None.

**Test.** `history.TestUnflushedLogIsNoCopy`.
