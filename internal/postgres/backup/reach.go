package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Reach says how far one generation continues a backup. A generation is the log between two start-overs, and is named
// by its first offset. Only within one do timelines and LSNs identify WAL.
type Reach struct {
	// Generation is the one that has the backup's WAL, and FirstOffset the first record that the backup needs.
	Generation, FirstOffset client.Offset
	// IsLogEnd is true if the WAL leads to the log's end. Otherwise a gap or a start-over follows, or the log has abandoned the backup's timeline.
	IsLogEnd bool
	view     *logview.View
	// needsArchive is true if the repository has a cluster, which does not serve this generation.
	needsArchive bool
	// stored holds the offsets that the archive or the nodes have.
	stored []ids.Range
	// history is that of the backup's own timeline, on which it ends at backupEnd.
	history   walformat.History
	backupEnd walformat.LSN
	// earliest is the first target time.
	earliest time.Time
	// runEnd is the last WAL before the first gap, on any timeline.
	runEnd walformat.Position
}

// findRunEnd returns the end of the WAL before the first record from offset on that is not stored, or the zero value if that is the first.
func (r *Reach) findRunEnd(ctx context.Context, offset client.Offset) (walformat.Position, error) {
	for end := offset; ; {
		switch index := slices.IndexFunc(r.stored, func(run ids.Range) bool { return run.ContainsOffset(end) }); {
		case index >= 0:
			end = r.stored[index].End.Offset
		case end == offset:
			return walformat.Position{}, nil
		default:
			return r.view.FindEndBefore(ctx, end)
		}
	}
}

// findEnd returns how far the WAL has no gap for the timeline with the given history, which includes the backup, and whether
// that is all of the timeline. A gap in WAL that this timeline has abandoned does not count.
func (r *Reach) findEnd(ctx context.Context, line walformat.History) (end walformat.LSN, isWhole bool, err error) {
	a, runEnd := r.view, r.runEnd
	for _, span := range line.ListSpans(r.backupEnd, walformat.OpenEnd) {
		if runEnd.Timeline < span.Timeline {
			offset, isFound, err := a.FindSection(ctx, walformat.Position{Timeline: span.Timeline, LSN: span.Begin})
			if err == nil && isFound {
				runEnd, err = r.findRunEnd(ctx, offset)
			}
			if err != nil || runEnd.Timeline < span.Timeline {
				return span.Begin, false, ignoreLackOfWAL(err)
			}
		}
		if runEnd.Timeline == span.Timeline && runEnd.LSN < span.End {
			return runEnd.LSN, span.Timeline == line.GetTimeline() && runEnd == a.Last.GetEnd() && !a.IsCutOff, nil
		}
	}
	end, err = a.FindTimelineEnd(ctx, line.GetTimeline())
	return end, true, err
}

// listLines returns the history of each timeline that descends from the backup, newest first.
func (r *Reach) listLines(ctx context.Context) (lines []walformat.History, err error) {
	end := walformat.Position{Timeline: r.history.GetTimeline(), LSN: r.backupEnd}
	for timeline := r.view.Last.Timeline; timeline > end.Timeline; timeline-- {
		line, err := r.view.FindHistory(ctx, timeline)
		if err = ignoreLackOfWAL(err); err != nil {
			return nil, err
		} else if includes(line, end) {
			lines = append(lines, line)
		}
	}
	return append(lines, r.history), nil
}

// includes reports whether the timeline with the given history passes through position.
func includes(line walformat.History, position walformat.Position) bool {
	index := line.Find(position.Timeline)
	return index >= 0 && position.LSN <= line[index].End
}

// Range is a period to which one timeline can be restored.
type Range struct {
	Timeline walformat.Timeline `json:"timeline"`
	// From is the earliest target time. Until is that of the last transaction, or From if that is earlier. A target time must precede it.
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
	EndLSN string    `json:"end_lsn"`
	// IsLogEnd is true if a restore without a target has every commit of the log.
	IsLogEnd bool `json:"is_log_end"`
	// IsLatest is true for the timeline that a restore follows by default.
	IsLatest bool `json:"-"`
}

// rangeEnd identifies a Range.
type rangeEnd struct {
	generation client.Offset
	walformat.Position
}

// ListRanges returns one range for each end that a backup reaches, oldest first. A range includes the ancestors
// of its timeline back to the last fork, and so only times at which the database had that timeline's rows.
func ListRanges(ctx context.Context, backups []*Backup) ([]Range, error) {
	ranges, firstTimelines := []Range{}, map[rangeEnd]walformat.Timeline{}
	for _, b := range backups {
		for _, reach := range b.reaches {
			if b.State != StateRestorable || reach.needsArchive {
				continue
			}
			added, err := reach.listRanges(ctx, firstTimelines)
			if ranges = append(ranges, added...); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(ranges, func(a, b Range) int { return a.From.Compare(b.From) })
	return ranges, nil
}

// listRanges omits the ranges in firstTimelines, which has the oldest timeline that each includes, and adds the others to that.
func (r *Reach) listRanges(ctx context.Context, firstTimelines map[rangeEnd]walformat.Timeline) (ranges []Range, err error) {
	lines, err := r.listLines(ctx)
	isIncluded := map[walformat.Timeline]bool{}
	for _, line := range lines {
		own := line[len(line)-1]
		if isIncluded[own.Timeline] {
			continue
		}
		end, isWhole, err := r.findEnd(ctx, line)
		if err = ignoreLackOfWAL(err); err != nil {
			return nil, err
		} else if end <= own.Begin && own.Timeline != r.history.GetTimeline() {
			continue
		}
		key := rangeEnd{r.Generation, walformat.Position{Timeline: own.Timeline, LSN: end}}
		if _, isListed := firstTimelines[key]; !isListed {
			span := Range{Timeline: own.Timeline, From: r.earliest, EndLSN: end.String(), IsLogEnd: isWhole && key.Position == r.view.Last.GetEnd()}
			span.IsLatest = own.Timeline == r.view.Last.Timeline
			forks, forkErr := listForks(ctx, r.view, line, r.backupEnd, end)
			span.Until, err = findLastTransactionEnd(ctx, r.view, line, end)
			if err = errors.Join(forkErr, err); err != nil {
				return nil, err
			}
			if firstTimelines[key] = 0; len(forks) > 0 {
				last := forks[len(forks)-1]
				firstTimelines[key], span.From = last.child, selectLater(span.From, last.until)
			}
			span.Until = selectLater(span.From, span.Until)
			ranges = append(ranges, span)
		}
		for _, ancestor := range line.ListSpans(0, end) {
			isIncluded[ancestor.Timeline] = isIncluded[ancestor.Timeline] || ancestor.Timeline >= firstTimelines[key]
		}
	}
	return ranges, err
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
