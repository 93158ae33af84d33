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

// spanSlackBytes is the unneeded WAL that a read may include on each side, to save further probes.
const spanSlackBytes = 256 << 10

// probe is what a search learned from one record.
type probe struct {
	offset, sectionOffset client.Offset
	segment               Position
	endLSN                LSN
	// gap, if set, is why offset cannot be read. Only segment is then set, to that of the next chunk.
	gap error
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
	// gap is set if high is in a gap, instead of at the start of a section.
	gap error
}

func (s *search) applyProbe(known probe) {
	switch order := known.segment.compare(s.target); {
	case known.gap != nil:
		if order > 0 && known.offset < s.high {
			s.high, s.highLSN, s.gap = known.offset, known.segment.LSN, known.gap
		}
	case order < 0 && known.offset >= s.low:
		s.low, s.lowLSN = known.offset+1, known.endLSN
	case order == 0 || order > 0 && known.sectionOffset < s.high:
		s.high, s.highLSN, s.isFound, s.gap = known.sectionOffset, known.segment.LSN, order == 0, nil
	}
}

// startsAtOrBefore reports whether the archive includes the start of a segment's section.
func (a *archive) startsAtOrBefore(segment Position) bool {
	order := segment.compare(a.first.getSegment())
	return order > 0 || order == 0 && a.first.kind == kindSection
}

// isInFirstSection reports whether the archive's first section, whose start may be released, includes position.
func (a *archive) isInFirstSection(position Position) bool {
	return position.Timeline == a.first.Timeline && a.first.LSN <= position.LSN && position.LSN < a.first.getSegment().LSN+a.segmentBytes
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
	if (errors.Is(err, client.ErrReleased) || findGapEnd(err) != 0) && a.source.Site != "" {
		extended.source.Site = ""
		node, err = extended.findHolder(ctx, a.firstOffset-1)
	}
	holder := extended
	if err == nil {
		holder.source.Node, holder.source.Site = node, ""
	} else if findGapEnd(err) == 0 {
		return err
	}
	options := holder.getReadOptions(nil, 1)
	options.IncludeArchive = true
	reader := holder.log.NewReader(options)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if err := extended.findFirstChunk(ctx, record, err); err != nil {
		return err
	}
	if extended.firstOffset >= a.firstOffset {
		return client.ErrReleased // None of that node's earlier records is WAL.
	}
	*a = extended
	return nil
}

// findHolder returns the name of a node of the source that serves the record at offset.
func (a *archive) findHolder(ctx context.Context, offset client.Offset) (string, error) {
	reader := a.newReader(&offset, 1)
	defer reader.Close()
	_, err := reader.Next(ctx)
	return reader.GetNode(), err
}

// findSection returns the offset of the section that holds position. If the log
// has none, it returns false and the offset at which that section would be. It
// fails if the section's start is released, or may be in a gap, whose offset it then still returns.
func (a *archive) findSection(ctx context.Context, position Position) (client.Offset, bool, error) {
	target := Position{Timeline: position.Timeline, LSN: a.getSegmentStart(position.LSN)}
	for !a.startsAtOrBefore(target) {
		if err := a.extendStart(ctx); errors.Is(err, client.ErrReleased) {
			return 0, false, fmt.Errorf("WAL at %s %w: the oldest on a reachable node is at %s", position, errReleasedWAL, a.first.Position)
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
			return s.high, s.isFound, explainGap(position, s.gap)
		}
		if err := a.probeTowards(ctx, &s, target.LSN+a.segmentBytes/2, probeCount); err != nil {
			return 0, false, err
		}
	}
}

// probeTowards reads one record of the search's range. It interpolates, which usually
// comes close to lsn at once. Every third probe bisects, which bounds their number.
func (a *archive) probeTowards(ctx context.Context, s *search, lsn LSN, probeCount int) error {
	fraction := 0.5
	if probeCount%3 < 2 && s.lowLSN < lsn && lsn < s.highLSN {
		fraction = float64(lsn-s.lowLSN) / float64(s.highLSN-s.lowLSN)
	}
	offset := min(s.low+client.Offset(fraction*float64(s.high-s.low)), s.high-1)
	probed, err := a.readChunk(ctx, offset)
	if findGapEnd(err) != 0 {
		return a.probeGap(ctx, offset, err)
	} else if err == nil {
		a.probes.addProbe(newProbe(offset, &probed))
	}
	return err
}

// findSpan returns a range of records that includes all that the log has of part, which lies within
// one segment. A read that ends by itself wastes no bandwidth, and its connection is reused.
func (a *archive) findSpan(ctx context.Context, part span) (from, to client.Offset, err error) {
	segment := Position{Timeline: part.timeline, LSN: a.getSegmentStart(part.begin)}
	if from = a.firstOffset; !a.isInFirstSection(Position{Timeline: part.timeline, LSN: part.begin}) {
		var isFound bool
		if from, isFound, err = a.findSection(ctx, segment); !isFound {
			return from, from, err
		}
	}
	if to, _, err = a.findSection(ctx, a.skipSegments(segment, 1)); findGapEnd(err) != 0 {
		to++ // A read that gets this far learns the cause.
	} else if err != nil {
		return 0, 0, err
	}
	section := search{target: segment, low: from, high: to - 1, lowLSN: max(segment.LSN, part.branch), highLSN: segment.LSN + a.segmentBytes}
	if segment == a.last.getSegment() {
		section.highLSN = a.last.getEnd().LSN
	}
	first, err := a.narrowSearch(ctx, section, part.begin, part.begin-spanSlackBytes/2, func(s *search) bool { return part.begin <= s.lowLSN+spanSlackBytes })
	if err != nil {
		return 0, 0, err
	}
	last, err := a.narrowSearch(ctx, section, part.end-1, part.end+spanSlackBytes/2, func(s *search) bool { return s.highLSN <= part.end+spanSlackBytes })
	return first.low, last.high + 1, err
}

// narrowSearch shrinks a range of one section, from low to high inclusive, around the
// chunk that holds lsn. Its probes go towards aim, until isNarrow is true.
func (a *archive) narrowSearch(ctx context.Context, s search, lsn, aim LSN, isNarrow func(*search) bool) (search, error) {
	for probeCount := 0; ; probeCount++ {
		for _, known := range a.probes.listProbes() {
			switch {
			case known.offset < s.low || known.offset >= s.high:
			case known.gap != nil:
				return s, nil //nolint:nilerr // The read will tell whether it needs those records.
			case known.endLSN <= lsn:
				s.low, s.lowLSN = known.offset+1, known.endLSN
			default:
				s.high, s.highLSN = known.offset, known.endLSN
			}
		}
		if s.low >= s.high || isNarrow(&s) {
			return s, nil
		}
		if err := a.probeTowards(ctx, &s, aim, probeCount); err != nil {
			return s, err
		}
	}
}
