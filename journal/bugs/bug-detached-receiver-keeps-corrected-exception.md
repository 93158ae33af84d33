# A detached receiver's outdated exception makes the fence refuse

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. The fence takes no exception from a detached receiver, only from the log. Test: `TestPostgresFenceIgnoresAnExceptionThatAnotherReceiverFoundCorrected`.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A receiver reported `role:loader` and lost its route to the database. A spare took over, and the default was corrected. When the database crashed, the fence still failed because of it. Nothing was lost.

**Cause.** A receiver reports its last result until it reaches the database again.

**Failed attempt.** A receiver withdrew each exception that the log's state had. A tester showed that this lost commits: in an outage, a state without that exception was appended but not yet saved, and the receiver
withdrew the same exception after it had returned. It was undone, since a refusal is the lesser fault.

**Untried.** Withdraw only after the receiver's own append at the log's end. That record must not look like a [repeated check](bug-standby-restart-makes-the-fence-refuse.md).

**Test.** The marked `TestPostgresFenceIgnoresAnExceptionThatAnotherReceiverFoundCorrected`. `TestObservedExceptionOutlastsAPendingCorrection` fails with the attempt that was undone.
