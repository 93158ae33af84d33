# A drill and a new standby reached outside their directories

- **Found by:** a model tester of the base backups.
- **Symptom:** with an included file outside the data directory, `restore --standby` connected to the original's `primary_conninfo`, and a drill waited for its `recovery_min_apply_delay`.
  A drill also replayed a `CREATE TABLESPACE` into an empty directory of that name, and left the rows there.
- **Cause:** only files within the data directory were edited, and only a tablespace directory in use was refused.
- **Fix:** the standby and the replay override those settings, and a drill refuses every tablespace outside its copy.
- **Test:** `postgres.TestPostgresDrillAndStandbyIgnoreTheOriginalsConnections`.
