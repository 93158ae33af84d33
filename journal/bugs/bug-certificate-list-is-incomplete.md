# `cert list` omitted certificates, and did not mark revoked ones

**Found by:** a model tester of the operator's tools.

**Symptom:** A certificate that was issued with `--output` elsewhere was not listed, so nothing showed its expiry, and `cert renew NAME` failed. A revoked one looked valid.

**Cause:** The list read only the cluster directory, and never asked the cluster.

**Fix:** The authority's directory keeps a copy of each such certificate, with its path. The list has a column `REVOKED`, which is unknown without a witness majority.

**Cost:** `cert list` waits up to a second for a cluster that does not answer. Bundles that an earlier release wrote elsewhere are listed only from their next renewal, since nothing recorded them.

**Test:** `TestCertificateWrittenElsewhereIsListedAndRenewed`.
