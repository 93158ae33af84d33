# A Client stopped following the members once its only used handle was closed

- **Found by:** a model tester of clients and consumers.
- **Symptom:** after `WithWriterToken` and `Close`, and the replacement of every process, the next takeover timed out.
- **Cause:** only a Client that had connected was asked to keep the contact.
- **Fix:** when the last one closes, an open Client of its group and log takes that over. One of another log does not, since the certificate may have no right there.
- **Cost:** one idle connection.
- **Test:** `client.TestClientConnectsWhenItsOnlyUsedHandleCloses`.
