# A read of a fully detached log returned no record

- **Found by:** a model tester of the core.
- **Symptom:** on a node whose whole log is detached, `read --node NAME --from 0 --allow-unconfirmed` exited with 0 and no record, although the node stores those records. No record was lost.
- **Cause:** the node's saved offset is 0 until it receives a batch, and `View.PlanRead` ends a read without `follow` at that offset. The same held after a reattachment, and after a restart before any saved offset was stored.
- **Fix:** a node that stores log but knows no saved offset refuses such a read as `unavailable`.
- **Failed attempts:** none. Serving the detached range was ruled out: its end may be unsaved.
- **Cost:** those records must be read from another node, or once this one has heard from a primary.
- **Test:** `sim.TestReadOfAFullyDetachedLogReturnsRecordsOrAnError`.
