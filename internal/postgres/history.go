package postgres

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
)

// openEnd is the end of a timeline that no other has branched from.
const openEnd LSN = math.MaxUint64

// span is the range of WAL that one timeline contributes to a history. It is empty if end <= begin.
type span struct {
	timeline   Timeline
	begin, end LSN
	// branch is where the timeline began, even if the span is only a later part of it.
	branch LSN
	// file is the timeline's own history file: the lines of its ancestors.
	file []byte
}

// history lists a timeline's ancestors, oldest first, and then itself.
//
// Its switch points need not ascend. PostgreSQL names a recovery's target timeline as the parent,
// even if the recovery ended before that timeline began. So an LSN belongs to the newest timeline
// that begins at or before it, and a span ends where the earliest of its descendants begins.
type history []span

// parseHistory decodes the history file of timeline. Each line is an ancestor,
// the LSN at which its child branched off, and a remark.
func parseHistory(timeline Timeline, file []byte) (history, error) {
	var spans history
	begin, parsedBytes, ancestorBytes := LSN(0), 0, 0
	for line := range bytes.Lines(file) {
		parsedBytes += len(line)
		fields := strings.Fields(string(line))
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		ancestor, err := strconv.ParseUint(fields[0], 10, 32)
		var end LSN
		if err == nil && len(fields) > 1 {
			end, err = pglogrepl.ParseLSN(fields[1])
		}
		if err != nil || end == 0 || Timeline(ancestor) >= timeline || len(spans) > 0 && Timeline(ancestor) <= spans[len(spans)-1].timeline {
			return nil, fmt.Errorf("%w: the history of timeline %d has the invalid line %q", ErrMismatch, timeline, line)
		}
		spans = append(spans, span{timeline: Timeline(ancestor), begin: begin, branch: begin, file: file[:ancestorBytes]})
		begin, ancestorBytes = end, parsedBytes
	}
	spans = append(spans, span{timeline: timeline, begin: begin, branch: begin, file: file})
	return spans.getAncestry(len(spans) - 1), nil
}

// getAncestry returns the history of the timeline at index.
func (h history) getAncestry(index int) history {
	ancestry, end := slices.Clone(h[:index+1]), openEnd
	for ; index >= 0; index-- {
		ancestry[index].end, end = end, min(end, ancestry[index].begin)
	}
	return ancestry
}

// getTimeline returns the timeline whose history h is.
func (h history) getTimeline() Timeline { return h[len(h)-1].timeline }

// findOwner returns the span that holds the byte at lsn.
func (h history) findOwner(lsn LSN) span {
	return h[slices.IndexFunc(h, func(candidate span) bool { return candidate.begin <= lsn && lsn < candidate.end })]
}

// find returns the index of a timeline, or -1.
func (h history) find(timeline Timeline) int {
	return slices.IndexFunc(h, func(candidate span) bool { return candidate.timeline == timeline })
}

// descendsFrom reports whether h is other, or continues it with more timelines.
func (h history) descendsFrom(other history) bool {
	return len(h) >= len(other) && slices.EqualFunc(h[:len(other)], other, func(a, b span) bool {
		return a.timeline == b.timeline && a.begin == b.begin
	})
}

// listSpans returns the parts of [from, to), each with the timeline that holds it.
func (h history) listSpans(from, to LSN) []span {
	var parts []span
	for _, part := range h {
		if part.begin, part.end = max(part.begin, from), min(part.end, to); part.begin < part.end {
			parts = append(parts, part)
		}
	}
	return parts
}
