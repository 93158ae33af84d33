# An upgrade dropped a hold that was in the archive

**Found by** a model tester of the operator's tools.

**Symptom.** After the upgrade from 9caaa5d, a stopped standby whose hold was in the archive lost it at `max_hold_bytes`, and the archive expired that log.

**Cause.** That release stored the fact as `archive_hold` in the configuration. Its successor keeps it in the ledger, ignored the field, and started without a ledger.

**Fix.** The configuration keeps the field. A primary that has no account of the member makes one from it.

**Cost.** None. A cluster that has committed an epoch under 12a52cf has lost the field.

**Test.** `history.TestArchivedHoldOfAnEarlierReleaseStaysInTheArchive`.
