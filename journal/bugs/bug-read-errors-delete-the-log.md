# Read errors during a start made recovery delete an intact log

- **Found by:** a model tester of the core.
- **Symptom:** three nodes started while their disks answered reads with EIO and took writes. Recovery replaced each manifest, and removed every segment as a torn tail: 2,400 of 2,400 saved records were gone.
- **Cause:** an unreadable block counts as zeros, which is right for a bad sector. Nothing told that from a device that reads nothing. A witness likewise set its file aside.
- **Fix:** before a recovery that may cut or replace anything, `vfs.CheckReads` writes a block and reads it back from the device 32 times. If one read fails, the start fails with that cause, and a named log is opened again later.
- **Rejected:** to fail on every unreadable block. One bad sector in a manifest would then keep a node down until an operator emptied it.
- **What remains:** a fault that spares the probe, between two recoveries that both meet it, and a full volume, on which the probe cannot be written.
- **Cost:** one write and 32 reads in a start that meets invalid bytes.
- **Test:** `wal.TestStartOnADiskThatFailsEveryReadChangesNoLog`, `wal.TestReopeningOnADiskThatFailsEveryReadChangesNoLog`, `witness.TestDiskThatFailsEveryReadKeepsTheFile`.
