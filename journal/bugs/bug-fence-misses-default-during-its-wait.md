# The fence missed a default that was set and reset while it waited

**Found by.** A model that [read the changes](../review-of-changed-tests.md) to the fence.

**Symptom.** While the fence waited for a lagging stream or for the replay, a `COMMIT` that did not wait set a default of `synchronous_commit`. The role committed a row, and reset the default before any check read it. The fence exited with 0, and the log lacked the row.

**Cause.** The age of the first check was counted from the end of the wait for the lag, so no second check followed that wait. And the second check accepts `unverified`, which is also the name of a change that the scan of unsaved WAL finds.

**Fix.** The age counts from the request of the receiver's check. The second check refuses for a change that the scan finds. It also scans if the receiver still streams, and reports a lag.

**Rejected.** The first fix set a flag when the fence saw a report of a lag. By reading, it missed a fence that was paused and saw only the final report, and a receiver that had yet to find the fence.
To demand a complete second scan would refuse a healthy failover that stops the old primary, or that has a large backlog. So a failed scan is still accepted, as the limits say.

**Cost.** A fence that has waited for a lag checks once more. Over a link of 512 KiB/s, with 0.6 to 17 MB of waiting commits, three fences took 7.8 to 13.8 s, against 4.8 to 6.3 s before. That is one run each, on a busy machine. All passed, although a change of a default was among the waiting commits.

**Test.** `TestPostgresFenceSeesADefaultThatWasSetAndResetDuringALag` and `TestPostgresFenceSeesADefaultThatWasSetAndResetDuringTheReplay`. The proxy stalls the stream at a byte count, and the receiver is paused or killed during the change, so no check can read the default. The scan must still end within its 5 s.
An earlier version of the first test failed once in two runs with `-race`: the fence passed. The proxy then also limited the scan's connection, and the connect timeout was 2 s. Both were changed, and which one caused it is not known.
