# `check` omitted `archive_inherited` for a log without a primary

- **Found by:** a model tester of the operator's tools.
- **Symptom:** the runbook permits the deletion of the old cluster's objects once that finding is gone. A restored log whose nodes had not started had none, and lost its only copy.
- **Cause:** the finding was skipped without a primary, so unknown counted as done.
- **Fix:** it is reported until a primary has confirmed the copy. A restored log therefore shows it again during a failover.
- **Test:** `admin.TestInheritanceFindingNamesEveryAncestor`.
