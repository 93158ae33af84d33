# A stalled or closed stderr hung or killed a process

**Found by:** a model tester of the environment.

**Symptom:** A primary logs nothing in a steady state. With its stderr a full or closed pipe, the one line about a removed async standby hung it or ended it with SIGPIPE, and the witnesses failed over.

**Cause:** The logger wrote to descriptor 2 on the thread that commits, and nothing handled SIGPIPE. Witnesses, `postgres receive` and `postgres serve` did the same.

**Fix:** All four log through a queue of 4,096 lines, which drops what stderr does not take and reports the count once it takes a line again. They catch SIGPIPE, and wait at most 2 s for the queue when they exit.

**Cost:** A kill or a panic can lose the lines that are still queued.

**Test:** `TestProcessesWorkWhateverBecomesOfStderr` and `TestLoggerCountsTheLinesThatAStalledOutputLoses`.
