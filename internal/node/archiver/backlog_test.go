package archiver

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// finishedSegmentLog has one finished segment, from offset 5 to 9.
type finishedSegmentLog struct{ Log }

func (finishedSegmentLog) FindSegmentStart(ids.Position) ids.Point { return newPoint(5) }

func (finishedSegmentLog) FindSegmentAfter(ids.Position) (ids.Point, bool) { return newPoint(9), true }

func TestLagIsTheAgeOfTheFirstRecordOfAFinishedSegment(t *testing.T) {
	c := new(Coordinator)
	for second, sample := range []struct{ checkpoint, end int }{{5, 5}, {5, 6}, {5, 8}, {9, 9}} {
		c.ObserveLastSegment(time.Unix(int64(second), 0), new(topology.ArchivePolicy), newPoint(sample.checkpoint), ids.Offset(sample.end), time.Second)
	}
	measureLastRecordAge := func(time.Time, ids.Position) time.Duration { return time.Second }
	lag := c.MeasureLag(time.Unix(4, 0), &Cluster{Log: finishedSegmentLog{}, Saved: newPoint(9)}, newPoint(5).Position, measureLastRecordAge)
	require.Equal(t, "lag", lag, 4*time.Second)
}
