# The simulated operator gave no `--trust-disks` after damage in the journal

**Found by.** `TestRandomFaultsWithManyLogs`, seed 780053.

**Symptom.** A log had no primary for 45 seconds. Its status said that a damaged log ended beyond every intact one, and named `epochlog failover --trust-disks`.

**Cause.** The operator acted only while a flipped bit was on the disk. This one was in the shared journal, which the node had since replayed and overwritten.

**Fix.** The operator also acts for a replica that has lost a page of the journal, until it has caught up. The override must still lose nothing.

**Test.** The plan `TestRandomFaultsWithManyLogs-780053.json`
