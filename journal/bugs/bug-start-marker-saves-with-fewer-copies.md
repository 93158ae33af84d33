# A new term acknowledged appends with fewer copies than a raised `sync_standbys`

- **Found by:** a model tester of the witnesses' fixes, by reading; the simulator confirmed it.
- **Symptom:** `sync_standbys` was raised, and a new primary sequenced appends while it had a candidate. It lost the candidate before its start marker was saved, and acknowledged them with the former number of copies.
- **Cause:** the exemption for the start marker covered all log that was durable by then.
- **Fix:** without enough standbys, the saved point goes no further than the marker.
- **Not changed:** records before the marker become readable with the copies of the current commit set. A former primary that had not learned of the policy may have acknowledged them.
- **Test:** `sim.TestStartMarkerSavesNoLaterRecordWithFewerCopies`.
