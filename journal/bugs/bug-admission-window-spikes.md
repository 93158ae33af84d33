# One sample let the admission window grow to two seconds of log

- **Found by:** CI, in seed 9 of `TestOverloadedLogSavesItsCapacityAndServesALightWriter`, after other changes had shifted the seeds.
- **Symptom:** on disks of 1 MB/s, a healthy primary was deposed. Its flushes had 240 KB, and then one had 1.6 MB and one 2.1 MB, which took longer than `failure_timeout`.
- **Cause:** the window is the rate of the last commit times a target latency. A small append that is sequenced just before the bytes ahead of it are saved gives a rate without a bound. Only the cap of a second of log plus 512 KiB limited the window then.
- **Wrong guess:** the new mark of an idle log's last flush. The trace of that run has no mark near those flushes.
- **Fix:** a commit raises the window by at most its own bytes, so it at most doubles.
- **The first window** of 512 KiB also took 514 ms on such disks, just over `sync_timeout`. Both standbys were then replaced, and 3 of 120 runs saved 89% of the capacity. It is 384 KiB now.
  That moves the threshold to disks of about 0.8 MB/s, and does not remove it. Reporting a disk's progress in each acknowledgement would, but needs a new encoding, and was not tried.
- **Cost:** a burst of 384 to 512 KiB on an idle log waits for one more commit, and a window that has shrunk needs several commits to grow again, instead of one. Throughput on real processes was not measured again.
- **Test:** `admission.TestOneFastSampleAtMostDoublesTheWindow`. The window grew from 250 KB to 1.65 MB before the fix.
