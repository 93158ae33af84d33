# Damage found on a full volume was forgotten at a restart

**Found by** a model reviewer, from the code.

**Symptom.** After the restart the damaged segment counted as a copy again.

**Cause.** `scrub.json` was only replaced by a rename, which needs a free block.

**Fix.** The node writes the file soon after its start, padded with spaces to a block, and overwrites it in place if the volume is full.

**Cost.** None.

**Test.** `TestDamageFoundOnAFullVolumeIsKnownAfterARestart`.
