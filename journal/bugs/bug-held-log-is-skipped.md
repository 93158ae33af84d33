# A standby skipped the log that was held for it

**Found by** a model reviewer of the simulator's checks.

**Symptom.** Under a primary that was still copying history, a returning standby started again at the newest checkpoint. Its held log was then released undelivered.

**Cause.** The primary took "no attached peer offers the gap now" for "nobody has it". That was so at the start of each term, during any refusal of writes,
after 3 s without progress, and while the holders were down. The checks compared only the end of the log, which a skip advances.

**Fix.** The decision uses the account of history. The standby waits while any member has the gap, reachable or not, and `check` names silent holders.
The simulator checks every skip.

**Failed attempt.** At first the peers were still offered only once the term's start marker was saved. Writes never resumed if that needed the waiting standby.

**Cost.** A standby stays behind while all holders of its next log are down, until one starts or they are removed. If writes need that standby, it skips after 10 s without progress.

**Test.** `sim.TestHeldLogIsDeliveredInOrderUnderAnIncompletePrimary`, `sim.TestStandbyThatWritesNeedSkipsTheLogOfSilentHolders`, `sim.TestGapIsFilledBeforeTheTermHasSavedAnything`.
