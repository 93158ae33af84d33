# A read of a fully detached log returns no record (open)

- **Found by:** a model tester of the core.
- **Symptom:** on a node whose whole log is detached, `read --node NAME --from 0 --allow-unconfirmed` exits with 0 and no record, although the node stores those records. No record is lost.
- **Cause:** the node's saved offset is 0 until it receives a batch, and `View.PlanRead` ends a read without `follow` at that offset.
- **No fix was tried.**
- **Test:** the marked `sim.TestReadOfAFullyDetachedLogReturnsRecordsOrAnError`.
