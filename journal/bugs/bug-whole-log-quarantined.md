# A node quarantined its whole log on weak evidence

**Found by** a model tester of the storage layer.

**Symptom.** After one transient read error on the primary, or one flipped bit in its own last checkpoint, a node moved every segment to its quarantine. History that only it had was lost.

**Cause.** A failed read whose rescan found no damage was reported as "no batch boundary", which the primary took for proof of a foreign log. And damage near a truncation point discarded the log from position 0.

**Fix.** Every place that gives up log was reviewed:

| Place | Evidence | Change |
|---|---|---|
| Checksum mismatch at an attach | A verified batch of the primary that contradicts the standby's end | `ErrOutOfRange` takes a verified batch across the position. A read that the rescan contradicts returns the rescan's batch. An unreadable block is read four times. |
| Shipped log that does not append | None: a gap gave the same error | It only closes the link, and the next attach compares the logs. |
| Damage that may hide a term's start | A higher term after the damage, which the manifest does not have | The cut starts at that damage. Other damage causes none. |
| Damage on both sides of a truncation point | Two failed checksums | The cut starts after the last intact batch. |
| A joining member with damage | None: a repair would have done | Only after a peer's batches did not fit. |
| A detached range past the new start | Its term | A damaged checkpoint no longer extends the cut, and any other read error stops it. |
| A detached range that an override replaced | The terms of its batches | It keeps the common part of its last segment. |
| An unsaved tail, or log that an override replaced | Exact term histories | None. |
| A torn tail at recovery | See [the torn tail](bug-damage-taken-for-torn-tail.md) | |

**Cost.** A bad sector takes three more reads to count as damage. A log with no intact checkpoint and no manifest is still quarantined as a whole.

**Test.** `TestDeposedPrimaryWithDamageKeepsTheHistoryBeforeIt` in `test/sim`, and `internal/storage/wal/transient_test.go`.
