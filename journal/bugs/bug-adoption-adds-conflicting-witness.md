# An adoption added a witness that conflicted with a removed one

- **Found by:** a model tester of the witnesses' fixes, by reading.
- **Symptom:** after a rollback of the witnesses and `failover --trust-disks`, two witnesses had one address, or there were ten.
  A witness that had been added again at another address was not a member, and its removed predecessor kept its vote.
- **Cause:** the adoption matched witnesses by name only, and added the missing ones without the checks of an addition.
- **Fix:** it matches name and address, and uses those checks. A witness that fails them is added by the repeated removal that makes room for it.
- **Test:** `witness.TestAdoptionDefersAWitnessThatConflictsWithARemovedOne`.
