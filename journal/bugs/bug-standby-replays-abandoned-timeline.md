# A standby replayed abandoned WAL after an outage of the log

**Found by.** A model tester of the clients and connectors.

**Symptom.** It served rows that a point-in-time recovery had discarded, and never followed the new timeline.

**Cause.** The request for the history file failed with status 1, and the next one, for a segment of the old timeline, succeeded.

**Fix.** A standby that follows the latest timeline gets no segment that the log's timeline has left. PostgreSQL then asks for the history again.

**Cost.** A standby reads the log's end for each segment, also for one that was read ahead.

**Test.** `TestPostgresStandbyThatMissesAHistoryFileGetsNoAbandonedWAL`
