package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/epochlog/epochlog/client"
)

// cachedProbeCount covers the searches of a whole read-ahead window.
const cachedProbeCount = 256

// probe is what a search learned from one record.
type probe struct {
	offset, sectionOffset client.Offset
	segment               Position
	endLSN                LSN
}

func newProbe(offset client.Offset, probed *chunk) probe {
	return probe{offset: offset, sectionOffset: probed.sectionOffset, segment: probed.getSegment(), endLSN: probed.getEnd().LSN}
}

// probeCache holds the latest probes of one archive, each of which saves later
// searches a round trip. It is safe for concurrent use.
type probeCache struct {
	mutex  sync.Mutex
	probes []probe
}

func (c *probeCache) addProbe(added probe) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.probes = append(c.probes[max(0, len(c.probes)+1-cachedProbeCount):], added)
}

// listProbes returns a slice whose elements addProbe never overwrites.
func (c *probeCache) listProbes() []probe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probes
}

// search is the range of offsets in which the section of target may start.
type search struct {
	target          Position
	low, high       client.Offset
	lowLSN, highLSN LSN
	// isFound is true if the section starts at high.
	isFound bool
}

func (s *search) applyProbe(known probe) {
	switch order := known.segment.compare(s.target); {
	case order < 0 && known.offset >= s.low:
		s.low, s.lowLSN = known.offset+1, known.endLSN
	case order >= 0 && known.sectionOffset < s.high:
		s.high, s.highLSN, s.isFound = known.sectionOffset, known.segment.LSN, order == 0
	}
}

// startsAtOrBefore reports whether the archive includes the start of a segment's section.
func (a *archive) startsAtOrBefore(segment Position) bool {
	order := segment.compare(a.first.getSegment())
	return order > 0 || order == 0 && a.first.kind == kindSection
}

// extendStart moves the archive's start to that of a node with a longer history
// window, or with access to the object store: in the source's site if it has one, and otherwise in any site. The
// error matches client.ErrReleased if no reachable node has an earlier record.
func (a *archive) extendStart(ctx context.Context) error {
	if a.firstOffset == 0 {
		return client.ErrReleased
	}
	extended := *a
	node, err := extended.findHolder(ctx, a.firstOffset-1)
	if errors.Is(err, client.ErrReleased) && a.source.Site != "" {
		extended.source.Site = ""
		node, err = extended.findHolder(ctx, a.firstOffset-1)
	}
	if err != nil {
		return err
	}
	holder := extended
	holder.source.Node, holder.source.Site = node, ""
	options := holder.getReadOptions(nil, 1)
	options.IncludeArchive = true
	reader := holder.log.NewReader(options)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if err != nil {
		return err
	}
	if err := extended.findFirstChunk(ctx, record); err != nil {
		return err
	}
	if extended.firstOffset >= a.firstOffset {
		return client.ErrReleased // None of that node's earlier records is WAL.
	}
	*a = extended
	return nil
}

// findHolder returns the name of a node of the source that has the record at offset.
func (a *archive) findHolder(ctx context.Context, offset client.Offset) (string, error) {
	reader := a.newReader(&offset, 1)
	defer reader.Close()
	_, err := reader.Next(ctx)
	return reader.GetNode(), err
}

// findSection returns the offset of the section that holds position. If the log
// has none, it returns false and the offset at which that section would be. It
// fails if the section is no longer whole.
//
// Probes interpolate, which usually hits the section at once. Every third one
// bisects, which bounds their number.
func (a *archive) findSection(ctx context.Context, position Position) (client.Offset, bool, error) {
	target := Position{Timeline: position.Timeline, LSN: a.getSegmentStart(position.LSN)}
	for !a.startsAtOrBefore(target) {
		if err := a.extendStart(ctx); errors.Is(err, client.ErrReleased) {
			return 0, false, fmt.Errorf("WAL at %s was released or never received: the oldest on a reachable node is at %s", position, a.first.Position)
		} else if err != nil {
			return 0, false, err
		}
	}
	if target == a.first.getSegment() {
		return a.firstOffset, true, nil
	}
	s := search{target: target, low: a.firstOffset, high: a.endOffset, lowLSN: a.first.LSN, highLSN: a.last.getEnd().LSN}
	s.applyProbe(newProbe(a.endOffset-1, &a.last))
	for probeCount := 0; ; probeCount++ {
		for _, known := range a.probes.listProbes() {
			s.applyProbe(known)
		}
		if s.isFound || s.low >= s.high {
			return s.high, s.isFound, nil
		}
		fraction := 0.5
		if middle := target.LSN + a.segmentBytes/2; probeCount%3 < 2 && s.lowLSN < middle && middle < s.highLSN {
			fraction = float64(middle-s.lowLSN) / float64(s.highLSN-s.lowLSN)
		}
		offset := min(s.low+client.Offset(fraction*float64(s.high-s.low)), s.high-1)
		probed, err := a.readChunk(ctx, offset)
		if err != nil {
			return 0, false, err
		}
		a.probes.addProbe(newProbe(offset, &probed))
	}
}
