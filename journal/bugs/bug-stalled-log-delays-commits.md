# The commits of a stalled log delayed those of another

- **Found by:** a model tester of clients and consumers.
- **Symptom:** with over 1,024 commits in flight for a stalled log, a commit of a healthy one took 2.8 s.
- **Cause:** all logs shared one link, which the node stops reading at that many. The timeout of one commit then failed the link for all.
- **Fix:** the client never sends more than that on the shared link; further commits use a link of their own log. A timeout fails a link only if it has answered nothing meanwhile. A link for each log from the start would take thousands of connections.
- **Cost:** further connections during a stall.
- **Test:** `client.TestCommitsOfALogThatDoesNotAnswerDelayNoOther`.
