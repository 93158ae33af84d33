# A slow receiver made a fence without a password refuse

**Found by.** A loop of fences and lifts under a bulk load, on starved cores: once in 104 fences.

**Symptom.** `neither a receiver nor this command could check that the commits of ... wait for the log`, for a healthy database.

**Cause.** A fence that cannot log in waited 10 s for the receiver's check. The receiver reported a check of a fenced server only once its other host, which was silent, had timed out after 5 s.
After a lift, its next session then had to start and be checked in the remaining time.

**Fix.** The receiver reports a checked host at once. A running receiver gets half of the fence's `--timeout`, as it does [for a lag](bug-lagging-stream-refuses-the-fence.md).

**Not changed.** The receiver still tries a rejected host again only after the silent one's `connect_timeout`.

**Test.** `TestPostgresFenceThatCannotLogInWaitsOnlyForTheReceiversCheck`
