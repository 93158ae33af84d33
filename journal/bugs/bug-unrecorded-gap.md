# A gap that the store has not recorded is not told from a loss

Replaced by [archive-facts](../archive-facts.md), which also fixes what this entry leaves open.

- **Found by:** three model testers of [the fix for a store that refuses writes](bug-failing-writes-hide-deleted-object.md).
- **Symptom:** while writes fail, released log and log before a new archive's start are reported as missing objects. Once writes succeed, an object that was deleted after the release is recorded as a gap too,
  and a member that was shortening its window released its last copy.
- **Cause:** a release is an offset in the configuration. The uploader gives up every hole before it when it can first write, and nothing says which of them existed at the release.
- **Fixed:** a restored cluster knows its ancestor's gaps even if it cannot copy their records.
- **Failed attempt:** reporting those holes as gaps at once. That ended the false alarm, but `verify` then called an archive intact whose last object was deleted after the release, and the last copy was released sooner. It was undone.
  A fix needs the archive's end at the release in the configuration, which changes its format.
- **Test:** `archive.TestGapIsNotMissingWhileTheStoreRefusesItsRecord` and `archive.TestObjectThatIsDeletedAfterAReleaseIsNoGap`, expected to fail.
