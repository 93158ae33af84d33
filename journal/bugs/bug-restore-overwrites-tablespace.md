# A restore wrote to directories that were in use

**Found by.** A model, from reading the code.

**Symptom.** A `CREATE TABLESPACE` after the backup was replayed in the original's directory. A continued restore could clear any directory that a new `--tablespace` named.

**Cause.** The WAL record holds an absolute path. Only the first run checked that the directories were empty.

**Fix.** In a recovery, `restore-wal` withholds such a record if its directory holds a tablespace of another database. A continued restore must name the directories that the copy used.

**Cost.** Each restored segment is read once more from the page cache.

**Test.** `TestPostgresRestoreWritesToNoDirectoryThatIsInUse`
