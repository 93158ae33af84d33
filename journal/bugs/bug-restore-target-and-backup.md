# `postgres restore` misjudged whether a target precedes the backup

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** An LSN before a standby's backup gave later rows and exit 0. A valid time was refused for a delayed standby's backup, and for the output of `pg_combinebackup`.

**Cause.** An LSN was not checked, and a time was compared with the modification time of `backup_label`.

**Fix.** Both are compared with the checkpoint in `pg_control`: an LSN with its redo LSN, and a time with the log's last commit before that. PostgreSQL itself refuses a target between there and the backup's end.

**Cost.** The refusal follows the copy of the backup.

**Test.** `TestPostgresRestoreJudgesAStandbysBackupByItsWAL`
