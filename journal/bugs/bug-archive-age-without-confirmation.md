# A shorter `archive_age` needed no confirmation while no primary answered

**Found by:** a model tester of the operator's tools.

**Symptom:** During an outage, `policy set archive_age 35m` was committed without a caution. The next primary deleted the only copy of the older log.

**Cause:** The plan listed that risk only if the primary had described the archive.

**Fix:** The risk follows from the two policies alone, as every other risk of a policy change does.

**Cost:** None.

**Test:** `TestShorterArchiveAgeIsARiskWithoutAPrimary`.
