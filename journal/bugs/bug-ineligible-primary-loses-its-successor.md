# An ineligible primary stayed after `sync_standbys` became 0

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** `standby set PRIMARY sync_eligible false` and then `policy set sync_standbys 0` both succeeded, and the primary never handed over.
- **Cause:** only the opposite order was refused.
- **Fix:** the policy change is refused while an ineligible primary's commit set names another process. After an override it names none, so the only survivor can still set 0.
- **Cost:** if those standbys are down, the operator must set `sync_eligible` to `true` first, as the refusal says.
- **Test:** `topology.TestIneligiblePrimaryKeepsASynchronousStandbyUntilItHandsOver`.
