# A repeated request ID hid a different change

- **Found by:** a model that read the witness's code.
- **Symptom:** a pause with a later `until`, or an addition at another address, was reported as done if it reused a request ID.
- **Cause:** `isSameRequest` compared a list of fields that had fallen behind `Change`.
- **Fix:** it compares every field, except those that a witness sets or that do not change the effect.
- **Test:** `witness.TestRequestIDOfAChangeWithOtherArgumentsIsRefused`.
