# An appointee led with less log than it had reported

- **Found by:** a model developer, from reading [the scan of a detached log](bug-override-discards-detached-log.md). The simulator then showed it.
- **Symptom:** `failover --allow-data-loss` appointed a standby with a detached log up to offset 481. It led from offset 464, so the override lost more than its plan said, and another node could have had the rest.
- **Cause:** the scan found damage after the standby's report and before its appointment arrived. The appointee compared the reattached log with its latest result, not with the report that the witnesses had used.
- **Fix:** an override stores the offset of the chosen log's end in `forced_end`, and an appointee whose log ends before it exits. The position stays 0 unless the log must be cut, so earlier versions ignore the value, and no format changes.
- **Failed attempts:** none. Remembering the longest report was ruled out: a restarted node reports its unscanned range again, so it could exit at every override.
- **Cost:** after that exit, the operator restarts the node and repeats the override. The check needs the new version on the witness leader and the appointee.
- **Test:** `sim.TestAppointeeStartsNoTermIfAScanHasShortenedItsLogSinceItsReport`.
