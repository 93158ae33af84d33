# A retry of a saved append waited behind an overloaded log

- **Found by:** the scenarios of overload, in a seed now and then. It was [traced before](../review-of-changed-tests.md#the-wait-of-48-s), and had made CI depend on the seeds.
- **Symptom:** a light writer whose connections were reset after 0.4 s of silence waited 5.1 s for an append that had long been saved.
- **Cause:** a retry waited until the log's whole end was saved. Under overload that can take longer than each connection lasts.
- **Fix:** in an overloaded log, a retry whose records are saved is answered at once, after its producer's earlier retries. The client needs its successes in order.
- **Rejected:** sorting each retry into the waiters, in every log. That is quadratic for the retries of a failover.
- **Cost:** one scan of the waiters for each such retry.
- **Test:** `sim.TestSavedRetryUnderOverloadWaitsForNoLaterAppend`. Without the fix, 3 of 4 seeds waited over 2 s. With it, none of 30 did.
