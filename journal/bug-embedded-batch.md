# The scan for damage accepted a batch inside a record

**Found by** a model reviewer, from the code.

**Symptom.** If a damaged batch had a record that held a valid batch at its own position, that one was served as log, and no repair fitted the damage.

**Cause.** The scan resumed at the first valid batch after the damage.

**Fix.** It first looks for the header that chains to the damaged batch's checksum, and then tries that batch's length.

**Cost.** Still open if both fields are damaged. The bytes then equal those of two damaged places with a true batch between them, and a format with a secret in each checksum would be needed.

**Test.** `TestBatchInsideADamagedRecordIsNoLog`, and as an expected failure `TestBatchInsideARecordWithADestroyedHeaderIsNoLog`.
