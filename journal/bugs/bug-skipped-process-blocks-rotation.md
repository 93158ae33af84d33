# A skipped process blocked the rotation of the authority

- **Found by:** an independent model tester, with each bundle copied to a directory of its own.
- **Symptom:** after `authority rotate sign --skip n4`, n4 ran with its old files. `authority rotate`, `cert issue` and `standby add` were then refused, and told the operator to delete the authority's key.
- **Cause:** with several roots, one failed handshake counted as proof of a move to an external authority.
- **Fix:** that holds only outside a rotation. A majority of failed handshakes still refuses.
- **Test:** `deployment.TestRotationFinishesWithoutASkippedProcessThatRuns`.
