# A slot with the receiver's name admitted a diverged copy

**Symptom.** A copy wrote other rows of equal lengths and recycled them. As a standby it got a slot named `epochlog`, as Patroni creates for a permanent slot. After its promotion it attached without a common commit.

**Cause.** The slot counted as proof that a receiver had accepted the server, but anyone can create one.

**Fix.** It counts only on the log's timeline, or on the one that the log has stored for its last source at that address. A genuine standby has a commit or a marker after its last checkpoint, and needs no slot.

**What remains.** A slot that was created or advanced by hand on the same timeline still counts. The database itself may have no other proof: with `archive_mode`, its shutdown switches the segment and recycles the last commit,
and no marker can follow. A second slot that retains the last commit would replace this evidence, at the cost of one of `max_replication_slots`. It is a known issue.

**Tests.** `TestPostgresSlotOfAPromotedCopyProvesNothing`, and the marked `TestPostgresRefusesACopyWithAManuallyCreatedSlot`
