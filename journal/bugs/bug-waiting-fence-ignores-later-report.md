# A fence that waited did not check the old primary again

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A fence passed its check and waited for a log that refused writes. An operator emptied `synchronous_standby_names`, and the receiver reported that. The fence exited with 0, and 100 returned commits were lost.

**Cause.** The old primary was checked only before the append and the replay, which can take a minute.

**Fix.** If those take over 1 s, the fence checks it again, and then confirms the log's end once more. `unverified` counts in that check only if the append took over 3 s, since a failover often stops or restarts the old primary at that point.

**Failed attempts.** None. No check can cover a setting that changes after it.

**Cost.** Such a fence takes 2 s longer if the old primary is silent, and about 3 s more if no receiver reports.
If the second check finds a reload, it stores `unverified` even where it passes, so [a repeated fence refuses](bug-repeated-fence-refused-after-reload.md) also after the old primary has stopped.

**Test.** `TestPostgresFenceSeesASettingThatChangesWhileItWaits`
