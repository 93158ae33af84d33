# A destroyed page of the shared journal was reported for the wrong logs

**Found by.** A unit test; it was a known issue.

**Symptom.** A log whose last flush was in an unreadable page was shortened with no `torn_tail`. Only the logs of the page before had one.

**Cause.** A page was attributed by its headers, or by its predecessor.

**Fix.** A page that cannot be read, or whose first header is neither whole nor blank, is a torn tail of every log. A torn write leaves each sector old or new, so a power cut alone makes no such page, and no file for each of thousands of logs. A standby dismisses its report when it attaches.

**Rejected.** One report for the node, for every invalid page. It would cover what remains, but needs a stored list of the logs' ends and dismissals, or it returns at each start and names no offset.

**What remains.** A header that is wrong but well-formed, such as a flipped bit in a log ID, or a zeroed first sector, looks like a torn write. `TestLastPageWithAWrongLogIDIsATornTailOfItsLog` is marked.

**Cost.** After such damage each log has a file of up to one page for each destroyed page, at each start until the ring has overwritten it.

**Test.** `TestUnreadableLastPageIsATornTailOfItsLog` and `TestOverwrittenLastPageIsATornTailOfItsLog`.
