# A partitioned witness revoked a certificate in use

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** with one witness partitioned from the primary, `cert revoke --serial` revoked the primary's certificate.
- **Cause:** [an earlier fix](bug-revocation-without-effect.md) moved the check from the command to the one witness that takes the request.
- **Fix:** that witness has every other witness check too, and the command checks for itself again.
- **Cost:** with an unresponsive process, each of the two checks takes about 2 s.
- **Test:** `authority.TestPartitionedWitnessDoesNotRevokeACertificateInUse`.
