# `context refresh` and `cert renew` locked an application out of its files

**Found by:** a model tester of the environment.

**Symptom:** Run as root, both turned an application's `0640 app:app` file into `0600 root:root`, and exited with 0.

**Cause:** They renamed a new file over the old one, and copied neither owner nor mode.

**Fix:** The new file gets both before the rename. A new private key never gets permissions for all users.

**Cost:** A user who may not give the new file that owner or group gets an error, and the file stays as it was.

**Test:** `TestRewrittenFilesKeepTheirOwnerAndMode`.
