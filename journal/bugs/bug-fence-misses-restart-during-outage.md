# No receiver noticed a restart without the options during an outage of the log

**Found by.** An independent model tester of the fence.

**Symptom.** During an outage of the log, the server was restarted without its options, or got a default by a canceled `COMMIT`. It committed, and was lost before the log returned. The log still called it pinned, so the fence had its proof. At 14876c23 a running receiver reported such a server.

**Cause.** The checks during an outage were deleted with the rules on reloads. But an outage is when an operator does this, and no pin prevents it.

**Fix.** While the log is unavailable, a receiver checks the server each second, beside its attempts to stream, so that a catalog lock delays no commit. It stores an exception before it streams again, if that is of the log's source, and until then reports the host as refusing. The fence of a silent server waits up to 3 s if no receiver has reported at all.

**Test.** `TestPostgresFenceSeesWhatAReceiverReadDuringAnOutageOfTheLog`, `TestPostgresFenceSeesWhatTheLogsPrimaryReadWhileItRefusedAppends`
