# Two runbooks waited for a day after a loss

**Found by.** A model tester of the operator's tools.

**Symptom.** After an override had forked the archive, "Lose the main site, and return to it" never reached its switchover. "Upgrade" had the same loop.

**Cause.** Both waited for `epochlog check` to exit with 0. `archive_fork`, `archive_gap` and `history_lost` report past events, stay warnings for a day, and no command clears them. The runbooks' test had no archive at that point.

**Fix.** The runbooks wait with a function that passes over those three codes, and over `diverged_log`, which stays until an operator has read and deleted the quarantine.

**Failed attempts.** None. A shorter lifetime or a lower severity would hide a loss from monitoring.

**Cost.** Those runbooks need `jq`, as another already did.

**Test.** `operations.TestSiteReturnsAfterAnOverrideForkedTheArchive`.
