# A revoked node kept its roles

- **Found by:** a model tester of membership changes.
- **Symptom:** a node that was removed and revoked during a partition served reads after it healed. An old primary went on acknowledging appends.
- **Cause:** a node learns of its removal by polling, and every peer refused its certificate first. It only logged that.
- **Fix:** the refusal carries the refusing process's epoch. A node gives up every role if a witness or node of its own configuration refuses it in a later
  epoch than it knows, on a control or a replication connection. A removed process is not in that configuration, so it stops nobody. The node gets its roles
  back when it learns that epoch, which takes a new certificate. The refusal does not carry the configuration, which a revoked certificate must not read.
- **Cost:** a primary that is still appointed after its renewal exits, since no process resumes a term.
- **Test:** `fault.TestRevokedCommitSetGivesUpItsRolesWhenThePartitionEnds`, `authority.TestOnlyAMemberWithALaterEpochRevokesTheNode`.
