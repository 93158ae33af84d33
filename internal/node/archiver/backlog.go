package archiver

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Log is the part of the primary's wal.Log that a Coordinator reads.
type Log interface {
	GetState() wal.State
	FindSegmentStart(position ids.Position) ids.Point
	FindReleaseLimit(offset ids.Offset) ids.Position
	FindSegmentAfter(position ids.Position) (start ids.Point, isFound bool)
}

// segmentAge bounds the age of the oldest record of the log's last segment, by sampling the log's end.
type segmentAge struct {
	// The segment that starts at checkpoint had no record at emptyAt. That is zero if it had some at the first sample.
	checkpoint          ids.Point
	emptyAt, observedAt time.Time
}

func (a *segmentAge) observe(now time.Time, checkpoint ids.Point, end ids.Offset) {
	if checkpoint.Offset == end {
		a.emptyAt = now
	} else if checkpoint != a.checkpoint {
		a.emptyAt = a.observedAt
	}
	a.checkpoint, a.observedAt = checkpoint, now
}

// ObserveLastSegment takes that segment's start and end once in each period. It reports whether the
// segment must be finished now, so that no record waits for longer than archive_interval.
func (c *Coordinator) ObserveLastSegment(now time.Time, policy *topology.ArchivePolicy, checkpoint ids.Point, end ids.Offset, period time.Duration) (isDue bool) {
	if previous := c.lastSegment; previous.checkpoint != checkpoint && !previous.emptyAt.IsZero() {
		c.finishedSegments = append(c.finishedSegments, previous)
	}
	for c.extent != nil && len(c.finishedSegments) > 0 && c.finishedSegments[0].checkpoint.Position < c.extent.End.Position {
		c.finishedSegments = c.finishedSegments[1:]
	}
	c.lastSegment.observe(now, checkpoint, end)
	return now.Sub(c.lastSegment.emptyAt) >= max(1, policy.GetInterval()-2*period)
}

// MeasureLag returns the age of the saved log from hold on. measureAge is that of history.Keeper.
func (c *Coordinator) MeasureLag(now time.Time, cluster *Cluster, hold ids.Position, measureAge func(time.Time, ids.Position) time.Duration) time.Duration {
	start := cluster.Log.FindSegmentStart(hold)
	if start.Offset >= cluster.Saved.Offset {
		return 0
	}
	if len(c.finishedSegments) > 0 && c.finishedSegments[0].checkpoint == start {
		return now.Sub(c.finishedSegments[0].emptyAt)
	}
	if next, isFinished := cluster.Log.FindSegmentAfter(start.Position); isFinished || c.lastSegment.emptyAt.IsZero() {
		return measureAge(now, max(next.Position, 1)-1)
	}
	return now.Sub(c.lastSegment.emptyAt)
}
