# `check` was OK although only one node could write the archive

- **Found by:** a model tester of the environment.
- **Symptom:** with different UIDs on the nodes, uploads ended when one node stopped.
- **Cause:** the test of access only read.
- **Fix:** each node repeats the conditional write of the identity. A denial is `archive_no_access`, and ranks the node last in the election. The group stays read-only, because PostgreSQL's user is in it.
- **Cost:** one small write a minute from each node.
- **Test:** `archiver.TestNodeThatMayNotWriteSaysSoAndIsNotElected`.
