package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// searchWindowBytes bounds the memory of a search, whatever the size of a segment.
const searchWindowBytes = 16 << 20

// Target is where a recovery ends. At most one of Time, Name and LSN is set. Without any, it is the end of the WAL.
type Target struct {
	Time time.Time
	Name string
	LSN  walformat.LSN
	// Timeline is the timeline to follow, or 0 for the latest.
	Timeline walformat.Timeline
}

// Choose returns the newest of backups from which a recovery can reach target. backups is in the order of List.
// For a name, that is the newest backup before a restore point with that name.
func Choose(ctx context.Context, backups []*Backup, target Target) (*Backup, error) {
	var reasons []error
	searchedFrom := walformat.OpenEnd
	for _, b := range slices.Backward(backups) {
		reason := b.CheckRestorable()
		if reason == nil && b.IsRegistered() {
			reason = b.CheckStored()
		} else if reason == nil {
			var err error
			if reason, err = target.findObstacle(ctx, b, &searchedFrom); err != nil {
				return nil, err
			} else if reason == nil {
				return b, nil
			}
			reason = fmt.Errorf("backup %s: %w", b.ID, reason)
		}
		reasons = append(reasons, reason)
	}
	if len(reasons) == 0 {
		reasons = append(reasons, errors.New("the archive has no backup; `epochlog postgres backup create` takes one"))
	}
	return nil, fmt.Errorf("that target %w:\n%w", ErrNotRestorable, errors.Join(reasons...))
}

// findObstacle returns why b cannot serve the target, or nil. The WAL from searchedFrom on is known to lack the target's name.
func (t Target) findObstacle(ctx context.Context, b *Backup, searchedFrom *walformat.LSN) (reason, err error) {
	a := b.Reach.view
	timeline := cmp.Or(t.Timeline, a.Last.Timeline)
	line, err := a.FindHistory(ctx, timeline)
	switch {
	case isLackOfWAL(err):
		return err, nil
	case err != nil:
		return nil, err
	case line == nil:
		return fmt.Errorf("the log has no timeline %d; its latest is %d", timeline, a.Last.Timeline), nil
	case !includes(line, b.GetEnd()):
		return fmt.Errorf("timeline %d does not descend from it; it is of --target-timeline %d", timeline, b.Timeline), nil
	}
	end, isWhole, err := b.Reach.findEnd(ctx, line)
	if err != nil {
		return nil, err
	}
	switch {
	case t.LSN != 0 && t.LSN < b.EndLSN:
		return fmt.Errorf("it ends at %s, after the target", b.EndLSN), nil
	case t.LSN != 0 && t.LSN >= end:
		return fmt.Errorf("its WAL ends at %s, before the target", end), nil
	case !t.Time.IsZero() && t.Time.Before(b.FinishedAt):
		return fmt.Errorf("it finished at %s, after the target", b.FinishedAt.Format(time.RFC3339Nano)), nil
	case !t.Time.IsZero():
		last, err := findLastTransactionEnd(ctx, a, line, end)
		if !last.IsZero() && !t.Time.Before(last) {
			return fmt.Errorf("its WAL has no transaction after %s, and a time counts as reached only at a later commit; "+
				"to replay all of the WAL, give no target", last.Format(time.RFC3339Nano)), nil
		}
		return nil, err
	case t.Name != "":
		isFound, err := hasRestorePoint(ctx, b, line, min(end, *searchedFrom), end, t.Name)
		if *searchedFrom = min(*searchedFrom, b.EndLSN); !isFound && err == nil {
			return fmt.Errorf("no restore point named %q follows it", t.Name), nil
		}
		return nil, err
	case t.LSN == 0 && !isWhole:
		return fmt.Errorf("a gap or a start-over ends its WAL at %s, so it serves only a target before that", end), nil
	}
	return nil, nil
}

// hasRestorePoint searches from the end of b to searchEnd. A record may continue up to walEnd.
func hasRestorePoint(ctx context.Context, b *Backup, line walformat.History, searchEnd, walEnd walformat.LSN, name string) (bool, error) {
	find := func(format walformat.Format, begin walformat.LSN, wal []byte) walformat.LSN {
		return format.FindRestorePoint(begin, wal, name, b.EndLSN)
	}
	format, err := b.Reach.view.ReadFormat(ctx, line, b.StartLSN)
	if err != nil {
		return false, err
	}
	found, err := searchWAL(ctx, b.Reach.view, format, line, walformat.Span{Begin: b.EndLSN, End: searchEnd}, walEnd, find)
	return found != 0, err
}

// searchWAL passes the pages of span to find, at most a segment at a time, until that returns an LSN. A record may continue up to walEnd.
func searchWAL(
	ctx context.Context, a *logview.View, format walformat.Format, line walformat.History, span walformat.Span, walEnd walformat.LSN,
	find func(format walformat.Format, begin walformat.LSN, wal []byte) walformat.LSN,
) (walformat.LSN, error) {
	for from := span.Begin - span.Begin%format.PageBytes; from < span.End; {
		to := min(a.GetSegmentStart(from)+a.SegmentBytes, from+searchWindowBytes)
		wal, err := a.ReadWAL(ctx, line, from, min(walEnd, to+format.PageBytes))
		if err != nil {
			return 0, err
		} else if found := find(format, from, wal); found != 0 {
			return found, nil
		}
		from = to
	}
	return 0, nil
}
