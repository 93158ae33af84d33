# A deferred expiry stopped the release of an idle log

**Found by.** `TestAbsentStandbyReturnsWithoutAResync` in CI. With six clusters on four cores, each of six loops of that test failed within two minutes.

**Symptom.** The archive had the whole log and nothing was held, but the nodes kept one segment too many for as long as the log stayed idle.

**Cause.** The nodes [release nothing while the uploader's listing is late](bug-idle-log-released-on-a-stale-listing.md). The uploader reported a late listing whenever any periodic work waited for its turn,
also an expiry. With `archive_age` of 1 ms, an expiry was due again when the ordered listing ended. So the flag was cleared and set again within one event, and the primary never saw it clear.
A listing that takes longer than its interval had the same effect with any `archive_age`. The test usually passed because the release preceded the end of the schedule's burst of 20 turns.

**Fix.** Only a deferred listing counts as late, and no listing is deferred while the primary's order asks for one. The report therefore stays clear until the primary has seen it. Expiry still waits for its turn.
A release needs a listing as recent as before.

**Wrong guesses.** The change of uploader, the switchover and quiescence had no part. A simulated store with delays of up to 1 s did not show the second cause, since most of its delays are short.

**Tests.** `sim.TestDeferredExpiryDoesNotStopTheReleaseOfAnIdleLog` and `archiver.TestAuditIsNotLateAgainWhileAReleaseAwaitsIt` fail without the fix.
