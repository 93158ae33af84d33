# Logs stayed with an uploader whose store had hung

**Found by.** An independent model tester, by reading.

**Symptom.** If one node's mount hung, the 8 logs with a pass in progress moved to other nodes after 30 s. Every other log of that node waited for a slot that was never freed, and was archived no further.

**Cause.** A queued uploader reported that it was idle, so that a long queue would not pass for a stall. The primary then never replaced it.

**Fix.** A queued uploader reports the progress of all passes for that store as its own. A queue that moves is no stall, and one that does not move is.

That alone did little on S3: with one node's endpoint hung, 18 of 20 logs were still with that node after 67 s. Each retry wrote its body into a new socket buffer, which counted as progress.
So a retry's body counts only for its own log, where it may be a slow upload. Then 15 had moved after 37 s, and those with a slot after 83 s, when their retries ended.

**Tests.** `archiver.TestQueuedUploaderReportsProgressOnlyWhileTheStoreAnswers` and `archive.TestRetryWithoutAnAnswerIsNoProgressForQueuedLogs`.
