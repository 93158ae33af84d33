# The status of a drain named a log that the certificate does not reach

**Found by** a model tester (`drain-reason-names-hidden-log`).

**Cause.** The reason of a blocked drain starts with a log's name, and the filter of a status kept it.

**Fix.** The filter removes that name. It parses the text, and needs no new field, so it also covers the reports of 0.4.0's nodes that a newer process passes on.
The detail of `/v1/process/logs` had a witness's unfiltered wait too, which lists logs.

**Cost.** None.

**Test.** `access.TestCertificateGetsNoMoreThanItsRoleAndGrantsState`.
