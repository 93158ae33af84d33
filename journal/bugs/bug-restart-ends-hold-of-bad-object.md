# A restart or a lost link ended the hold of a bad archived object

Replaced by [archive-facts](../archive-facts.md), which also fixes what this entry leaves open.

- **Found by:** a model reading the code, and then two simulator scenarios.
- **Symptom:** the nodes released the last intact copy of a segment whose object was known to be damaged, or whose read had stalled.
- **Cause:** that knowledge was only in memory. A restart of every node lost a stall, a failure whose marker a full store had refused, and the hold of a bad object before `Archive.StartOffset`.
  A stall also ended with its reporter's link or 5 s after a failover, and never counted for a standby that was copying its hold from the archive.
- **Fix:** the ledger lists such log, as far as a member has it, in the `damaged` field of the archive's account. A report whose node or term is gone becomes an order to check those objects, and the nodes keep their log until that check.
- **Failed attempts:** an override dropped the whole ledger, which a model tester showed with `failover --trust-disks`. That entry now outlasts it. Only the wait set was sent the ledger, so an override to any other standby still dropped the hold. Every standby now gets it whenever that entry changes.
  Checking those objects like other suspects, 8 before each upload, stopped the uploads to a slow store for a minute. The uploader now checks one after the uploads of each pass, and an error of that check ends no pass.
  Until then the objects that awaited a check also left the archive's ranges, which dropped an absent standby's hold. And a hold that was inherited after `archive release` lasted for the whole outage.
  Taking that log for no copy was rejected: a hung store stalls every read, and the log would count against an absent standby's `max_hold_bytes`.
- **Cost:** after a failover or a lost link, the uploader rereads the objects with a stalled read. In an outage the hold lasts until the store returns, `archive release` is run, or a disk is about to fill.
  No format changes: an earlier release ignores that field of this account. The nodes store the ledger about 1 s after a report, and a node without a link can report only through a marker.
- **Still open:** a new uploader starts a merged range again, so frequent errors prolong the hold: 36 s with 20% of requests failing, and over 213 s with 35%. Passing the progress on needs a new field in the extent, which was not tried.
- **Also open:** in two cases the next primary has no ledger with the report, and the nodes release the last intact copy. Each marked test uses a damaged object in a full store, which accepts no marker.
  - Every node crashes before one has stored the ledger: `sim.TestHoldOfABadObjectSurvivesACrashOfEveryNodeJustAfterItsReport`. With a crash 2 s later, the object is replaced first.
  - `failover --allow-data-loss` appoints a standby that has had no link since before the report: `sim.TestHoldOfABadObjectSurvivesAnOverrideToAStandbyThatMissedItsReport`.
  - A crash can always precede the first durable record of a fault, so only a reread can close the first case. A prototype made a restarted primary take all archived log for suspect, and passed that marked test.
    It was not kept: each such restart would download at least every member's window, one object in each pass, and no node would release log meanwhile unless its disk were about to fill.
  - In the second case the returning members still have the entry, but no message carries it to the primary before their first report allows a release.
- **Test:** `sim.TestLastCopyOfABadObjectIsHeldAcrossARestartOfEveryNode`, `sim.TestHoldOfABadObjectSurvivesAnOverrideToAnAsyncStandby`, `archiver.TestLogIsHeldUntilItsCheckIfItsReporterIsGone`, `archiver.TestStallOfAnAttachedMemberEndsWithItsRead`, `archive.TestEachObjectOfAMergedSuspectIsChecked`, `archive.TestChecksOfStalledObjectsDelayNoUpload`, and the marked `archive.TestCheckOfAMergedSuspectOutlastsItsUploader`.
