# An archived object whose reads hung counted as a copy

- **Found by:** a model tester of the operator's tools.
- **Symptom:** for the 30 s of the diagnosis, the nodes went on releasing that object's log. A reader gives up sooner, so plain reads never reported the object, and `check` stayed OK.
- **Cause:** only a read that had [timed out twice](bug-hung-object-taken-for-outage.md) made its object a suspect.
- **Fix:** a read without progress for 1 s probes the identity object. If that is served first, the node reports the suspect at once. The primary counts it as no copy, and the uploader does the diagnosis. A read of a directory reports progress every 256 KiB.
- **Cost:** after a single stall of an intact object, the uploader reads it once more. A store that is slow for every object causes no suspect.
- **Test:** `archive.TestObjectIsASuspectWhileItsReadHangs`, `archive.TestSlowStoreMakesNoObjectASuspect`.
