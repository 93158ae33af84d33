package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// ErrAbandonedTime refuses a target time at which the database had commits that the latest timeline lacks.
var ErrAbandonedTime = errors.New("a later recovery has abandoned the commits of that time")

// fork is a change of the timeline that has left transactions behind. From the first of those until
// the log got the child, the database had other rows than the child gives for that time.
type fork struct {
	child       walformat.Timeline
	from, until time.Time
}

// listForks returns those of the timeline with the given history from begin to end, oldest first.
func listForks(ctx context.Context, a *logview.View, line walformat.History, begin, end walformat.LSN) (forks []fork, err error) {
	spans := line.ListSpans(begin-1, end)
	for index := 1; index < len(spans); index++ {
		child := spans[index]
		from, err := findFirstAbandoned(ctx, a, line.GetAncestry(line.Find(spans[index-1].Timeline)), child)
		if err != nil {
			return nil, err
		} else if from.IsZero() {
			continue
		}
		until, err := a.FindSectionTime(ctx, walformat.Position{Timeline: child.Timeline, LSN: child.Begin})
		if err != nil {
			return nil, err
		}
		forks = append(forks, fork{child.Timeline, from, until.UTC().Truncate(time.Microsecond)})
	}
	return forks, nil
}

// findFirstAbandoned returns the time of the first transaction that the log has between parent and child, or the zero value.
// If a gap may hide that, it returns the earliest time that it can have.
func findFirstAbandoned(ctx context.Context, a *logview.View, parent walformat.History, child walformat.Span) (first time.Time, err error) {
	err = visitTransactions(ctx, a, parent, child.Begin, func(transaction walformat.Transaction) bool {
		first = transaction.Time
		return false
	})
	isUnknown := first.IsZero() && isLackOfWAL(err) && !errors.Is(err, logview.ErrMissingWAL)
	if err = ignoreLackOfWAL(err); err != nil || !first.IsZero() {
		return first, err
	}
	for timeline := parent.GetTimeline() + 1; timeline < child.Timeline && !isUnknown; timeline++ {
		end, err := a.FindTimelineEnd(ctx, timeline)
		if isUnknown = end != 0 || err != nil; ignoreLackOfWAL(err) != nil {
			return first, err
		}
	}
	if isUnknown {
		first, err = findLastTransactionEnd(ctx, a, parent, child.Begin)
		first = first.Add(time.Microsecond)
	}
	return first, err
}

// visitTransactions calls visit for the records from begin on, some twice, until that returns false or the WAL cannot be read.
func visitTransactions(
	ctx context.Context, a *logview.View, line walformat.History, begin walformat.LSN, visit func(walformat.Transaction) bool,
) error {
	format, err := a.ReadFormat(ctx, line, begin-1)
	if err != nil {
		return err
	}
	find := func(format walformat.Format, windowBegin walformat.LSN, wal []byte) walformat.LSN {
		for transaction := range format.ListTransactions(windowBegin, wal) {
			if transaction.LSN >= begin && !visit(transaction) {
				return transaction.LSN
			}
		}
		return 0
	}
	_, err = searchWAL(ctx, a, format, line, walformat.Span{Begin: begin, End: walformat.OpenEnd}, walformat.OpenEnd, find)
	return err
}

// CheckTargetTime fails with ErrAbandonedTime if the database was not on the timeline with the given history, between begin and end, at target.
func CheckTargetTime(ctx context.Context, a *logview.View, line walformat.History, begin, end walformat.LSN, target time.Time) error {
	forks, err := listForks(ctx, a, line, begin, end)
	for _, f := range forks {
		if !target.Before(f.from) && target.Before(f.until) {
			return fmt.Errorf("%w: timeline %d, which began at %s, lacks those since %s; pass the --target-timeline that "+
				"`epochlog postgres backup list` shows for that time, or %d to go without them",
				ErrAbandonedTime, f.child, f.until.Format(time.RFC3339), f.from.UTC().Format(time.RFC3339), line.GetTimeline())
		}
	}
	return err
}

// FindTimeTarget returns the first record from begin on that ends a transaction after target, and the last before that which
// ends or prepares one by target. Either is 0 if the WAL does not show it.
func FindTimeTarget(
	ctx context.Context, a *logview.View, line walformat.History, begin walformat.LSN, target time.Time,
) (lastIncluded, firstExcluded walformat.LSN, err error) {
	err = visitTransactions(ctx, a, line, begin, func(transaction walformat.Transaction) bool {
		if !transaction.Time.After(target) {
			lastIncluded = max(lastIncluded, transaction.LSN)
		} else if !transaction.IsPrepare {
			firstExcluded = transaction.LSN
		}
		return firstExcluded == 0
	})
	return lastIncluded, firstExcluded, ignoreLackOfWAL(err)
}

// findLastTransactionEnd returns the time of the last commit or abort before end, or the zero value if the WAL near end has none.
func findLastTransactionEnd(ctx context.Context, a *logview.View, line walformat.History, end walformat.LSN) (time.Time, error) {
	format, err := a.ReadFormat(ctx, line, end-1)
	var last time.Time
	if err == nil {
		last, err = a.FindTimeBefore(ctx, line, end, format.FindLastTransactionEnd)
	}
	if isLackOfWAL(err) {
		return time.Time{}, nil
	}
	return last.UTC(), err
}
