# A second fence left the replica of the first unfenced

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** A replica was promoted after a fence, but no receiver reached it. A second fence, for another replica, exited with 0. The receiver then attached to the first, whose commits the second lacked.

**Cause.** Two fences merged into one that admitted the servers of both.

**Fix.** A fence replaces the earlier one. The receiver refuses a standby that was promoted before it, or that only an earlier fence named, whatever the other hosts are. [The design](../postgres-fence-fails-closed.md) has the options.

**Cost.** To promote the replica of an earlier fence, repeat that fence first.

**Test.** `TestPostgresSecondFenceRefusesTheReplicaOfTheFirst`
