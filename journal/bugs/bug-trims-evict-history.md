# Trims evicted operators' changes from the history

**Found by** a model tester of applications.

**Symptom.** After 40,000 trims by a writer, `history` no longer showed the removal of a standby, and its request ID was forgotten.

**Cause.** All entries shared one bound of 8 MiB.

**Fix.** Operators' changes, automatic changes and trims each have their own bound.

**Cost.** The history can have gaps. The check for diverged witnesses no longer takes an evicted epoch for one that never existed.

**Test.** `witness.TestFrequentChangesEvictNoOperatorsChange`
