# A repeated `standby add` ignored its settings

**Found by:** a model tester of the operator's tools.

**Symptom:** `standby add --history 30d --sync-eligible=false` on an existing member printed `Already in effect` and applied neither flag. The node released log that the operator believed it kept.

**Cause:** The rule compared only the site and the address.

**Fix:** The rule also compares `sync_eligible`, and the window if the request names one. A difference is refused with the `standby set` command that applies it. Without `--sync-eligible` the command sends the member's own value, so the runbook's repetitions still pass. Applying the settings would have bypassed the guard against a shorter window.

**Cost:** One more status request for each `standby add`.

**Test:** `TestRepeatedAdditionIsDoneOnlyIfItsSettingsHold`, and `test/operations/testdata/standby.txtar`.
