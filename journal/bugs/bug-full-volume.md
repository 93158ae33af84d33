# A full volume hung writes, stopped every read, or stopped a start

**Found by** a model tester of the storage layer.

**Symptom.** Without free inodes, appends timed out while `status` said writable. After another program had filled one disk of the commit set, a restart left no node serving reads. A start that had to complete a truncation failed.

**Cause.** The refusal looked only at the volume's free bytes. And the reserve is only unused space, so another program can take what a term's start marker needs.

**Fix.** A log has no free bytes from a flush that is refused for lack of space until one succeeds. Each node allocates `log/ballast`, and shrinks it for a start marker, a truncation, a recovery, a release or a record of damage.

**Cost.** An eighth of the reserve, up to 32 MiB, shows as used. A node with no log yet still cannot start on a full volume: it has nowhere to store its identity.

**Test.** `internal/storage/wal/ballast_test.go`.
