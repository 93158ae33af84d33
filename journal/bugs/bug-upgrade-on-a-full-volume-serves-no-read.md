# A node that is upgraded on a full volume serves no read (open)

**Found by** a model tester of the storage layer.

**Symptom.** A directory of 12a52cf4b6b3 or 9caaa5da337e was upgraded while its volume had no free byte. In some runs the node logged `cannot store the configuration`, and served no read. With space freed before the read, every record was there.

**Cause.** After a restart, reads wait until the commit set has saved the new term's start marker. That write takes its space from `log/ballast`, which those releases lack.
In the simulator, a cluster without ballasts or spare files served no read in every run on copy-on-write volumes, and in 1 of 40 on others.
The logged error is not the cause: nodes that cannot store `node.json` serve reads once the marker is saved. The tester's run was not traced.

**Why it is open.** Without the marker, a restarted node cannot know where the saved log ends. The only files that it could still give up are the journal and the doublewrite file,
on which recovery depends, so that was not tried.

**Test.** `sim.TestUpgradeOnFullVolumesServesReads` is marked. `sim.TestRestartOnFullVolumesServesReads` is the same scenario with the ballast.
