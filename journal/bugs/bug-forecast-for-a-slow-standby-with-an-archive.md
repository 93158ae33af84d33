# `check` was critical for a slow standby whose hold the archive takes

- **Found by:** a model reviewer of [an earlier fix](bug-forecast-for-an-archived-hold.md), on real processes with a slow link.
- **Symptom:** a connected standby that could not gain had a TIME LEFT. At 0 its hold moved to the archive, as it should, and a countdown began that never ended.
- **Cause:** the primary leaves a connected standby's hold to the archive once it reaches a limit, in the same tick and before it looks for a hold to drop. The forecast knew that only after the standby had left its history window.
- **Fix:** there is no forecast for a connected standby that has reached the store, while its next record is archived and uploads keep up. `status` still says NOT GAINING, and `check` warns.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `admin.TestSlowStandbyHasNoTimeLimitIfTheArchiveWillTakeItsHold`.
