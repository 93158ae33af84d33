# The fence's own check cleared exceptions, or stored a false one

**Found by.** A model tester of the fix that added that check.

**Symptom.** With no receiver, the fence passed after a setting was corrected, although the log lacked the commits in between. It also erased `standby:epochlog`. With a receiver of another name, it stored `server`.

**Cause.** The check replaced the stored exceptions, and judged by the fence's default name.

**Fix.** It only adds exceptions, and uses the receiver's name, which the log stores.

**Cost.** After a correction, a receiver must stream again before the fence passes.

**Test.** `TestPostgresFenceChecksAPrimaryThatNoReceiverReaches`
