# A bad sector was never repaired, and kept the node from starting

**Found by** a model tester of the storage layer.

**Symptom.** With a medium error in an old segment, reads failed as `internal` and nothing was repaired. With one in the journal, the node exited at its start.

**Cause.** Only `EIO` counted as unreadable. A direct read returns the block layer's own code, which is `ENODATA` for a medium error.

**Fix.** `vfs.IsUnreadable` and `vfs.IsNoSpace` are the only tests of those errors. The codes were compared with the table `blk_errors` in the kernel's `block/blk-core.c`. `ENODATA`, `EILSEQ` and `EREMOTEIO` are damage, as are the file systems' `EBADMSG` and `EUCLEAN`. `ETIMEDOUT`, `ENOLINK`, `ENODEV`, `EBADE` and `ENOMEM` say nothing about the bytes, so they stay errors and cut no log. `EDQUOT` now counts as a full volume at a node's start too.

**Cost.** None.

**Test.** `TestEveryErrnoOfABadSectorIsDamage`.
