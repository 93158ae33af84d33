# An atomic append took memory for each record

**Found by** a model's reading of the code.

**Symptom.** `append --atomic` took 818 MB for 30 MB of empty records.

**Cause.** It decoded its payload into a slice of records, at 24 bytes each, for the client to encode again.

**Fix.** It passes the encoded payload.

**Cost.** One exported method that applications do not need.

**Test.** `cli.TestAtomicAppendAllocatesNothingForEachRecord`
