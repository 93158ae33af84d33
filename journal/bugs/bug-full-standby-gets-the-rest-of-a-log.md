# A log that had filled its share stopped the other logs of a standby

- **Found by:** CI, in seed 15 of `TestLogThatFillsTheDisksStopsNoOther`, after other changes had shifted the seeds.
- **Symptom:** two standbys left the commit set of a growing log as full. When that log stopped, both ran out of space for every log, and the logs that they led refused writes.
- **Cause:** a primary that refuses writes sends a full standby the rest of its log, up to 32 MiB, so that it can serve reads. Here that was 226 KB, and the share of the other logs was 112 KB.
- **Fix:** a primary whose host has several logs sends that rest only to a standby that lacks log from before its link began. Any other serves reads already.
- **Left:** a full standby that restarts still gets the rest. The primary judges by its own host whether there are several logs.
- **Cost:** a full standby stays behind a stopped log until it has space, and reports that lag.
- **Test:** that scenario, whose seed 15 failed before.
