# What the history checks still exempt

A disk fault now excuses only the node that had it, and only until that node has caught up. Before, one fault anywhere ended six checks for the rest of the run: of discards, quarantines,
truncations, backfilled bytes, detached ranges and reads refused as damaged. Log is exempt from the checks of answers only once it has lost its last copy. Four limits remain, and no system can remove them.

**Log on an old disk image.** Take two runs in which a member releases some log, reports that, and falls silent. In one, its disk is then replaced with an image from before the release.
Every other process gets the same messages in both, and so gives the same answer. In the run without the image, the log is gone and `released` is true. To say `unavailable` instead, every node would have to do so
for all log that was ever released, whenever one member is silent. So `released` is allowed for the log on that image, until its node has been reachable for 2 s.
A release that [was not durable](bugs/bug-restart-brings-back-released-log.md) is not exempt.

**A member that a node has not heard of.** A node answers by the epoch that it knows, and a node that is cut off cannot learn of a later one. The log of a re-added member counts from the epoch that added it.

**A dropped hold.** A member that is away while writes go on needs log without bound. Without an archive, a cluster with finite disks must either refuse writes, which is the retention leak, or give that log up.
It does so only at `max_hold_bytes`, which is off by default, or before a disk fills. What only that member's own window covered is then recorded as lost, and the checks require that record.
With an archive, the hold moves there and nothing is lost.

**A skip for the sake of writes.** If the commit set needs a standby, and only unreachable members have the log that it lacks, it cannot both get that log in order and let writes resume.
It [waits for 10 s](bugs/bug-held-log-is-skipped.md) of refused writes, and then skips. It keeps its own log, and copies what its windows cover once a holder returns.
