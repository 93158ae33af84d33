# The removal of a stopped sole holder recorded no loss

- **Found by:** a model reviewer of the simulator's checks, on real processes.
- **Symptom:** after `standby remove --allow-history-loss` of a stopped member with the only long window, its log was `released`, and `history.losses` stayed empty.
- **Cause:** a silent member's log has no known end, and a range without an end is not recorded. The reports of the other holders give that end, but the evidence dropped them, since the refusal did not depend on them.
- **Fix:** the evidence also keeps the reports on which the recorded loss depends. `Apply` is unchanged, so a stored change has the same result.
- **Cost:** about one more report in that change. If no other holder answers, nothing says where the loss ends, and it is not recorded.
- **Test:** `sim.TestRemovalOfAStoppedSoleHolderRecordsItsLoss`.
