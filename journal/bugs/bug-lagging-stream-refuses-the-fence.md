# No fence completed while the log was overloaded

**Symptom.** The fence exited with 3 and `the log still lacks WAL before ...` whenever the stream lagged by more than 0.5 s.

**Cause.** A check counts only once the log has the WAL before it. The receiver waits 0.5 s for that and then reports the lag, which the fence took for a final answer.
Repeating the fence did not help, since each new check needs later WAL.

**Fix.** The fence polls the result of the same check, for up to half of its `--timeout`. The receiver repeats the check each second, and keeps the position that it needs.

**Result.** With disks of 3 MB/s, a fence took 1 s while another log was offered 9 MB/s, 3 s under 16 sessions that commit 200 KB each, and 4 to 9 s under both.
A bulk load that waits for no commit has no bound on its lag, so the fence can still refuse, and says why.

**Test.** `TestPostgresFenceWaitsForALaggingStream`
