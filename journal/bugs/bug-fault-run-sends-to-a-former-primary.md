# `faults run` blamed a deletion for an HTTP append to another log's former primary

**Symptom.** One run with `--logs 20` and seed 2808514959, on an overloaded machine, reported promise 15. Its output was lost. On such a machine the seed gave two kinds of that verdict, both from the check for pauses:
waits of 210 to 310 ms, against a `--max-pause` of 200 ms, and failures within 70 ms, all during "create LOG again". No run had a record of another log, or an acknowledgment after a deletion.

**Cause.** The waits come with the load. The failures are the tool's. Its HTTP writers take the primary from the configuration that the log's admin client knows. The wait for a move reads only the list of logs,
so that configuration stayed old until the next sample, which takes 100 ms for each named log. By then the next step had begun, which allows no refusal, and the former primary rightly refused.

**Wrong guess.** The first such failure began within 1 ms of the other log's deletion, so it looked like a fault of a shared connection.

**Fix.** After a move, the episode reads each moved log's configuration from the witnesses, and waits for the appends in flight. No check or interval has changed.

**Test.** `faults run --logs 10 --topology small --episodes log-changes --max-pause 1m` had 5 such verdicts in 17 episodes, and none in 15 with the fix.
`fault.TestSeveralLogsAreMovedAndCreatedAgainUnderFaults` has one such episode, and so could fail rarely.
