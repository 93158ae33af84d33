# Recovery cut off damaged log although a later flush proved it durable

**Found by** a model tester that read the fix for [damage taken for a torn tail](bug-damage-taken-for-torn-tail.md).

**Symptom.** After a kill, one flipped bit in the last second of log removed that record and all later ones from the node. If that happened on the whole commit set, their offsets were used again.

**Cause.** Only the manifest's saved point, which trails by a second, told damage from an unfinished write. The files did not record where a flush had ended.

**Fix.** Each journal page and the doublewrite file now hold the end of the flush before them. Invalid bytes before such a mark are damage: the node keeps its length and the later batches, cannot lead without an override, and is repaired from its journal or a peer.

**Failed attempt.** One checksum for the doublewrite file's mark and its patch. Small records share a block with the last flush, so damage to each copy of one destroyed the mark too. A tester then showed that a restart voided the marks of the journal, so a start now stores its own, and that a gap kept a node on a full volume from starting, so log after it that does not fit now remains damage.

**Rejected.** A mark after the last batch of the segment, because a record could imitate it. Trusting an unchanged kernel boot ID to rule out a torn write, because a disk can lose power alone.

**Still open.** The last flush has no later one, and neither has a flush all of whose successors are destroyed too.

**Cost.** Log directory version 5, which also covers the checkpoints' payload checksums and the entries of closed producers. A page holds 2% less log. A large flush that starts at a block boundary takes a second sync, as all other large ones did. The log before a gap in the journal needs free space or the ballast.

**Test.** `TestDamageBeforeLaterFlushesIsNoTornTail`, `TestZeroedEndOfASegmentIsDamageUpToTheLastFlush`, `TestGapInTheJournalIsDamage` and the others in `flushmark_test.go`. `TestFixturesOpen` and `TestKilledClusterOfEachReleaseOpensWhole` cover the migration.
