# A log that refused writes, but kept its primary, was no outage

**Found by.** A second model tester, against the fix for outages of the log.

**Symptom.** Two standbys were down for over 20 s, and the database was restarted to commit without the log. Its host was then lost with the log's primary. The fence passed.

**Cause.** The successor measured its staleness, which a blocked primary keeps low.

**Fix.** A standby also counts the time for which its primary has said that it is blocked. That flag needs `upgrade finalize`. A primary that outlasts such a period marks it too, unless the log is attached.

**Cost.** With `postgres receive`, a database that is lost while the log refuses writes for that long needs `--accept-async unverified`.

**Test.** `TestPostgresLogThatLongRefusesWritesEndsTheProof`
