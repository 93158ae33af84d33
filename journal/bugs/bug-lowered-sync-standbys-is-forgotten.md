# A `sync_standbys` that a site's recovery had lowered was forgotten

**Found by.** A model tester of [the recovery plan](../site-recovery.md).

**Symptom.** After the plan had lowered the key from 2 to 1, `check` never warned of it, so writes could stay on two disks for good. The planner also shrank an `auto` log to the lower count.
It dropped two of four lost replicas, the former primary among them, although only such replicas have the lost records. A raise by 3 or more was then refused.

**Cause.** The cluster could not tell the plan's value from an operator's choice. Only the plan's file had the former one.

| Option | Result |
|---|---|
| Derive it from the history | The history is bounded, and the planner sees only the record. |
| Never drop an unreachable surplus replica | `check` stays silent, and the replica is dropped as soon as it returns, before the key is raised. |
| Raise the key automatically | Writes would wait for standbys at a time that nobody chose. |
| **Store the former value in the policy** | Chosen. |

**Fix.** The plan's change is `temporary`, which keeps the former value as `normal_sync_standbys`. `check` warns while that is higher, and the planner counts `auto` replicas by it.
Any value that an operator sets clears it, even the current one. A log that is created meanwhile inherits both values from `default`, and so the warning.

**Test.** `placement.TestTemporarySyncStandbysKeepsTheLostReplicas`, `admin.TestTemporarySyncStandbysDrawsAFindingUntilAnOperatorSetsTheKey`, `operations.TestSiteLossRunbookWithSeveralLogs`.
