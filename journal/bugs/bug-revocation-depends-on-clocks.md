# A revocation by name missed a certificate from a clock that was ahead

The comparison by time under "Still open" [was removed](../learned-revocations.md).

- **Found by:** reading, after a model tester's report of [revocations without effect](bug-revocation-without-effect.md).
- **Symptom:** a certificate from a copy of the authority kept working after `cert revoke NAME` if its time of issue was still in the future.
  A revocation was also reported as already done if the previous one of that name came from a clock that was ahead.
- **Cause:** times from two clocks decided whether a certificate preceded a revocation.
- **Fix:** a certificate states the latest revocation of its name that the issuer knew of, in the URI parameter `supersedes`. Any later revocation covers it,
  and each revocation of a name is later than the previous one, whatever the clocks say. The issuer takes the latest one from the cluster, its context and,
  if no witness majority answers, the name's earlier certificates. A model tester saw that using those always would pass on an earlier release's time of issue. It asks the cluster with a temporary certificate, because the caller's own may be the revoked one.
- **Rejected:** a margin of time, which a larger skew defeats. Falling back to the time of issue when the cluster does not answer, which would keep the bug for those certificates.
- **Cost:** `cert issue` and `cert renew` wait up to a second for a process that does not answer. The first certificate after a revocation is refused if its issuer
  neither reaches the cluster nor has the revocation in its context; the command warns, and a repetition corrects it. No format changes, and earlier releases ignore the parameter.
- **Still open:** their certificates and an external authority's lack it, and are compared by time, as is a renewal of one while no majority answers. One from a clock that was ahead has the same
  fields as one issued after the revocation, which must work. `pki.TestRevocationByNameCoversAnEarlierReleasesCertificateFromAClockThatWasAhead` is expected to fail.
- **Test:** `authority.TestRevocationByNameCoversACertificateThatIsNotListed`, `authority.TestRevokedAdminRenewsItsCertificateWithAndWithoutTheCluster`, `authority.TestRenewalInheritsNoBoundThatTheClusterDoesNotConfirm`.
