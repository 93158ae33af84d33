# A deleted suspect marker made a damaged object count as intact

- **Found by:** a model tester of the operator's tools, with a former uploader's deletion that reached the store late.
- **Symptom:** `archive_damaged` and `history_lost` vanished, and the primary recorded the return of log whose only object was still damaged.
- **Cause:** the uploader dropped a known failure when its marker was no longer listed, since `verify` deletes the marker of an object that is intact again.
- **Fix:** it checks that object again, and rewrites the marker if the check fails. If the store refuses the marker, the usual backoff applies to the next check.
- **Failed attempts:** none.
- **Cost:** one more read of an object that `verify` has found intact again. If the uploader changes within the audit interval after such a deletion, the damage is hidden until the next read.
- **Test:** `archive.TestDamagedObjectIsCheckedAndMarkedAgainIfItsMarkerIsDeleted`.
