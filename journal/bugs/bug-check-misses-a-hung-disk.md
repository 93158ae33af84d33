# `check` was OK while a standby's disk hung, or its lag was unknown

**Found by:** model testers of the operator's tools and of the record of requests.

**Symptom:** An async standby whose flush hung showed no finding while it stored nothing. `check --max-lag` passed a restarted standby, however far behind it was. No alert covered a hung disk or halted witnesses.

**Cause:** No finding read the node's own `Healthy`, and a missing lag was skipped like a small one.

**Fix:** `status` and `check` report `flush_stalled`, an unknown lag exceeds any `--max-lag`, and two alert rules use the metrics that existed.

**Cost:** None.

**Test:** `TestStandbyWhoseDiskHangsIsAWarning`, `TestUnknownLagExceedsMaxLag`, and `packaging/prometheus/alerts_test.yml`.
