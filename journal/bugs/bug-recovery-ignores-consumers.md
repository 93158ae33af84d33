# The automatic recovery gave up consumers' saved changes

- **Found by:** a model tester of clients and consumers.
- **Symptom:** one member of the commit set returned with a flipped bit and the other with an older image. Only changes of a consumer lay between them. The image was appointed, and the consumer and its records were gone. With `sync_standbys = 0` the old image alone was enough.
- **Cause:** the logs and the known saved end were compared by offset, and a consumer's entries take none.
- **Fix:** a log with consumers is compared by position too. From cluster version 2 on, the witnesses record its saved position.
- **Cost:** such a log also waits for an operator if the lost part has only a checkpoint or the start of a term. The witnesses write their one entry a second while only commits arrive.
- **Test:** `topology.TestRecoveryGivesUpNoChangeOfAConsumer`, `witness.TestSavedOffsetsOfAllLogsShareEntries`.
