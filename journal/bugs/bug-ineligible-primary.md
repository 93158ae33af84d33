# A node with `sync_eligible = false` was the primary

- **Found by:** model testers of membership changes and of the operator's tools.
- **Symptom:** such a node became the first primary if the topology listed it first, stayed the primary after `standby set`, and was appointed again after a restart.
- **Cause:** only the choice of synchronous standbys read the key.
- **Fix:** the first eligible node is the first primary. An ineligible primary hands over, as a retiring one does, and `--wait` waits for that. With `sync_standbys = 0` the change is refused.
  A failover prefers an eligible node among those with every saved record.
- **Test:** `sim.TestIneligiblePrimaryLeavesTheCommitSet`, `witness.TestAppointmentPrefersAnEligibleNode`, `witness.TestFirstPrimaryIsEligible`.
