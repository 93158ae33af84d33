# The recorded loss of a wiped holder ended too early

- **Found by:** the simulator (seed 5099 at 643c658).
- **Symptom:** a window grew, every node lost power before it knew that, and the only holder of older log was wiped. Offsets 0 to 43 were recorded as lost, but not 44 to 50.
- **Cause:** only the holder's stored account said what it had, and that is up to a segment old.
- **Fix:** the others release only log that an active member has flushed. So a wiped one also had the log from its account up to the primary's first segment, unless its hold could move to the archive.
- **Cost:** like the rest of that account, this may name log that the holder had rightly released just before the window grew.
- **Test:** `history.TestReturningHolderHasLostOnlyWhatItCannotHaveReleased`.
