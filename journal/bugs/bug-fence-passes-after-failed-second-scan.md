# The fence passed if its second scan failed

**Found by.** A model's review of the documented limits; a model tester then reproduced it.

**Symptom.** While the fence waited for the replay, a default was set, used and reset, and the fence's login was then refused. It exited with 0.

**Cause.** The second check accepted `unverified`. A receiver's probe of a fenced server, on which the fence relies if it cannot log in, scanned no WAL at all.

**Fix.** The whole assessment is repeated after the replay. The receiver's probe scans too, and each scan continues where the last ended. [The design](../postgres-fence-fails-closed.md) has the options. The new second check at first took the receiver for another standby, once in `TestPostgresSeededOperator`. By reading, its walsender had kept its position while it sent WAL without the slot. The receiver now clears that position when it ends a stream.

**Cost.** A second check in each fence.

**Test.** `TestPostgresFenceFailsIfItCannotRepeatItsCheck`
