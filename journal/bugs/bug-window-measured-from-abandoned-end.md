# After an override, a node measured its window from the end that was given up

- **Found by:** the simulator's comparison of predictions with the disks.
- **Symptom:** a node reported that a window in bytes started beyond the end of its log. The best bound of any report counts, so a prediction, and the guard of a removal, saw no window at all.
- **Cause:** a standby measures from the last saved position that a primary sent. An override did not clear that, and the appointee never got another.
- **Fix:** a new forced term clears it.
- **Cost:** none.
- **Test:** `sim.TestAppointeeMeasuresNoWindowFromTheEndThatWasGivenUp`.
