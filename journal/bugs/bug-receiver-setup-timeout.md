# The receiver's setup could fail forever

**Found by.** A model, from reading the code.

**Symptom.** A listed host that accepted the login and then hung was retried without end, and hid the next. After a database failover within a huge record, reading that record could exceed the 30 s of each attempt.

**Cause.** Only a refused server led to the next host, and the timeout was a deadline.

**Fix.** Any failure of a host before streaming leads to the next, and it must identify itself within `connect_timeout`. The timeout restarts with each record read.

**Cost.** None.

**Test.** `TestPostgresReceiverPassesAHostThatHangsAfterTheLogin`, `TestSetupTimeoutMeasuresTheLackOfProgress`
