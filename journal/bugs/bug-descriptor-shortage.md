# A moment without free file descriptors could stop a node

**Found by** a model tester, as a lead.

**Symptom.** An idle log closes its files. If the next append met `EMFILE`, the node exited. So did one that started a segment.

**Cause.** Any error of a flush other than a full volume is final.

**Fix.** Each open of a data file or directory is repeated for up to 10 s after `EMFILE` or `ENFILE`. A primary whose flush waits for longer than `failure_timeout` is replaced as usual.

**Cost.** A lasting shortage is reported 10 s later.

**Test.** `TestOpenWaitsForAFreeDescriptor`.
