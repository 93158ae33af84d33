# The second loss of a released object was not recorded

- **Found by:** a model tester of the archive.
- **Symptom:** an object was lost, given up with `archive release`, restored, and lost again. `check` showed the old `archive_gap`, but no `history_lost`.
- **Cause:** the record of the gap outlived the object's return, so the archive did not claim that log. `Archive.Released` also gave it up again by itself.
- **Fix:** the audit replaces a gap that has readable log with records of the rest, as it already did for the gap before the archive's start. A recorded restoration takes its log out of `Archive.Released`.
  A record that stays, because deletions are denied or it is an ancestor's, is canceled by a document beside it. Its key has the record's time, so a later release of that log stands.
- **Cost:** archive version 3. Only a cancellation has it, and a build of version 2 ignores that key, so rolling upgrades and its restores go on. In the gap that starts at offset 0, only log that reaches its end is claimed.
- **Test:** `sim.TestSecondLossOfAReleasedObjectIsRecorded`, `archive.TestObjectThatReturnsIntoAGapIsClaimedAgain`, `archive.TestObjectThatReturnsIntoAGapIsClaimedAgainWithoutDeletions`, `archive.TestObjectThatReturnsIntoAnInheritedGapIsClaimedAgain`, `archive.TestCanceledGapCanBeReleasedAgain`, `archive.TestOnlyCancellationsHaveVersion3`.
