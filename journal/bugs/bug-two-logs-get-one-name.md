# After a rollback of all witnesses, two logs got one name, and a writer followed the renamed one

**Found by** reading, and shown by a model tester (`two-logs-get-one-name`, `open-writer-appends-to-renamed-log`).

**Cause.** After a restart of the witnesses, a name counted as unused while one node had not reported, although a log without a synchronous standby can be on that node alone.
A recovery then renamed one log, and appends name only its ID.

**Fix.** From cluster version 2 on, creation waits for every node. `--allow-data-loss` can still give one name two logs, so the rename also sets a writer fence that admits nobody.
A log of WAL gets none: its receiver belongs to the database, not to the name.

**Cost.** After a power cut that one node does not survive, no log is created, and no name is reported as unknown, until that node is started or removed.

**Tests.** `witness.TestRestartProvesNoNameUnusedWhileANodeIsUnreported`, `witness.TestLaterOfTwoLogsWithOneNameKeepsIt`.
`TestOneStoppedNodeDelaysNoLogAfterAPowerCut` asserted the unsafe creation. Its successor asserts the refusal, and the creation once the node is back.
