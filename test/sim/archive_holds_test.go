package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func useArchiveForever(p *parameters) {
	useArchiveWithRoom(p)
	p.policy.Archive.Age = 0
}

func (c *scenario) setOwnWindow(h *host, window string) {
	c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: h.Name, Key: "history", Value: window, AllowHistoryLoss: window == "default"})
}

// findObject returns the archived segment that has position.
func (c *scenario) findObject(position ids.Position) (found archive.Segment) {
	for _, segment := range c.store.segments {
		if segment.GetRange().Contains(position) {
			found = segment
		}
	}
	c.require(found.Key != "", "no object has position %d", position)
	return found
}

// flipObjectBit damages the object at key. A second call restores it.
func (c *scenario) flipObjectBit(key string) {
	ctx, content := context.Background(), make([]byte, 4<<20)
	byteCount, readError := c.store.Read(ctx, key, 0, content)
	content[0] ^= 1
	upload := c.store.Create(ctx, key)
	_, writeError := upload.Write(content[:byteCount])
	err := errors.Join(readError, writeError, c.store.Delete(ctx, key), upload.Commit())
	c.require(err == nil, "cannot replace %s: %v", key, err)
}

// requireFailedRead makes h read the object of segment.
func (c *scenario) requireFailedRead(h *host, segment archive.Segment) {
	c.store.user = h
	reader := h.getNode().core.GetArchiveView().Log.NewReader(context.Background(), segment.Start.Offset, segment.End.Offset, nil)
	_, err := reader.Next()
	reader.Close()
	c.store.user = nil
	c.require(err != nil, "%s has read %s", h, segment.Key)
}

// A full store takes no marker, so only the report of the reading node can tell the primary.
func TestLastCopyIsHeldOnceAReadOfItsObjectHasFailed(t *testing.T) {
	for name, faultDuration := range map[string]time.Duration{"healthy store": 0, "full store": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useArchiveForever(p); p.policy.Archive.Interval = 3 * time.Second }, func(c *scenario) {
				c.setOwnWindow(c.n6, "until_trim")
				position := ids.Position(c.writeHistory(32<<10)) + 1
				c.writeHistory(256 << 10)
				c.runFor(time.Second)
				segment := c.findObject(position)
				c.flipObjectBit(segment.Key)
				c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+faultDuration
				c.requireFailedRead(c.sync1, segment)
				c.runFor(300 * time.Millisecond)
				c.setOwnWindow(c.n6, "default")
				c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
				copyCount := 0
				for _, stored := range c.store.segments {
					if stored.End == segment.End {
						copyCount++
					}
				}
				c.require(copyCount == 2, "the segment has %d objects, expected the damaged one and its replacement", copyCount)
			})
		})
	}
}
