# The golden encodings missed changes of values

- **Found by:** an independent model tester, who froze version 1 in a copy of the source and made seven changes without a gate.
- **Symptom:** only the new JSON field failed the test. Two swapped flags of `Ack`, two values of `Change.Value`, a policy key, the name of a right and the inventory's hash passed.
- **Cause:** each sample had every flag set, and no declaration shows what a string contains.
- **Fix:** samples with each flag cleared, and entries for those strings and that hash. All seven now fail. The manual says what the files still miss.
- **Cost:** 50 more lines in the golden file.
- **Test:** `encodings.TestEncodingsMatchTheGoldenFileOfEachSupportedVersion`.
