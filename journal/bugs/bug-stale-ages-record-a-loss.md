# An old `node.json` recorded a loss that did not happen

**Found by** a model developer, by reading, and then shown in the simulator.

**Symptom.** No node could write `node.json` for minutes, and all restarted. Log that had left an age window meanwhile was recorded as lost.

**Cause.** The ages in that file were too low by more than the fixed margin of two minutes, so the window seemed to cover the released log.

**Fix.** The file also has the start of the log. A node whose log starts later at a restart reports that release, and no age window as short as its own is owed earlier log.

**Cost.** A whole log that was quarantined after the last write of that file looks like a release too.

**Test.** `sim.TestStaleAgesRecordNoLoss`.
