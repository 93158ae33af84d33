# The second loss of a released object was not recorded

- **Found by:** a model tester of the archive.
- **Symptom:** an object was lost, given up with `archive release`, restored, and lost again. `check` showed the old `archive_gap`, but no `history_lost`.
- **Cause:** the record of the gap outlived the object's return, so the archive did not claim that log. `Archive.Released` also gave it up again by itself.
- **Fix:** the audit replaces a gap that has readable log with records of the rest, as it already did for the gap before the archive's start. A recorded restoration takes its log out of `Archive.Released`.
- **Cost:** one more request for each audit and filled gap whose record cannot be deleted. No format changes.
- **Still open:** where deletions are denied, or the record is an ancestor's, the gap stays. Only a new kind of document could cancel it, which was not tried. In the gap that starts at offset 0, only log that reaches its end is claimed.
- **Test:** `sim.TestSecondLossOfAReleasedObjectIsRecorded`, `archive.TestObjectThatReturnsIntoAGapIsClaimedAgain`, and the marked `archive.TestObjectThatReturnsIntoAGapIsClaimedAgainWithoutDeletions`.
