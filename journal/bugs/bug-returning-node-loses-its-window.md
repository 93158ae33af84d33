# A removed node that returned in time lost its history window

**Found by.** An independent model tester, on real processes: a node was paused for 3 s while `standby remove --allow-history-loss` ran.

**Symptom.** Offsets 0 to 1799 of two logs lost their last copy. The node was answering again, and each log had a new replica with the same window. The flag is documented to apply only where no move can keep the records.

**Cause.** The witnesses pass the node's permission to a replica that is unreachable, which takes only `failure_timeout`. The permission then stayed, and the primary skipped the guard.

**Fix.** The primary uses a permission from the witnesses only while the member is silent, or its window has no successor. The witnesses add that successor before they pass the permission on.
An operator's permission for one log has no such condition, and can follow that of the witnesses, for a last copy that cannot be read.

Withdrawing the permission when the node returns was rejected: the primary would complete the removal first.

**Tests.** `topology.TestPermissionFromTheWitnessesLapsesWhileAMoveCanKeepTheWindow` and `placement.TestUnreachableReplicaHasItsSuccessorBeforeItMayLoseHistory`.
