# `restore-wal` refused targets that PostgreSQL accepts

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A `recovery_target_time` with a zone such as `UTC+3`, or in the default format of `date`, stopped the recovery with `cannot tell whether`.

**Cause.** The parser knew no POSIX zones, and took a year after the zone for part of it.

**Fix.** It reads both. A POSIX offset counts westward, as in PostgreSQL, and applies to the parameter `timezone` too.

**Cost.** None.

**Test.** `TestParseTargetTimeKnowsZoneNames`
