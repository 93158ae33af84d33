# `verify` read nothing of a detached log

**Found by.** A model tester of the core.

**Symptom.** A node whose whole log was detached and damaged showed `0 B ok`, and `verify` exited with 0. So did a primary that had just reattached its log.

**Cause.** A node listed only the segments below its saved and durable points. Both are 0 in an empty log, and a reattachment resets the first.

**Fix.** It lists detached ranges whatever those points are. A node that stores records, knows none of them to be saved, and serves no reads or has not saved the start of its term refuses the list, and shows as `NOT CHECKED`.

**Cost.** `verify` exits with 4 while a node is in that state.

**Test.** `httpapi.TestVerificationCoversTheDetachedRangesOfAnEmptyLog`, `httpapi.TestSegmentListIsRefusedWhileTheSavedOffsetIsUnknown`
