# A forwarded read of a named log asked for `default`

- **Found by:** CI, in one run of `moves.TestMovedReplicaHandsOverItsOwnWindow`. The independent testers and the simulator had missed it; the simulator does not run this shell code.
- **Symptom:** a node that had released the start of a named log did not serve it from the member that kept it. The read failed with "is not member".
  If the node had the same member ID in both logs, and the terms matched, the reader could have got records of `default`. That was not observed.
- **Cause:** package `reads` builds the requests that it forwards without a log, and the ID of `default` is 0.
- **Why it was hidden:** no test read released records of a named log from a node that lacked them. This one did so only when the release raced with its read.
- **Fix:** `Replica.fetchFrames` sets the log of every request. The test now reads from offset 0 on every member.
- **Lesson:** a zero value that names a real log turns every omitted field into a wrong answer.
