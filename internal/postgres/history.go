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

// span is the range of WAL that one timeline contributes to a history.
type span struct {
	timeline   Timeline
	begin, end LSN
	// file is the timeline's own history file: the lines of its ancestors.
	file []byte
}

// history lists a timeline's ancestors, oldest first, and then itself.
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
		spans = append(spans, span{timeline: Timeline(ancestor), begin: begin, end: end, file: file[:ancestorBytes]})
		begin, ancestorBytes = end, parsedBytes
	}
	return append(spans, span{timeline: timeline, begin: begin, end: openEnd, file: file}), nil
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

// listSpans returns the parts of [from, to) as the timeline at index sees them:
// its ancestors up to where each was left, and then itself without an end.
func (h history) listSpans(index int, from, to LSN) []span {
	var parts []span
	for current, part := range h[:index+1] {
		if current == index {
			part.end = openEnd
		}
		if part.begin, part.end = max(part.begin, from), min(part.end, to); part.begin < part.end {
			parts = append(parts, part)
		}
	}
	return parts
}
