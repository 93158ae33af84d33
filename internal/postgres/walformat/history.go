package walformat

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
)

// OpenEnd is the end of a timeline that no other has branched from.
const OpenEnd LSN = math.MaxUint64

// Span is the range of WAL that one timeline contributes to a history. It is empty if end <= begin.
type Span struct {
	Timeline   Timeline
	Begin, End LSN
	// Branch is where the timeline began, even if the span is only a later part of it.
	Branch LSN
	// File is the timeline's own history file: the lines of its ancestors.
	File []byte
}

// History lists a timeline's ancestors, oldest first, and then itself.
//
// Its switch points need not ascend. PostgreSQL names a recovery's target timeline as the parent,
// even if the recovery ended before that timeline began. So an LSN belongs to the newest timeline
// that begins at or before it, and a span ends where the earliest of its descendants begins.
type History []Span

// ParseHistory decodes the history file of timeline. Each line is an ancestor,
// the LSN at which its child branched off, and a remark.
func ParseHistory(timeline Timeline, file []byte) (History, error) {
	var spans History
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
		if err != nil || end == 0 || Timeline(ancestor) >= timeline || len(spans) > 0 && Timeline(ancestor) <= spans[len(spans)-1].Timeline {
			return nil, fmt.Errorf("%w: the history of timeline %d has the invalid line %q", ErrMismatch, timeline, line)
		}
		spans = append(spans, Span{Timeline: Timeline(ancestor), Begin: begin, Branch: begin, File: file[:ancestorBytes]})
		begin, ancestorBytes = end, parsedBytes
	}
	spans = append(spans, Span{Timeline: timeline, Begin: begin, Branch: begin, File: file})
	return spans.GetAncestry(len(spans) - 1), nil
}

// GetAncestry returns the history of the timeline at index.
func (h History) GetAncestry(index int) History {
	ancestry, end := slices.Clone(h[:index+1]), OpenEnd
	for ; index >= 0; index-- {
		ancestry[index].End, end = end, min(end, ancestry[index].Begin)
	}
	return ancestry
}

// GetTimeline returns the timeline whose history h is.
func (h History) GetTimeline() Timeline { return h[len(h)-1].Timeline }

// FindOwner returns the span that holds the byte at lsn.
func (h History) FindOwner(lsn LSN) Span {
	return h[slices.IndexFunc(h, func(candidate Span) bool { return candidate.Begin <= lsn && lsn < candidate.End })]
}

// Find returns the index of a timeline, or -1.
func (h History) Find(timeline Timeline) int {
	return slices.IndexFunc(h, func(candidate Span) bool { return candidate.Timeline == timeline })
}

// DescendsFrom reports whether h is other, or continues it with more timelines.
func (h History) DescendsFrom(other History) bool {
	return len(h) >= len(other) && slices.EqualFunc(h[:len(other)], other, func(a, b Span) bool {
		return a.Timeline == b.Timeline && a.Begin == b.Begin
	})
}

// ListSpans returns the parts of [from, to), each with the timeline that holds it.
func (h History) ListSpans(from, to LSN) []Span {
	var parts []Span
	for _, part := range h {
		if part.Begin, part.End = max(part.Begin, from), min(part.End, to); part.Begin < part.End {
			parts = append(parts, part)
		}
	}
	return parts
}
