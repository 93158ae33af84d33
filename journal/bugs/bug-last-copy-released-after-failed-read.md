# A node released the last copy after a read of its object had failed

- **Found by:** a model tester with a checker of recorded requests.
- **Symptom:** a node that returned within 5 s after `verify` had reported a damaged object released its intact copy.
- **Cause:** only a marker in the store told the uploader, at its next audit. A full or read-only store takes no marker at all.
- **Fix:** a node reports each failed read to the primary, which counts that range as no copy until the uploader has checked it and stored the marker. `verify` waits up to 5 s for that. It also reports unreadable objects in gaps.
- **Cost:** a field in the archive's report, order and extent. A failed read takes up to 200 ms and a round trip to stop a release.
- **Test:** `sim.TestLastCopyIsHeldOnceAReadOfItsObjectHasFailed`.
