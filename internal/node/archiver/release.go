package archiver

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxHeldRanges of a release are for log that the nodes hold, so that many lost objects cannot keep it from freeing a disk.
	maxHeldRanges = 8
	// partialSettleInterval bounds the epochs that a released range costs while its log is being uploaded.
	partialSettleInterval = time.Minute
)

// DescribeRelease returns the release of the log before end. It names only what the archive is known to lack now, so
// that a later loss is reported. omittedCount is the number of lost ranges for which it has no room.
func (c *Coordinator) DescribeRelease(cluster *Cluster, end ids.Point) (release topology.ArchiveRelease, omittedCount int) {
	release.Offset = end.Offset
	archive, later := cluster.Plan.Find(topology.ArchiveHolder), ids.NewSuffix(end)
	if archive == nil {
		return release, 0
	}
	unarchived := selectOverlapping(selectKnownLog(cluster.Plan).Subtract(archive.Has), archive.Held)
	if last := archive.Has.GetEnd(); c.isExtentCurrent {
		unarchived = unarchived.Union(ids.NewSuffix(c.extent.End))
	} else if archive.Contact != retention.Unknown && last.Position == archive.End {
		unarchived = unarchived.Union(ids.NewSuffix(last))
	}
	release.Ranges = coalesceRanges(unarchived.Subtract(later), maxHeldRanges)
	if c.extent != nil {
		lost := c.extent.Missing.Union(c.extent.Damaged).Subtract(later).Subtract(release.Ranges)
		freeCount := topology.MaxReleasedRanges - len(cluster.Configuration.Archive.Released) - maxHeldRanges
		count := max(0, min(len(lost), min(topology.MaxArchiveRanges, freeCount)-len(release.Ranges)))
		release.Ranges, omittedCount = release.Ranges.Union(lost[:count]), len(lost)-count
	}
	return release, omittedCount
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
