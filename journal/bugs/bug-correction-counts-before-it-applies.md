# A corrected setting counted before the server's processes had applied it

**Found by.** A model tester of the clients and connectors.

**Symptom.** A statement that began under `synchronous_commit = off` returned after the reload and the fence. So did new ones after a correction of `synchronous_standby_names`, while the checkpointer was busy.

**Cause.** The check read a new connection's values. A backend applies a reload only between statements, and only the checkpointer sets the flag that makes commits wait.

**Fix.** The exception `server` stays until the backends that were in a statement have left it. Without privileges, they must disconnect. That applies only if `synchronous_commit` was wrong, which the log stores as a second name, `server:synchronous_commit`. Then a transaction that creates and removes a large object commits with `remote_apply`,
which the receiver never satisfies. The exception ends once the server has reported the cancellation of that wait.

**Failed attempts.** The first fix took 100 ms without a lock for a statement's end. A tester lost the commit of a procedure whose `COMMIT` removed 1,000 files. It also assumed either cause after a new stream, so the documented setup stayed critical under load.

**Rejected.** No view shows the flag. The next completed checkpoint would prove it, but would keep `check` critical for minutes after the documented setup.

**Cost.** One empty transaction and one warning in the server's log for each correction. If the receiver is killed during those 100 ms, that backend waits until the next receiver cancels it.
The test is skipped for a role that may not create large objects. Without `pg_read_all_stats`, every connection must reconnect after a correction of `synchronous_commit`.

**Test.** `TestPostgresOpenConnectionKeepsOnlyACorrectedCommitLevel`, `TestPostgresRunningProcedureKeepsACorrectedSetting`, `TestPostgresCorrectedStandbyNamesCountOnceCommitsWait`
