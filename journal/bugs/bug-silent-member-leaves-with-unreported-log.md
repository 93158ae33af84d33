# A silent member could be removed with log that it had just copied

**Found by** a model developer, by reading. The simulator had shown the like for releases and retirements, which the [baseline's sweeps](../history-baseline.md) fixed.

**Symptom.** The guard allowed the removal of a stopped member that may have had the last copy of covered log.

**Cause.** The evidence had only its last report, and not the log that it was copying then.

**Fix.** A silent member is assumed to have all owed log that is pending for it.

**Cost.** Such a removal needs `--allow-history-loss`, or a running holder.

**Test.** `retention.TestSilentMemberMayHaveItsPendingLog`.
