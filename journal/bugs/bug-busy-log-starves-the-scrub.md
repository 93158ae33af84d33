# One busy log stopped the scrub of all others

- **Found by:** a model tester.
- **Symptom:** beside a log that grew by over 2.5 MiB/s, flipped bits in six idle logs were not found in 60 s.
- **Cause:** the scrub stayed with one log until its pass was complete, and a pass ended only at the current end of the log. A log whose scrub always failed had the same effect.
- **Fix:** the due logs take steps in turn, and a pass ends where the log ended when it began.
- **Cost:** none.
- **Test:** `node.TestScrubGivesEachDueLogItsStep`, `wal.TestScrubCompletesAPassOfALogThatGrowsFaster`.
