# One partly cut witness blocked failover

- **Found by:** a model tester of membership changes.
- **Symptom:** the witness leader reached the other witnesses but not the main site's nodes. When the primary died, nobody was appointed, and `status` advised `--allow-data-loss`.
- **Cause:** only the witness that runs a round probed the standbys.
- **Fix:** its requests for votes name the members that have not answered. The other witnesses probe them with the round's nonce, so their reports are as fresh, and pass those on.
- **Rejected:** moving the leadership. It would not help an override, whose round runs on any witness, nor a commit set of which no one witness reaches every member.
- **Cost:** one optional field in each of two messages, which earlier releases ignore.
- **Test:** `witness.TestLeaderThatReachesNoStandbyStillAppointsOne`.
