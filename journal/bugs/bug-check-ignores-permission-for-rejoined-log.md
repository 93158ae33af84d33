# The simulator's check ignored a permission to lose the log of a rejoined member

- **Found by:** `TestSeeds`, seed 27304837.
- **Symptom:** the check "copies" reported that offsets 32 to 48 were recorded as lost without a fault, a limit or a permission.
- **Sequence:** n2 was removed with those records on its disk, and the members released them. A resync added n2 again, and n3 got a window of 1 h.
  n2 reported the records, so the baseline included them. The guard refused two removals of n2, because it had their last copy. A third had
  `--allow-history-loss`, and completed before n3 had copied them. The primary recorded the loss, which was real and permitted.
- **Cause:** in the check. Until a rejoined member has been reachable for 2 s, the primary need not know of its log, so `checkDepartures` does not
  count that log as last copies. It thereby also omitted that log from what the permission covers, although the primary may know of it.
- **Wrong guess:** a stale plan or a lazy store of the ledger. The plans had the report of n2 in both terms.
- **Fix:** the permission also covers that log, as far as the leaving member has it and no other holder does. A removal without the permission
  is checked as before. The product is unchanged.
- **Tests:** `sim.TestPermittedRemovalOfARejoinedMemberExplainsTheLossOfItsLog`, and the stored plan `TestSeeds-27304837`.
