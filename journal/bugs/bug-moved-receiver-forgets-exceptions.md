# A receiver that moved forgot the stored exceptions

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** The log's primary moved to a node that lacked the start of the current WAL segment. `status` then called a connection with `synchronous_commit = off` protected, and a fence lost its commits.

**Cause.** A state that lay before the node's own records was read as an empty one, and the receiver stored that.

**Fix.** That record is read from another node or the archive. If none supplies it within 3 s, the server and each open connection are `unverified`.

**Cost.** Commits wait for that read.

**Test.** `logview.TestStateBeforeTheSuffixIsReadOrUnverified`
