# A running witness kept the epochs that an override had lost

- **Found by:** a model that rebuilt the return of a cut-off site in the witnesses' simulated cluster.
- **Symptom:** two witnesses kept running in a cut-off site while the others continued from older disks. After the return they stayed on their own epoch for ever, and exchanged appends and rejections with the leader without a pause.
- **Cause:** only a restart compared disks. Raft assumes that committed logs agree: it never replaces a committed entry, acknowledges an append below the commit index unseen, and elects the highest last term.
- **Fix:** each Raft message has a summary of its sender's committed log. A witness drops one that cannot belong to its own history, and tells the sender. The one whose leader says so, or that
  has had no leader for 3 s, applies the restart rule. So does one whose last applied entry conflicts with its leader's log.
- **Cost:** about 150 bytes in each Raft message. An earlier release sends no summary, and is not checked.
- **Test:** `witness.TestRunningWitnessesWithLostEpochsFollowTheOverride`.
