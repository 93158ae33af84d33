# A test took a lagging standby for a failure

Under the race detector on a busy host, `TestManyLogsKeepTheirRecordsThroughKillsAndLostFiles` read 200 logs from each node just after their last append. One asynchronous standby was a record behind for longer than the 3 s that a read waits for `MinOffset`, and rightly answered `lagging`.

The test now waits for that answer to end, within the harness's timeout, and then checks every record as before. Any other error still fails it.
