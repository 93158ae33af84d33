# One request ended a majority of the witnesses

- **Found by:** a model tester of membership changes.
- **Symptom:** a revocation with `issued_before` of `9999-12-31T23:59:59-08:00` made each leader in turn panic.
- **Cause:** the witness checked that the change could be encoded, but not its result. In UTC that date is in the year 10000, which JSON cannot hold.
- **Fix:** the witness that takes a change, and the leader, refuse any result that cannot be encoded or that a witness would refuse to decode.
- **Test:** `witness.TestChangeWhoseResultCannotBeEncodedIsRefused`.
