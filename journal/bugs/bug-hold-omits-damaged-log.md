# A new primary released damaged log that a standby still needed

**Found by.** The simulator's check `holds`, in seed 27301017 of `TestSeeds`.

**Symptom.** After a power cut, a new primary released a segment with a flipped bit before any standby had attached. An active standby had yet to
receive that segment. The other members kept their intact copies, so no record was lost.

**Cause.** A hold covered only log that some holder was known to have. The primary's copy was damaged, and the accounts of its stored ledger, which is
written at most once a second, ended before that segment. So the hold began after it. The shared journal and the age of plans had no part in this.

**Fix.** A member's hold also covers damaged log of which a silent or unknown member may have a copy, including log after that member's account.
The primary keeps the segment, and repairs it when that member attaches. The archive's hold is unchanged.

**Cost.** Damaged log stays on disk while a member is silent and another lacks it, within the usual limits of a hold. Without damage, plans are the same.

**Wrong attempt.** The first version also added log that was known to exist. Its bounds have no offset, and so shortened `Assignment.Unconfirmed`,
which `TestDecideAgreesWithTheRulesForEachPosition` found.

**Test.** `TestHoldIncludesDamagedLogThatASilentMemberMayHave`, and the stored plan `TestSeeds-27301017`.
