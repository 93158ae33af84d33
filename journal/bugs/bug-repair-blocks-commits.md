# A repair stopped commits, or never began

**Found by** a model tester of the storage layer.

**Symptom.** Commits waited 0.8 s for the repair of each record of 16 MiB. And missing files whose range began before the peers' first segment were not repaired at all.

**Cause.** A repair excluded every flush while it read both neighbors and wrote each byte twice. It also needed a peer with the first byte of the damage.

**Fix.** The blocks inside the damage are written once, beside the flushes, and as the disk scheduler grants. Only the two blocks that are shared with other log go through the doublewrite file. A neighbor's header suffices if it matches. A repair may start at any checkpoint inside the damage.

**Cost.** Commits still wait for about five flushes for each piece of a repair. At 100 MB/s, one wait of about 170 ms remained for each record of 16 MiB, and was not traced. The scan now reads 1 MiB at a time, since its single read was the likely cause.

**Test.** `internal/storage/wal/repair_test.go`, and `TestMissingFilesAreRepairedFromThePeersFirstSegmentOn`.
