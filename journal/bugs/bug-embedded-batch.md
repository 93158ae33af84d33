# The scan for damage accepted a batch inside a record

**Found by** a model reviewer, from the code.

**Symptom.** If a damaged batch had a record that held a valid batch at its own position, that one was served as log, and no repair fitted the damage.

**Cause.** The scan resumed at the first valid batch after the damage.

**Fix.** It first looks for the header that chains to the damaged batch's checksum, and then tries that batch's length. If both fields are damaged, it resumes only at a batch whose chain reaches the known checksum at the end of the segment.

**Cost.** Between two destroyed headers of one segment, intact batches count as damage until the repair. `inspect --records` still prints them. The end of a detached range has no stored checksum, so there a chain need only reach that position.

**Test.** `TestBatchInsideADamagedRecordIsNoLog` and `TestBatchInsideARecordWithADestroyedHeaderIsNoLog`.
