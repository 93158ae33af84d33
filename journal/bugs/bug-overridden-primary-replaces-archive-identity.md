# An overridden primary replaced a deleted archive identity

Replaced by [archive-facts](../archive-facts.md), which also fixes what this entry leaves open.

- **Found by:** the simulator, seed 56000800 of `TestRandomFaultsWithAnArchive`.
- **Symptom:** every node refused the store with "its identity is X, expected Y". Uploads stopped, and the nodes held the log. No record was lost.
- **Cause:** the primary was cut off with its commit set before the archive's identity was agreed. An override replaced it, the new cluster began to archive, and `clusters/CLUSTER.json` was deleted.
  The old primary still took its configuration for the newest, so it skipped `CheckUnused` and created an identity.
- **Fix:** a primary creates an identity beside the cluster's objects only if no term history and no segment there has a later term than its own.
- **Cost:** one listing of all segments for each attempt, while a store has objects but no identity, and the cluster has agreed on none.
- **Still open:** if every object of a later term is deleted too, the store looks like a new one to a node that has missed the agreement. Reusing the identity that the node has read does not help one that
  never reached the store, and letting the agreed cluster delete another identity would let a stale node delete a valid one.
- **Test:** `archive.TestOverriddenPrimaryCreatesNoSecondIdentity`, and the marked `archive.TestStaleNodeCreatesNoSecondIdentityInAnEmptiedStore`.
