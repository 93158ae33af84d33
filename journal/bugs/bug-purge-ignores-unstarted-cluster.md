# `archive purge` deleted a log that `init` had restored

- **Found by:** a model tester (`purge-ignores-cluster-that-has-not-started`).
- **Symptom:** the new cluster had only the last segment.
- **Cause:** an heir was known only by the objects of its nodes.
- **Fix:** `init` stores a small object for each restored log, or warns that it cannot. It is in `proposals/`, since a new directory of another user could be unreadable for the nodes.
- **Cost:** after an `init` whose cluster never ran, the purge names an object to delete by hand.
- **Test:** `archive.TestPurgeWaitsUntilARestoredClusterHasItsOwnCopies`.
