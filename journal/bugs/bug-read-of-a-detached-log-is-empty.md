# A read of a fully detached log returned no record

- **Found by:** a model tester of the core.
- **Symptom:** on a node whose whole log is detached, `read --node NAME --from 0 --allow-unconfirmed` exited with 0 and no record, although the node stores those records. No record was lost.
- **Cause:** the node's saved offset is 0 until it receives a batch, and `View.PlanRead` ends a read without `follow` at that offset. The same held after a reattachment, and after a restart before any saved offset was stored.
- **Fix:** a node that stores log but knows no saved offset refuses such a read as `unavailable`.
- **Follow-up:** a model tester of that fix saw a read without `--from` start after a detached range of a restarted node, and exit with 0. It is now refused, and the error names both offsets (`sim.TestUnconfirmedReadWithoutAStartSkipsNoDetachedRange`).
  A PostgreSQL log is exempt: a restore from the last surviving node finds its contiguous log by that read, and cannot be given an offset.
- **Failed attempts:** none. Serving the detached range was ruled out: its end may be unsaved.
- **Cost:** those records must be read from another node, or once this one has heard from a primary.
- **Test:** `sim.TestReadOfAFullyDetachedLogReturnsRecordsOrAnError`.
