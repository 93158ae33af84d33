# A writer without a grant could fence out the others, and delete their consumers

**Found by** reading, and shown by a model tester (`writer-without-grant-fences-other-writers`).

**Cause.** A name without a grant had all rights on `default`, so every certificate of 0.3.0 gained the operations that 0.4.0 added.

**Fix.** A writer fence, and the reset or deletion of another certificate's consumer, need a real grant (`access.Explicit`). A partial revocation used to turn the remaining implicit rights into grants,
which would now permit more than before, so it leaves at most `read,append`. That part has a gate.

Implicit `read,append` alone was rejected: it would end the trims of programs from 0.3.0, and `postgres fence` in a failover hook, which shows only at the next failover.

**Cost.** A program that sets a writer fence on `default` needs a grant.

**Test.** `access.TestCertificateGetsNoMoreThanItsRoleAndGrantsState`.
