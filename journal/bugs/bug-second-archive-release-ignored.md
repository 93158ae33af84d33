# A second `archive release` on an idle log had no effect

Replaced by [archive-facts](../archive-facts.md), which also fixes what this entry leaves open.

- **Found by:** a model tester of the operator's tools.
- **Symptom:** it exited 0, and `check` stayed critical.
- **Cause:** a release was only an offset, which had not grown.
- **Fix:** the change also carries the lost ranges, which the configuration keeps if the offset is the same.
- **Cost:** the field `released` in the configuration.
- **Test:** `archive.TestEachReleaseOfAnIdleLogAcceptsItsLosses`.
