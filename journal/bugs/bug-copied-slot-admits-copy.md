# A slot with the receiver's name admitted a diverged copy

The slot [no longer counts](../postgres-retained-commit.md), which also fixes what remained here. That is the second design of the table.

**Symptom.** A copy wrote other rows of equal lengths and recycled them. As a standby it got a slot named `epochlog`, as Patroni creates for a permanent slot. After its promotion it attached without a common commit.

**Cause.** The slot counted as proof that a receiver had accepted the server, but anyone can create one.

**Fix.** It counts only on the log's timeline, or on the one that the log has stored for its last source at that address. A genuine standby has a commit or a marker after its last checkpoint, and needs no slot.

**What remains.** A slot that was created or advanced by hand on the same timeline still counts. The database itself may have no other proof: with `archive_mode`, its shutdown switches the segment and recycles the last commit,
and no marker can follow. A second slot that retains the last commit would replace this evidence, at the cost of one of `max_replication_slots`. It is a known issue.

These designs were considered on paper, and none was built:

| Design | Objection |
|---|---|
| A second slot that retains the last commit | It alone is complete. But only the operator drops slots, also after `detach`, and one who drops just `epochlog` would leave WAL retained without bound. Patroni drops a slot that it does not know. A database that 14876c23 streamed from has none, so the old evidence must stay for it. |
| Report no flush beyond the segment of the last commit, so that the one slot retains it | A shutdown waits until all WAL is reported, so it needs a report with only a write position. A commit that spans two segments must be confirmed, and leaves the slot without a commit. `flush_lsn` of an idle database would lag for good. |
| A slot with a random name, which retains nothing | A copy of the disk has it too. Patroni drops it. |
| Count the slot only at the last source's address | A copy at that address still attaches, and a database that has moved after a shutdown with `archive_mode` is refused. |
| Refuse a slot at a checkpoint's redo position, where a new one starts | The database's own slot is there too if a checkpoint begins while the log is down. |

**Tests.** `TestPostgresSlotOfAPromotedCopyProvesNothing`, and `TestPostgresRefusesACopyWithAManuallyCreatedSlot`
