# One receiver's accepted exception hid another receiver's

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** Two receivers accepted `role:loader`, and the first had lost its route to the database. In an outage of the log, the second read an empty `synchronous_standby_names`, and the database crashed. The fence exited with 0, and 100 returned commits were lost.

**Cause.** If no receiver streamed, the log's primary answered the fence with the exceptions of the oldest report that had any.

**Fix.** It merges those of all reports by name. If a streaming receiver's check does not answer, the reply also has the other receivers' unconfirmed servers.

**Failed attempts.** None.

**Cost.** None.

**Test.** `TestReceiverQueryHasTheExceptionsOfEveryDetachedReceiver`
