# An override failed, or ended early, if a process was late

- **Found by:** CI, in the runbook for a power cut and in a fault test. Their messages were not kept, so the causes are from reading.
- **Symptom:** on a slow machine, `failover --trust-disks` did not restore writes, although a repeat would have.
- **Cause:** three steps took a late answer for a missing one. The command waived only the witnesses that waited in its first status, which can be a minority.
  It took a new leader's first reason for appointing nobody as final. The witness refused an override for votes or reports that were 500 ms late.
- **Fix:** the command also waives witnesses that start to wait before there is a majority, and a leader's reason must last for 1.5 s. A witness waits up to 3.5 s for missing replies before a refusal.
- **Cost:** an override in two steps takes 1.5 s longer, and a refusal beside a silent process 3 s.
- **Test:** `witness.TestOverrideWaitsForLateReportsBeforeARefusal`, `fault.TestOverrideWaivesAWitnessThatStartsToWaitLater`.
