package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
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
	// generation is set in the Target of a Choice.
	generation *client.Offset
}

// Choice is a backup that serves a target.
type Choice struct {
	*Backup
	// Target means the same point for any backup: it has a generation and a timeline, and an LSN in place of a name.
	Target     Target
	Generation client.Offset
}

// chooser is one call of Choose.
type chooser struct {
	backups []*Backup
	target  Target
	// searchedFrom has, for each generation, the LSN from which its WAL is known to lack the target's name.
	searchedFrom map[client.Offset]walformat.LSN
}

// Choose returns the newest of backups from which a recovery can reach target. backups is in the order of List.
// A name means the first such restore point after the newest backup that precedes one, even if that backup is damaged.
func Choose(ctx context.Context, backups []*Backup, target Target) (Choice, error) {
	var reasons []error
	c := chooser{backups, target, map[client.Offset]walformat.LSN{}}
	for _, b := range slices.Backward(backups) {
		unusable := cmp.Or(b.CheckRestorable(), b.CheckStored())
		if unusable != nil {
			if reasons = append(reasons, unusable); c.target.Name == "" || b.IsRegistered() {
				continue
			}
		}
		for _, reach := range slices.Backward(b.reaches) {
			if reach.needsArchive {
				continue
			}
			switch obstacle, err := c.resolveTarget(ctx, b, &reach); {
			case err != nil:
				return Choice{}, err
			case obstacle != nil:
				reasons = append(reasons, fmt.Errorf("backup %s: %w", b.ID, obstacle))
			case unusable == nil:
				return Choice{b, c.target, reach.Generation}, nil
			}
		}
	}
	if len(reasons) == 0 {
		reasons = append(reasons, errors.New("the archive has no backup; `epochlog postgres backup create` takes one"))
	}
	return Choice{}, fmt.Errorf("that target %w:\n%w", ErrNotRestorable, errors.Join(reasons...))
}

// resolveTarget returns why reach, which is of b, does not lead to the target. Otherwise it makes the target that of a Choice.
func (c *chooser) resolveTarget(ctx context.Context, b *Backup, reach *Reach) (obstacle, err error) {
	a, t := reach.view, c.target
	if t.generation != nil && *t.generation != reach.Generation {
		return errors.New("a start-over of the log separates it from the target"), nil
	}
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
	end, isWhole, err := reach.findEnd(ctx, line)
	switch {
	case err != nil:
	case t.LSN != 0:
		obstacle = c.checkLSN(reach, end)
	case !t.Time.IsZero():
		obstacle, err = c.checkTime(ctx, reach, line, end)
	case t.Name != "":
		t.LSN, obstacle, err = c.resolveName(ctx, b, reach, line, end)
	case !isWhole:
		return fmt.Errorf("a gap or a start-over ends its WAL at %s, so it serves only a target before that", end), nil
	default:
		timeline = t.Timeline // The end of the log is that of its latest timeline, also after a failover during the recovery.
	}
	if obstacle == nil && err == nil {
		c.target = Target{Time: t.Time, LSN: t.LSN, Timeline: timeline, generation: &reach.Generation}
	}
	return obstacle, err
}

func (c *chooser) checkLSN(reach *Reach, end walformat.LSN) error {
	lsn := c.target.LSN
	mayRepeatLSN := func(other *Backup) bool {
		return other.generation > reach.Generation && other.State != StateIncomplete &&
			(len(other.reaches) == 0 || other.reaches[0].view.First.LSN <= lsn && lsn < other.reaches[0].view.Last.GetEnd().LSN)
	}
	switch {
	case lsn < reach.backupEnd:
		return fmt.Errorf("it ends at %s, after the target", reach.backupEnd)
	case lsn >= end:
		return fmt.Errorf("its WAL ends at %s, before the target", end)
	case c.target.generation == nil && slices.ContainsFunc(c.backups, mayRepeatLSN):
		return errors.New("it precedes a start-over, after which the log may have that LSN again; to mean the earlier one, pass --backup")
	}
	return nil
}

func (c *chooser) checkTime(ctx context.Context, reach *Reach, line walformat.History, end walformat.LSN) (obstacle, err error) {
	target := c.target.Time
	if target.Before(reach.earliest) {
		return fmt.Errorf("it restores to %s or later, after the target", reach.earliest.Format(time.RFC3339Nano)), nil
	}
	if c.target.Timeline == 0 {
		if err := CheckTargetTime(ctx, reach.view, line, reach.backupEnd, end, target); errors.Is(err, ErrAbandonedTime) {
			return err, nil
		} else if err != nil {
			return nil, err
		}
	}
	last, err := findLastTransactionEnd(ctx, reach.view, line, end)
	if !last.IsZero() && !target.Before(last) {
		advice := "to replay all of the WAL, give no target"
		if end != reach.view.Last.GetEnd().LSN || reach.view.IsCutOff {
			advice = fmt.Sprintf("a gap, a start-over or another timeline follows at %s", end)
		}
		return fmt.Errorf("its WAL has no transaction after %s, and a time counts as reached only at a later commit; %s",
			last.Format(time.RFC3339Nano), advice), nil
	}
	return nil, err
}

// resolveName returns the first restore point with the target's name between b and end.
func (c *chooser) resolveName(
	ctx context.Context, b *Backup, reach *Reach, line walformat.History, end walformat.LSN,
) (found walformat.LSN, obstacle, err error) {
	find := func(format walformat.Format, begin walformat.LSN, wal []byte) walformat.LSN {
		return format.FindRestorePoint(begin, wal, c.target.Name, b.EndLSN)
	}
	searchedFrom := cmp.Or(c.searchedFrom[reach.Generation], walformat.OpenEnd)
	format, err := reach.view.ReadFormat(ctx, line, b.StartLSN)
	if err == nil {
		found, err = searchWAL(ctx, reach.view, format, line, walformat.Span{Begin: b.EndLSN, End: min(end, searchedFrom)}, end, find)
	}
	if err != nil || found == 0 {
		c.searchedFrom[reach.Generation] = min(searchedFrom, b.EndLSN)
		return 0, fmt.Errorf("no restore point named %q follows it", c.target.Name), err
	}
	for _, other := range c.backups {
		if other.ID > b.ID && other.State != StateIncomplete && len(other.reaches) == 0 {
			return 0, fmt.Errorf("a restore point of that name follows it at %s, but a later one may follow backup %s, "+
				"which does not count; to mean the earlier one, pass --backup", found, other.ID), nil
		}
	}
	return found, nil, nil
}

// searchWAL passes the pages of span to find, at most a segment at a time, until that returns an LSN. A record may continue up to walEnd.
// It also passes the pages before WAL that cannot be read.
func searchWAL(
	ctx context.Context, a *logview.View, format walformat.Format, line walformat.History, span walformat.Span, walEnd walformat.LSN,
	find func(format walformat.Format, begin walformat.LSN, wal []byte) walformat.LSN,
) (walformat.LSN, error) {
	for from, windowBytes := span.Begin-span.Begin%format.PageBytes, 16*format.PageBytes; from < span.End; {
		to := min(a.GetSegmentStart(from)+a.SegmentBytes, from+windowBytes)
		wal, err := a.ReadWAL(ctx, line, from, min(walEnd, to+format.PageBytes))
		if found := find(format, from, wal); found != 0 {
			return found, nil
		} else if err != nil {
			return 0, err
		}
		from, windowBytes = to, min(4*windowBytes, searchWindowBytes)
	}
	return 0, nil
}
