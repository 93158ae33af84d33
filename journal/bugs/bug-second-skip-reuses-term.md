# A skip among the lost epochs defeated the next skip

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** a site skipped epochs and was then lost. The override at the other site began the same term, or a lower one. A lost record's cursor stayed valid,
  or the returning site replaced the records saved since the override.
- **Cause:** a skip added a constant to the known epoch, which does not exceed lost epochs that contain a skip.
- **Fix:** a skip goes to the witness's time in Unix milliseconds. The two sites share nothing else that orders their skips.
  A restored Raft log derives its term and index from the epochs that were used, since the epoch itself no longer fits.
- **Rejected:** the greater of that time and the epoch plus the constant. Two skips within three hours would run ahead of the clock, and a third would fall below them.
- **Cost:** epochs and terms have 13 digits after a skip.
- **Limit:** clocks that differ by more than the time between the two skips order them wrongly. Without a clock the second site cannot tell how often the first one skipped,
  so no number is high enough. [The lists of forced terms](bug-clocks-order-separate-overrides.md) detect that case.
- **Test:** `witness.TestOverrideOutranksLostEpochsThatIncludeASkip`.
