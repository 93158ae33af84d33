# A node released a damaged segment that was not archived

- **Found by:** the simulator, in 1 of 8,000 seeds with an archive.
- **Symptom:** a standby's copy of an unarchived segment had a flipped bit, and the primary, which had an intact copy, was lost. An override appointed the standby,
  which released the segment, with its intact records. A primary whose standbys were all down did the same without an override, once the archive had later log.
- **Cause:** the archive's hold covered the log that is owed, or that a holder is known to have. A damaged segment is no copy, and an override drops the accounts of the stopped members, so the hold began after that segment.
  With those accounts, the hold ended when the uploader had skipped the segment, because a node kept a damaged segment only while a reachable holder could repair it.
- **Fix:** the archive also misses a damaged segment that a silent member has by its account, or that a member without an account may have. A node keeps such a segment for the archive like an intact one.
- **Rejected:** counting the log after a silent member's account. One long absence would then turn each segment without any intact copy into a hold.
- **Cost:** that node releases no later log either, and its disk can fill, until the member returns or is removed, or the operator runs `archive release`. `archive.held_bytes` shows the hold, and the refusal of appends names the remedies.
  A damaged segment that no member can repair is still released, since only an intact one can be archived. No format changes.
- **Test:** `sim.TestOverrideKeepsADamagedSegmentThatIsNotArchived`, `sim.TestDamagedSegmentIsHeldForTheArchiveWhileItsIntactCopiesAreUnreachable`, `sim.TestHoldOfADamagedSegmentKeepsNoNewStandbyOutOfTheCommitSet`, and the oracle of `retention.TestDecideAgreesWithTheRulesForEachPosition`.

## An account that precedes the segment

- **Found by:** reading, and then confirmed in the simulator, under 5 of the first 5 seeds.
- **Symptom:** after a power cut, the stored ledger ended before the damaged segment, so no account said that a silent standby had it. The primary released its damaged copy once the archive had later log.
  No intact copy was released: under 20 of 20 seeds the standbys returned with theirs, and it was archived.
- **Fix:** a silent member may also have the log that it can have been sent since its account (`Holder.SentEnd`). That ends with the primary's log at the time when the member's link ended, or when the term began.
  So an absence still holds no segment that the same primary wrote later, which was the reason for the rejection above.
- **Test:** `sim.TestDamagedSegmentIsHeldForTheArchiveAfterTheAccountsOfItsHolders`.
