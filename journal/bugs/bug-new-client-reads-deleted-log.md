# Without witnesses, a new client read a deleted log

**Found by** reading, and shown by a model tester (`new-client-reads-deleted-log`).

**Cause.** Only a witness's answer counted against a stale node's record, although every node stores its past removals.

**Fix.** A node answers `log_deleted` for an ID that it remembers. The Go client and the commands ask every process that lacks the name.

**Cost.** Without a majority of the witnesses, a lookup takes one more round trip.

**Test.** `access.TestOneWitnessOrNodeKeepsANewHandleFromADeletedLog`.
