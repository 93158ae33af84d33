# Unit tests failed on a slow or paused machine

**Found by** runs of four packages at once on two cores, with pauses of the process of up to 4 s.

**Symptom and cause.** In each case the product did what it should, and the test assumed a fast machine.

| Test | Cause | Fix |
|---|---|---|
| `reads.TestStalledReadersKeepNoBudgetFromOthersAndResume` | A thousand readers waited for a processor until their reads of the archive timed out. | A fake clock. |
| `node.TestPipelinesOfManySessionsStayInOrder` | One deadline of 30 s covered all 51,200 appends. | The fixture's deadline bounds each step, as does the wait for a standby's log. |
| `node.TestTwoLogsReplicateSeparately`, `TestTwoLogsSurviveAPowerLossInOneJournal` | Maintenance needed over 30 s to fill the journal. | The timeout starts after 30 rounds of appends. |
| `transport.TestMeshReplacesAConnectionThatLostItsLastMessage` | A pause of over a second made a keepalive late, and the mesh dialed again. | A fake clock, with connections in memory. |
| `transport.TestMeshSendsALargeMessageOverASlowLinkAndLetsOthersPass` | A pause of over 2 s ended the connection, and the test sends its message only once. | The same. |
| `dashboard.TestSelectedCommandSurvivesUpdates`, `TestManyStandbysOnANarrowScreen` | The page hid a snapshot that had become stale. | In these two tests no snapshot expires. |
| `dashboard.TestPageInChromium` | An earlier snapshot had been stale, which left an empty `class` attribute. | The test accepts that attribute. |

These were found by reading:

| Tests | Cause | Fix |
|---|---|---|
| `node`, those that occupy a budget | The budget refuses its waiters if the test releases it over 2 s later. | Only the test of that refusal keeps the timeout. |
| `bench.TestLargeWritersAreReportedAndVerifiedSeparately` | It needed a large append within 20 ms, and ten within 500 ms. | The run ends at the tenth append. |
| `bench.TestRunAbortsWithoutProgress` | Its connections had to open within 200 ms. | A fake clock. |
| `dashboard.TestSamples` | Each scrape had to end within 1 s. | The scrape uses no socket. |
| `transport.TestExpiredWriteDeadlineEndsOnlyAWriteThatDoesNotAdvance` | A pause of about 2 s stops its reader too, so the write rightly ends. It needs the kernel's TCP, and so the real clock. | The write must continue only if no read was over 1 s late. |
| The servers of `transport` and `witness` | Another process could take a port while its server was stopped. | `portset` reserves it. |

**Failed attempts.** A timeout for each stalled reader, instead of one for all. The readers had failed, and were not slow.

**Cost.** None.
