package logview

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// cachedProbeCount covers the searches of a whole read-ahead window.
const cachedProbeCount = 256

// spanSlackBytes is the unneeded WAL that a read may include on each side, to save further probes.
const spanSlackBytes = 256 << 10

// probe is what a search learned from one record.
type probe struct {
	offset, sectionOffset client.Offset
	segment               walformat.Position
	endLSN                walformat.LSN
	// gap, if set, is why offset cannot be read. Only segment is then set, to that of the next chunk.
	gap error
}

func newProbe(offset client.Offset, probed *Chunk) probe {
	return probe{offset: offset, sectionOffset: probed.SectionOffset, segment: probed.getSegment(), endLSN: probed.GetEnd().LSN}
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
	target          walformat.Position
	low, high       client.Offset
	lowLSN, highLSN walformat.LSN
	// isFound is true if the section starts at high.
	isFound bool
	// gap is set if high is in a gap, instead of at the start of a section.
	gap error
}

func (s *search) applyProbe(known probe) {
	switch order := known.segment.Compare(s.target); {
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
func (a *View) startsAtOrBefore(segment walformat.Position) bool {
	order := segment.Compare(a.First.getSegment())
	return order > 0 || order == 0 && a.First.Kind == KindSection
}

// IsInFirstSection reports whether the archive's first section, whose start may be released, includes position.
func (a *View) IsInFirstSection(position walformat.Position) bool {
	return position.Timeline == a.First.Timeline && a.First.LSN <= position.LSN && position.LSN < a.First.getSegment().LSN+a.SegmentBytes
}

// extendStart moves the archive's start to that of a node with a longer history
// window, or with access to the object store: in the source's site if it has one, and otherwise in any site. The
// error matches client.ErrReleased if no reachable node has an earlier record.
func (a *View) extendStart(ctx context.Context) error {
	if a.FirstOffset == 0 {
		return client.ErrReleased
	}
	extended := *a
	node, err := extended.findHolder(ctx, a.FirstOffset-1)
	if (errors.Is(err, client.ErrReleased) || FindGapEnd(err) != 0) && a.source.Site != "" {
		extended.source.Site = ""
		node, err = extended.findHolder(ctx, a.FirstOffset-1)
	}
	holder := extended
	if err == nil {
		holder.source.Node, holder.source.Site = node, ""
	} else if FindGapEnd(err) == 0 {
		return err
	}
	options := holder.getReadOptions(nil, 1)
	options.IncludeArchive = true
	reader := holder.Log.NewReader(options)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if err := extended.findFirstChunk(ctx, record, err); err != nil {
		return err
	}
	if extended.FirstOffset >= a.FirstOffset {
		return client.ErrReleased // None of that node's earlier records is WAL.
	}
	*a = extended
	return nil
}

// includeOffset extends the view until it starts at or before offset, with the errors of extendStart.
func (a *View) includeOffset(ctx context.Context, offset client.Offset) (err error) {
	for err == nil && offset < a.FirstOffset {
		err = a.extendStart(ctx)
	}
	return err
}

// findHolder returns the name of a node of the source that serves the record at offset.
func (a *View) findHolder(ctx context.Context, offset client.Offset) (string, error) {
	reader := a.newReader(&offset, 1)
	defer reader.Close()
	_, err := reader.Next(ctx)
	return reader.GetNode(), err
}

// FindSection returns the offset of the section that holds position. If the log
// has none, it returns false and the offset at which that section would be. It
// fails if the section's start is released, or may be in a gap, whose offset it then still returns.
func (a *View) FindSection(ctx context.Context, position walformat.Position) (client.Offset, bool, error) {
	target := walformat.Position{Timeline: position.Timeline, LSN: a.GetSegmentStart(position.LSN)}
	for !a.startsAtOrBefore(target) {
		if err := a.extendStart(ctx); errors.Is(err, client.ErrReleased) {
			return 0, false, fmt.Errorf("WAL at %s %w: the oldest on a reachable node is at %s", position, ErrReleasedWAL, a.First.Position)
		} else if err != nil {
			return 0, false, err
		}
	}
	if target == a.First.getSegment() {
		return a.FirstOffset, true, nil
	}
	s := search{target: target, low: a.FirstOffset, high: a.EndOffset, lowLSN: a.First.LSN, highLSN: a.Last.GetEnd().LSN}
	s.applyProbe(newProbe(a.EndOffset-1, &a.Last))
	for probeCount := 0; ; probeCount++ {
		for _, known := range a.probes.listProbes() {
			s.applyProbe(known)
		}
		if s.isFound || s.low >= s.high {
			return s.high, s.isFound, explainGap(position, s.gap)
		}
		if err := a.probeTowards(ctx, &s, target.LSN+a.SegmentBytes/2, probeCount); err != nil {
			return 0, false, err
		}
	}
}

// probeTowards reads one record of the search's range. It interpolates, which usually
// comes close to lsn at once. Every third probe bisects, which bounds their number.
func (a *View) probeTowards(ctx context.Context, s *search, lsn walformat.LSN, probeCount int) error {
	fraction := 0.5
	if probeCount%3 < 2 && s.lowLSN < lsn && lsn < s.highLSN {
		fraction = float64(lsn-s.lowLSN) / float64(s.highLSN-s.lowLSN)
	}
	offset := min(s.low+client.Offset(fraction*float64(s.high-s.low)), s.high-1)
	probed, err := a.readChunk(ctx, offset)
	if FindGapEnd(err) != 0 {
		return a.probeGap(ctx, offset, err)
	} else if err == nil {
		a.probes.addProbe(newProbe(offset, &probed))
	}
	return err
}

// findSpan returns a range of records that includes all that the log has of part, which lies within
// one segment. A read that ends by itself wastes no bandwidth, and its connection is reused.
func (a *View) findSpan(ctx context.Context, part walformat.Span) (from, to client.Offset, err error) {
	segment := walformat.Position{Timeline: part.Timeline, LSN: a.GetSegmentStart(part.Begin)}
	if from = a.FirstOffset; !a.IsInFirstSection(walformat.Position{Timeline: part.Timeline, LSN: part.Begin}) {
		var isFound bool
		if from, isFound, err = a.FindSection(ctx, segment); !isFound {
			return from, from, err
		}
	}
	if to, _, err = a.FindSection(ctx, a.SkipSegments(segment, 1)); FindGapEnd(err) != 0 {
		to++ // A read that gets this far learns the cause.
	} else if err != nil {
		return 0, 0, err
	}
	section := search{target: segment, low: from, high: to - 1, lowLSN: max(segment.LSN, part.Branch), highLSN: segment.LSN + a.SegmentBytes}
	if segment == a.Last.getSegment() {
		section.highLSN = a.Last.GetEnd().LSN
	}
	first, err := a.narrowSearch(ctx, section, part.Begin, part.Begin-spanSlackBytes/2, func(s *search) bool { return part.Begin <= s.lowLSN+spanSlackBytes })
	if err != nil {
		return 0, 0, err
	}
	last, err := a.narrowSearch(ctx, section, part.End-1, part.End+spanSlackBytes/2, func(s *search) bool { return s.highLSN <= part.End+spanSlackBytes })
	return first.low, last.high + 1, err
}

// narrowSearch shrinks a range of one section, from low to high inclusive, around the
// chunk that holds lsn. Its probes go towards aim, until isNarrow is true.
func (a *View) narrowSearch(ctx context.Context, s search, lsn, aim walformat.LSN, isNarrow func(*search) bool) (search, error) {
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
