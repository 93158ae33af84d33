# A following read by time returned earlier records

**Found by** a model tester who checked a record of clients' requests.

**Symptom.** `--follow --since T` returned records from before T.

**Cause.** With no saved record of that time, the read started at the saved offset. A record can be sequenced before T and saved after it.

**Fix.** The node waits for a saved record of that time, and sends heartbeats meanwhile. The Go client fixes its range only at the first record, so a reconnection searches again.

**Cost.** The first record arrives up to 20 ms later.

**Test.** `reads.TestFollowerByTimeSkipsARecordThatWasSequencedEarlierAndSavedLater`
