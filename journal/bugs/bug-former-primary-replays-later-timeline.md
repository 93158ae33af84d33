# A former primary that was not rewound replayed the later timeline

**Found by.** A model tester of the PostgreSQL connector, as a lead.

**Symptom.** Under Patroni, a former primary that returns early starts as a standby without `pg_rewind`. With record lengths that I aligned, it then showed both its abandoned row and a row of the new primary.

**Cause.** Its crash recovery ends beyond the branch. PostgreSQL then reads the new timeline's segment at that position, and accepts a record that starts there and links to the right position.

**Fix.** `restore-wal` withholds all segments from a standby whose `minRecoveryPoint` is beyond the end of its timeline in the log's history, and names `pg_rewind`.

The tester suspected that such a server could be promoted, and so mix rows in the log. It cannot: it has skipped the record that switches the timeline, so the fence refuses it as on another branch, before this fix too. By reading, the same replay can still come from its `primary_conninfo`, as without epochlog.

**Cost.** None.

**Test.** `TestPostgresFormerPrimaryThatWasNotRewoundGetsNoLaterWAL`
