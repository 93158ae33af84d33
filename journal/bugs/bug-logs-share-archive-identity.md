# A new log could never use the archive

**Found by.** The simulator with several logs, in 2 of 700 seeds. Reading had shown before that the uploader wrote every log into the keys of `default`.

**Symptom.** A log that was created while the store lacked its identity documents reported "the store is not the cluster's archive" for good, and its nodes released nothing.

**Cause.** Each log commits the archive's ID by itself, but the store had one identity for the cluster. The new log proposed a fresh ID, and an older log then wrote its own back.
The rule that replaces an outdated identity also compared the epochs of two different logs.

**Fix.** Each log has its own identity and proposal. Inheriting the ID of `default` would not cover two logs that share another URL, or a log that is created before `default` has one.

**Tests.** `archive.TestLogsOfOneClusterHaveTheirOwnIdentities`, and `sim.TestRecreatedLogSharesNothingWithTheDeletedOne` for the keys.
