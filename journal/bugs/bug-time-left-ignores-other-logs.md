# TIME LEFT was too long by the number of active logs

**Found by** a model tester (`time-left-ignores-other-logs`). With 10 logs it said 375 s, and the first hold was dropped after 45 s.

**Cause.** The forecast of a hold, and `disk_filling`, divided the free space of a whole disk by one log's write rate.

**Fix.** Each node reports how its other logs grow: the rate of those with a hold or no limit, and the rate and remaining size of those whose windows are not full. A log with a full window adds nothing.

| Rejected | Why |
|---|---|
| The measured fall of free space | It moves in whole segments. A short average flaps, and a long one is late when an outage begins. |
| The sum of all write rates | A busy log with a full window would make every forecast far too short. |
| A list of all logs in each `status` | It costs every process for every log, and a certificate may not see them. |

**Cost.** A node passes over its replicas at most once a second, while it is asked for a status. A standby or consumer that lags steadily by over two segments counts as a growing hold, so the forecast can be too short.

**Tests.** `admin.TestForecastsCountTheOtherLogsOnADisk`, `history.TestLogGrowsOnlyByAHoldOrAnUnfilledWindow`.
