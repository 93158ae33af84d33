# A right was checked when a request arrived, not where it took effect

**Found by** two model testers (`revoked-right-still-trims`, `trim-commits-after-access-revoke`, `stale-witness-forbids-granted-fence`, `removed-witness-reads-log-end`).

**Symptom.** A trim, a writer fence and a consumer's reset took effect after `access revoke` had returned, if their bodies were late. A cut-off witness refused a granted fence for good.
A removed witness read each log's end.

**Cause.** Each handler had its own rules. Only the append checked again after its body, only a linearizable lookup confirmed a refusal, and only two of three routes tested a server's membership.

**Fix.** The router records an `access.Requirement` (certificate, log, right) in the request's context, and refuses a server that is no member, for every route.
A witness checks the requirement, revocations included, against the cluster's record on which it decides the change. A change is void in any other epoch of the cluster, so no lag or queue can outlast a revocation.
A node checks it after the body. A witness refuses a change only after a linearizable read.

The check could have been in `topology.Apply`. That needs the whole identity in the change, a gate, and `upgrade finalize`, and gives nothing more.

The same mistake on the other side: `access revoke` exited with 0 while a silent node still admitted the certificate, and `cert revoke` waited for nobody, or with `--wait` for one primary.
Both now wait for every data node that may be running. The runbooks revoke a lost site's nodes one by one, so the name of a removed node is exempt.

**Cost.** While a data node's host is silent, both commands exit with 4 after 15 s. A forbidden change costs one round of the witnesses.

**Tests.** `access.TestRightsAreCheckedWhereRequestsTakeEffect`, `witness.TestLaggingWitnessCommitsNoChangeOfAClientThatHasLostItsAccess`, and for the witness `access.TestCertificateGetsNoMoreThanItsRoleAndGrantsState`.
