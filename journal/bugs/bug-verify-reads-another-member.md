# `verify` could take one member's digests for another's

**Found by.** A model, from reading the admin client. It was shown with a fake transport, not with processes.

**Symptom.** If a member's address began to lead to another member during `verify`, the rest of its log counted as intact without being read.

**Cause.** Only the status request at the start compared the server's name with the member's.

**Fix.** The responses with segments, digests and archive checks must come with the member's certificate. Otherwise the result is incomplete, and names the server.
`status` and `check` already compared the name. A change goes to a witness that has just passed that comparison, and any witness decides it alike.

**Cost.** None.

**Test.** `admin.TestVerifyRejectsDigestsOfAnotherMemberAtTheAddress`, `admin.TestAnotherMemberAtAnAddressCountsAsUnreachable`
