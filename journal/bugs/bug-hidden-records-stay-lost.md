# `check` called readable records lost

- **Found by:** an independent model tester, on real processes.
- **Symptom:** a shorter window hid trimmed records with `--allow-history-loss`. Setting the former window made them readable again, but `check` showed `history_lost` for a day,
  and `history_loss_timestamp_seconds` for good.
- **Cause:** a restoration is recorded by position, and hidden records have none.
- **Fix:** the primary records their return once a member has all of them for an own window that has grown since the loss.
- **Test:** `sim.TestShorterWindowIsRefusedIfItHidesTrimmedRecords`.
