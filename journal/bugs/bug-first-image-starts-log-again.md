# An image from before a node's first flush started the log again

- **Found by:** a model tester of the [disk IDs](../disk-id.md); reproduced in the simulator.
- **Symptom:** two disks of the commit set were emptied, and the third was restored from an image of its first start. The witnesses knew no saved offset, and appointed an empty log. 0.3.0 waited.
- **Cause:** the image has the disk ID that the commit set names, and looks like an intact disk on which nothing was saved.
- **Fix:** the witnesses propose no empty log, without even a term's start marker, if any member of the commit set has an emptied disk. The rule is in the leader and not in `Apply`, so it needs no gate.
- **Rejected:** a commit to the witnesses before a log's first append, which would make a running primary depend on them. And a wait for any log without records, which would stop every unused log after a power cut with one replaced disk.
- **What no rule can see:** images of all three disks, or one image from after the marker, with no saved offset known anywhere. Those disks equal intact ones after a power cut. Both destroy every disk of the commit set.
- **Cost:** if the whole commit set restarts between a log's first appointment and its first flush, and a disk is emptied too, the log waits for `failover --trust-disks`. The simulator's operator gives that only if nothing was ever saved.
- **Test:** `sim.TestImageFromBeforeTheFirstFlushDoesNotStartTheLogAgain`.
