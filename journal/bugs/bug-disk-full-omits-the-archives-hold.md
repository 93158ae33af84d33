# `disk_full` named a command that frees nothing

- **Found by:** a model tester of the archive.
- **Symptom:** the archive's hold filled the primary's disk, because the only intact copy of a segment was on a stopped standby. The finding advised a shorter `history_bytes`, after which writes were still refused.
- **Cause:** the advice considered the standbys' holds and the window, but not the archive's hold.
- **Fix:** if that hold is most of the full node's log and starts before its windows, the finding says so. It names the remedies that lose nothing, and then `archive release`.
- **Failed attempt:** without a minimum of one segment, it blamed a healthy archive for the unfinished segment, as another tester found.
- **Rejected:** the same advice for a hold inside a window. A release would then make a gap and free nothing.
- **Cost:** none.
- **Test:** `admin.TestDiskFullNamesTheArchiveOnlyIfItsHoldKeepsTheLog`.
