# Regular trims blocked other changes

- **Found by:** a model tester of membership changes.
- **Symptom:** with a trim every 500 ms and one silent process, `witness remove` and the override failed with "no majority of the witnesses is available".
- **Cause:** a change is planned, guarded and committed within one epoch. With a silent process that takes over a second, and each trim ended the epoch.
- **Fix:** the leader defers trims while another request's round runs, and from its plan to its commit. Other changes ask for that on their second attempt.
  An override that the operator confirmed at a prompt is repeated if only trims have followed its plan.
- **Cost:** a trim can wait 3 s. The new message is ignored by a leader of an earlier release.
- **Test:** `fault.TestTrimsDoNotStarveChangesThatWaitForASilentProcess`.
