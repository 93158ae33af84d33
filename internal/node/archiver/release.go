package archiver

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// reservedRangeCount is kept for log that the nodes hold, so that many lost objects cannot keep a release from freeing a disk.
	reservedRangeCount = 8
	// partialSettleInterval bounds the epochs that a released range costs while its log is being uploaded.
	partialSettleInterval = time.Minute
)

// DescribeRelease returns the change of `archive release`. It names only what the archive is known or suspected
// to lack now, so that a later loss is reported. omittedCount is the number of ranges for which it has no room.
func (c *Coordinator) DescribeRelease(cluster *Cluster, end ids.Point) (release topology.ArchiveRelease, omittedCount int) {
	release, omitted := c.describeHeldRelease(cluster, end, c.recheck.Get().Ranges.Subtract(c.merged))
	if c.extent == nil {
		return release, len(omitted)
	}
	lost := c.extent.Missing.Union(c.extent.Damaged).Subtract(ids.NewSuffix(end)).Subtract(release.Ranges)
	if len(omitted) > 0 {
		return release, len(omitted.Union(lost))
	}
	count := max(0, min(len(lost), countFreeRanges(cluster, reservedRangeCount)-len(release.Ranges)))
	release.Ranges = release.Ranges.Union(lost[:count])
	return release, len(lost) - count
}

// DescribeGap returns the release of archive_on_full = "gap". It accepts no loss that holds no log, since that frees no space.
func (c *Coordinator) DescribeGap(cluster *Cluster, end ids.Point) topology.ArchiveRelease {
	release, _ := c.describeHeldRelease(cluster, end, nil)
	return release
}

// describeHeldRelease names suspected, and the log before end that the nodes hold because the archive lacks it.
// If those ranges do not fit, the release ends with the last one that does, and the omitted ones stay held for the next release.
func (c *Coordinator) describeHeldRelease(
	cluster *Cluster, end ids.Point, suspected ids.RangeSet,
) (release topology.ArchiveRelease, omitted ids.RangeSet) {
	held := c.listUnarchivedLog(cluster).Union(suspected).Subtract(ids.NewSuffix(end))
	maxCount := max(countFreeRanges(cluster, reservedRangeCount), min(countFreeRanges(cluster, 0), reservedRangeCount), 1)
	if len(held) > maxCount {
		held = held.Subtract(cluster.Configuration.Archive.Released)
	}
	if len(held) > maxCount {
		return topology.ArchiveRelease{Offset: held[maxCount-1].End.Offset, Ranges: slices.Clip(held[:maxCount])}, held[maxCount:]
	}
	return topology.ArchiveRelease{Offset: end.Offset, Ranges: held}, nil
}

// countFreeRanges returns how many ranges one release can add, and still leave room for reservedCount.
func countFreeRanges(cluster *Cluster, reservedCount int) int {
	return min(topology.MaxArchiveRanges, topology.MaxReleasedRanges-len(cluster.Configuration.Archive.Released)-reservedCount)
}

// listUnarchivedLog returns the log after the archive's end, and the older log that is held because its object is unreadable.
// It returns none if that end is unknown, since any guess may include an intact object, whose loss would then pass for a gap.
func (c *Coordinator) listUnarchivedLog(cluster *Cluster) ids.RangeSet {
	archive, agreed := cluster.Plan.Find(topology.ArchiveHolder), &cluster.Configuration.Archive
	switch {
	case cluster.isArchiveEndUnknown():
		return nil
	case agreed.ID == "" && len(agreed.Ancestors) > 0:
		return ids.NewSuffix(agreed.Ancestors[len(agreed.Ancestors)-1].End)
	case agreed.ID == "":
		return ids.NewSuffix(ids.Point{})
	}
	lacking := selectKnownLog(cluster.Plan).Subtract(archive.Has)
	if c.isExtentCurrent && c.extent.IsPartial { // Has omits the objects that are yet to be listed.
		lacking = lacking.Intersect(archive.Unreadable.Union(archive.Pending))
	}
	held := selectOverlapping(lacking, archive.Held)
	if last := archive.Has.GetEnd(); c.isExtentCurrent {
		return held.Union(ids.NewSuffix(c.extent.End))
	} else if last.Position == archive.End {
		return held.Union(ids.NewSuffix(last))
	}
	return held
}

// isArchiveEndUnknown is true while the primary has neither an uploader's report nor an account in the ledger.
func (c *Cluster) isArchiveEndUnknown() bool {
	archive := c.Plan.Find(topology.ArchiveHolder)
	return c.Configuration.Archive.ID != "" && (archive == nil || archive.Contact == retention.Unknown)
}

// selectKnownLog returns the log that the members have reported, readable or not.
func selectKnownLog(plan *retention.Plan) (known ids.RangeSet) {
	for index := range plan.Assignments {
		if member := &plan.Assignments[index]; member.Member != topology.ArchiveHolder {
			known = known.Union(member.Has).Union(member.Damaged)
		}
	}
	return known
}

// findSettlement returns the change that removes from Archive.Released what the store itself accounts for.
func (c *Coordinator) findSettlement(now time.Time, archive *topology.Archive) (topology.Change, bool) {
	extent := c.getCurrentExtent()
	if !slices.Equal(archive.Released, c.released) {
		c.released, c.releasedAt = archive.Released, now
	}
	settled := archive.Released.Intersect(extent.Settled)
	if extent.ReleaseEpoch != archive.ReleaseEpoch {
		return topology.Change{}, false
	}
	whole := slices.DeleteFunc(slices.Clone(settled), func(r ids.Range) bool { return !slices.Contains(archive.Released, r) })
	isFragmented := len(archive.Released)+len(settled) > topology.MaxArchiveRanges
	if isFragmented || now.Sub(c.releasedAt) < partialSettleInterval {
		settled = whole
	}
	change := topology.Change{Kind: topology.KindSettleArchiveRelease, Ranges: settled[:min(len(settled), topology.MaxArchiveRanges)]}
	return change, len(settled) > 0
}
