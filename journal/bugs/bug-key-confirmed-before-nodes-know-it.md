# `policy set archive_key` succeeded before the nodes knew the key

**Found by** a model tester (`key-is-confirmed-before-the-nodes-know-it`).

**Symptom.** A record that was appended after exit 0 was archived in plaintext.

**Cause.** The command returned at the witnesses' commit. With `--wait` it waited for the primary, which passes no configuration on, while a standby uploads.

**Fix.** It waits for every replica's node, by the rule of a revocation: one that is silent may be running. A node that was stopped may start with an old record,
so a worker uploads only once it has the epoch in which the primary elected it.

**Cost.** The command exits with 4 while a replica's host is silent. An uploader that reaches no witness and lacks that epoch is replaced after the timeout for a stall.

**Tests.** `archive.TestEncryptedArchiveSurvivesAMissingKeyARotationAndARestore`, `archiver.TestUploaderWaitsForTheEpochOfItsElection`.
