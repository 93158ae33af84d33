# An override after an unnoticed rollback reused a term

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** every witness was rolled back, and an override appointed the restarted former primary in the number of a lost term. A lost record's cursor stayed valid.
- **Cause:** any report from the primary's member counted as proof that no epoch was lost, and `--trust-disks` needed no proof.
- **Fix:** every appointment by an override skips epochs.
- **Rejected:** taking a report from the primary's own process as proof. It may have been partitioned while the lost term ran.
- **Cost:** a gap in the epochs at each override.
- **Test:** `witness.TestOverrideThatAppointsTheFormerPrimaryAfterARollbackUsesNoTermAgain`.
