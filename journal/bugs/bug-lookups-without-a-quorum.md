# Three faults in finding a log while the witnesses had no quorum

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A new handle read a deleted log from a node that was cut off, although a running witness knew of the deletion. | The lookup took any record of the name over any number of answers that lacked it. | It asks each witness that lacks the name about the record's ID, and keeps retrying if one has deleted it. | `access.TestOneWitnessOrNodeKeepsANewHandleFromADeletedLog` |
| One node that lacked a new grant made a lookup fail for good as forbidden, while the log's replicas were down. | The servers that accepted the certificate were counted by a code that the fetch had already converted, so the count stayed 0. | They are counted by the converted error. | `client.TestWithoutAQuorumOneStaleNodeDoesNotForbidALog` |
| With every witness down, `status --log`, `log list` and `check` failed for a certificate without a right on `default`, and advised granting it. | The commands learn the cluster's processes from the status of `default`, which nodes refuse to such a certificate. | After that refusal they fetch the membership, which every client may see. | `access.TestTeamMonitorsItsLogsWithoutWitnesses` |

## The limit that remains

An independent model tester checked the README's limit on deleted logs. It spoke of processes that had all missed the deletion, while one stale node was enough. That part was preventable, and is the first row above.
A node that has deleted its replica answers as one that never had it, and only witnesses keep tombstones. If no process that answers knows of the deletion, the client sees the same as with a log that exists.
The wait for one member of the commit set held in a partition of all witnesses: the deletion ended as unknown, and the name was refused until the partition ended.

## A wrong guess

A new handle's first append took 0.9 s after a node was killed, and the client was suspected. Its lookups had ended within 40 ms, and it had no failed connection.
The logs were under a second old, and 2 of 8 were affected in each run; their primaries were running, so the wait was presumably for a new synchronous standby. With logs that were a second older, all 27 first appends were saved within 60 ms.
