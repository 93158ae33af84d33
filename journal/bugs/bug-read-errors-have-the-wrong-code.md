# Two failed reads had the wrong error code

- **Found by:** a model tester of the clients.
- **Symptom:** an HTTP read whose client had closed its sending half could get 500 `internal`. A Go reader pinned to a removed node could get "no node named" instead of `ErrRemoved`.
- **Cause:** the cancellation of a request had no code. The reader did not tell a name that had left the membership from one that it never found.
- **Fix:** a canceled GET is `unavailable`, also in the last line of a stream that has started, and names the cause. A reader that has found its node before returns `ErrRemoved`.
- **Cost:** none.
- **Test:** `httpapi.TestCanceledReadIsUnavailable`, `client.TestReaderPinnedToARemovedNodeGetsErrRemoved`.
