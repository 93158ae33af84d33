# A late copy of a request was applied again

- **Found by:** two model testers, of clients and of recorded histories. The administrative case was found by reading.
- **Symptom:** after a network outage of 3.4 s, a consumer that was reset to the end jumped there again seconds after the call had returned, and one that was deleted and created again vanished.
- **Cause:** the client repeats these requests, and they had no identity.
- **Fix:** [late copies of requests](../late-requests.md).
- **Cost:** one more round trip for each creation, reset and deletion.
- **Test:** `client.TestLateCopiesOfConsumerRequestsChangeNothing`, `sim.TestLateCopyOfAConsumerRequestChangesNothing`, `httpapi.TestRequestsHaveNoUnintendedEffect`.
