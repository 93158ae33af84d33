# The fence took a server that was restarted twice for unchanged

**Found by.** An independent model tester of the fence.

**Symptom.** During an outage of the log, the server was restarted without its options, committed, and was restarted with them. `check` then passed, and the fence exited with 0 although the server answered and the log lacked those commits. 14876c23 refused this.

**Cause.** A server counted as unchanged if it was pinned at two checks, and a promoted one if it was pinned at its first. A pin lasts only as long as its postmaster.

**Fix.** The start time must be equal too. After a promotion, the postmaster's own recovery must have ended where the timeline begins. Otherwise the server is `unverified` until the log has its WAL.

**Test.** `TestPostgresRestartOfAPinnedServerCountsUntilTheLogHasTheEarlierWAL`
