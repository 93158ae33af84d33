package sim

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// When the bit flips, the saved log has no batch of that segment, so recordFlip cannot determine its range.
func TestBitFlipInAnUnsavedSegmentExplainsOnlyTheLossOfThatSegment(t *testing.T) {
	runScenario(t, func(p *parameters) {
		disableReads(p) // A read would start a repair.
		keepHistory(p)
		p.minRecordBytes, p.maxRecordBytes, p.policy.SegmentBytes = 900, 1000, 1024
	}, func(c *scenario) {
		c.writeHistory(16 << 10)
		c.sync1.pauseProcess()
		var path string
		c.waitFor("n1 has finished a segment that has no saved batch", func() bool {
			paths := c.getDisk(c.n1).listSegmentFiles()
			path = paths[len(paths)-2]
			return c.findSegmentRange(path) == nil && !c.n1.getNode().isInsideFlush
		})
		c.n1.flipBit(path, 8*500)
		c.sync1.resumeProcess()
		var segment ids.RangeSet
		c.waitFor("the segment and its successor are saved", func() bool {
			segment = c.findSegmentRange(path)
			return segment != nil && segment.GetEnd() != ids.UnboundedPoint
		})
		saved := ids.NewRangeSet(ids.Range{End: c.getNewestTimeline().getTip().getEnd()})
		explained := saved.Subtract(c.selectUnexplained(saved))
		c.require(slices.Equal(explained, segment), "the flip explains the loss of %+v, expected %+v", explained, segment)
	})
}
