# A node that was removed and added again counted as confirming a deletion

**Found by** a model tester (`deletion-is-confirmed-by-a-node-that-was-added-again`).

**Symptom.** `log delete` and `log create` succeeded, while the cut-off primary went on acknowledging appends.

**Cause.** A member of the commit set without a tombstone counted as having confirmed, and a removal drops a node's tombstones.

**Fix.** The deletion lists the nodes that it awaits. A confirmation empties the list, and a removal takes one name out. After `upgrade finalize`, later deletions do not evict a pending one either, which freed its name too.

**Cost.** None.

**Test.** `witness.TestDeletionIsPendingUntilAMemberOfItsCommitSetConfirmsIt`.
