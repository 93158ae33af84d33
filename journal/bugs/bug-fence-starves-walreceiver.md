# The fence kept a replica from catching up

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** It ended 13 walreceivers in 60 s, and left the database without a primary.

**Cause.** It ended one after every 500 ms without replay, and each needed longer to receive its segment again.

**Fix.** A change of the walreceiver's process title counts as progress, and the timeout doubles with each restart.

**Cost.** None.

**Test.** `TestWatchdogLetsASlowWALReceiverCatchUp`
