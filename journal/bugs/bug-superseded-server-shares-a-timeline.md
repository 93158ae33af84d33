# A superseded server with the same timeline number could rejoin, and pass a fence

**Found by.** A second model tester, against the fix for a second fence.

**Symptom.** Two replicas were fenced and promoted in turn, and both took timeline 2. The first was restarted as a standby, replayed the second's WAL on top of its own, and later passed a fence without a row whose commit had returned.

**Cause.** `restore-wal` replaced its segment with the log's, which erased the difference that the fence's comparison would have found.

**Fix.** Before it replaces a standby's segment, `restore-wal` compares the headers of the records that the server has applied, which hold their checksums. A difference stops the server.

**Cost.** A standby that has the requested segment reads both files once more.

**Test.** `TestPostgresSupersededServerWithTheSameTimelineGetsNoWAL`
