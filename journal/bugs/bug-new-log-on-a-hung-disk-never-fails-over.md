# A new log whose first primary had a hung disk never accepted a write

- **Found by:** a model tester of many logs.
- **Symptom:** with one volume frozen, 2 of 8 new logs stayed unwritable. Switchovers and overrides were refused.
- **Cause:** only a replica reported a hung disk, and this one was never opened. The host answered probes with no report of the log, which counts as healthy.
- **Fix:** once the disk has made no progress for `failure_timeout` during a job, the host reports each unopened log that it is to lead as unhealthy. The usual failover follows.
  The report names the appointed process. An empty one would tell the witnesses that this opening has ended, although it may yet lead.
- **Cost:** the placer may still choose that node while its replica of `default` is idle, so such a log's first write waits for a failover.
- **Test:** `hostcore.TestFirstPrimaryThatAHungDiskKeepsFromOpeningIsReportedAsUnhealthy`.
