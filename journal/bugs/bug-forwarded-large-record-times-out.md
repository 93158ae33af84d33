# A read through another node never got a large append over a slow link

- **Found by:** a model tester of the clients.
- **Symptom:** 15 MB at 16 Mbit/s failed after 5 s, at every attempt.
- **Cause:** the forwarding node's watchdog counted only whole frames, and a batch is one frame.
- **Fix:** each half second in which bytes of a frame arrive counts as a keepalive.
- **Test:** `fault.TestReadThroughAnotherNodeGetsALargeRecordOverASlowLink`.
