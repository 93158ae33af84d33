# A damaged backup changed the restore point, and a repeated restore refused its directory

- **Found by:** model testers (`damaged-backup-changes-restore-point`, `repeated-restore-refuses-its-own-directory`).
- **Symptom:** the fallback to an older backup stopped at an earlier restore point of the same name, with exit 0. After exit 1, the repetition said "delete it first".
- **Cause:** each attempt chose backup and target anew.
- **Fix:** `Choose` returns a target with a generation, a timeline and an LSN, which a fallback reuses. A damaged backup still decides which point a name means. The resume file has the backup and the resolved target.
- **Cost:** if a later backup's WAL or descriptor cannot be read, `--target-name` needs `--backup`.
- **Test:** `postgres.TestPostgresRestoreResolvesItsTargetOnce`.
