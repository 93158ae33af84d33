# A change of `archive_url` trusted an unverified copy

- **Found by:** a model tester of history.
- **Symptom:** the change succeeded because a member kept the archived log. That copy had a flipped bit, and its records were then recorded as lost.
- **Cause:** removals and shorter windows waited for the remaining copies to be read, but this change took effect in one epoch.
- **Fix:** the archive retires like a member. The primary commits `replace_archive` once the members have verified what they claim of it, and the old store supplies repairs until then. No log is released meanwhile, or it would be in neither the nodes nor the next archive.
- **Failed attempt:** at first a retiring archive still counted as a holder, so a tester could remove the member on which the change relied.
- **Cost:** a second epoch, and the time and disk space of that read. `--allow-history-loss` skips it.
- **Test:** `sim.TestChangeOfArchiveVerifiesTheCopyOfAMember`, `topology.TestPendingChangeOfArchiveIsRepeatedCanceledAndForced`, `topology.TestRetiringArchiveDoesNotReplaceTheWindowOfAMember`.
