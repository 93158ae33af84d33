# A retirement never ended if the spare's flushes were slow

- **Found by:** a model tester of membership changes.
- **Symptom:** under load, the removal of a synchronous standby waited for ever when the only spare took 150 ms for a flush. A switchover to it was canceled.
- **Cause:** a candidate was dropped after 100 ms and two round trips without progress, whatever its disk needed. A flush above 250 ms also made it impaired.
- **Fix:** a candidate that an operator's change needs also gets two of its measured flushes, and is impaired only beyond `sync_timeout`, which also bounds the wait.
- **Test:** `sim.TestPlannedChangeTakesACandidateWithSlowFlushes`.
