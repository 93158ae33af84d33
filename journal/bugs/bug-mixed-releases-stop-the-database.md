# A rolling upgrade could stop an attached database

**Found by.** A model tester of the PostgreSQL connector, before the release.

**Symptom.** During a rolling upgrade from `fe98d9d`, a node of that build became the log's primary. Its receiver refused the log, and no `COMMIT` returned in 40 s.

**Cause.** The source's state has record version 5, which that build cannot read. Both builds spoke protocol 4, so they formed one cluster, and any member could succeed an upgraded primary.

**Fix.** The protocol between nodes and witnesses has version 5, so an earlier node is refused with both versions named. That also keeps earlier nodes from an archive of version 2.

**Failed attempts.** An order of the upgrade, with the running receiver last. A failover can still choose an earlier node.

**Cost.** The upgrade from `fe98d9d` restarts every process at once, as that from `12a52cf` does.

**Test.** The cases of protocol 4 in `internal/network/transport/server_test.go`.
