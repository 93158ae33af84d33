# An override that was confirmed as a recovery appointed a primary

**Found by.** An independent model tester.

**Symptom.** The plan of `failover --allow-data-loss` only gave up lost epochs. If the commit set of `default` failed before the operator confirmed, the command forced an asynchronous standby to be the primary.

**Cause.** A confirmed override was bound to the plan's epoch and appointee. A plan without an appointee bound only the epoch, which a failed commit set cannot change.

**Fix.** Such a change carries `topology.AppointNobody`, and the witnesses refuse it unless it resolves to a step of their recovery.

It is not bound to the logs that its plan lists. It gives up what the unreported nodes know, which no plan can list, and those nodes only become fewer before a new loss begins.

**Test.** `witness.TestOverrideThatWasPlannedToAppointNobodyAppointsNobody`.
