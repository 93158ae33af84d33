package backup

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// UnknownWindow stands for the recovery window without a cluster, which alone knows it. It includes every backup.
const UnknownWindow = time.Duration(math.MaxInt64)

// window is the recovery window at one moment, by two clocks, so that one which is wrong expires nothing.
type window struct {
	duration            time.Duration
	hostTime, storeTime time.Time
}

func (r *Repository) readWindow(ctx context.Context, hostTime time.Time) (window, error) {
	storeTime, err := r.getStore().ReadTime(ctx)
	return window{r.RecoveryWindow, hostTime, storeTime}, err
}

// getTimeLeft returns how long b, which has a descriptor, stays inside the window. A third clock has set its FinishedAt.
func (w window) getTimeLeft(b *Backup) time.Duration {
	return w.duration - max(0, min(w.hostTime.Sub(b.FinishedAt), w.storeTime.Sub(b.FinishedAt), w.storeTime.Sub(b.completedAt)))
}

// isAfter reports whether b is known to have finished before the window.
func (w window) isAfter(b *Backup) bool { return !b.FinishedAt.IsZero() && w.getTimeLeft(b) <= 0 }

// getPinTimeLeft returns how long the incomplete backup b may still be running.
func (w window) getPinTimeLeft(b *Backup) time.Duration {
	return abandonedAge - max(0, min(w.hostTime.Sub(b.writtenAt), w.storeTime.Sub(b.writtenAt)))
}

// isOfPresentWAL is true for a restorable backup, unless it precedes a start-over or the unreadable end of an archive.
func (b *Backup) isOfPresentWAL() bool { return b.State == StateRestorable && !b.Reach.view.IsCutOff }

// listTimelines returns the history of each timeline on which the database may have been in the window. backups is in the order of List.
// The log has the timelines in the order of their numbers, so those before that of a backup had ended when it finished.
func (w window) listTimelines(ctx context.Context, backups []*Backup) (lines []walformat.History, err error) {
	present := slices.DeleteFunc(slices.Clone(backups), func(b *Backup) bool { return !b.isOfPresentWAL() })
	if len(present) == 0 {
		return nil, nil
	}
	a, first := present[0].Reach.view, present[0].Timeline
	for _, b := range present {
		if w.isAfter(b) {
			first = b.Timeline
		}
	}
	for timeline := a.Last.Timeline; timeline >= max(first, 1); timeline-- {
		line, err := a.FindHistory(ctx, timeline)
		if err != nil {
			return nil, err
		} else if line != nil {
			lines = append(lines, line)
		}
	}
	return lines, nil
}

// findAnchors returns, for each timeline of the window, the newest of candidates from which the window's start and all later WAL
// of that timeline can be restored. It returns nil unless every timeline has one.
func (w window) findAnchors(ctx context.Context, lines []walformat.History, candidates []*Backup) (anchors []*Backup, err error) {
	for _, line := range lines {
		var anchor *Backup
		for _, b := range candidates {
			if b.isOfPresentWAL() && !b.IsInherited && !b.isMarkedForDeletion && w.isAfter(b) && includes(line, b.GetEnd()) {
				anchor = b
			}
		}
		if anchor == nil {
			return nil, nil
		}
		if _, isWhole, err := anchor.Reach.findEnd(ctx, line); err != nil || !isWhole {
			return nil, err
		}
		if !slices.Contains(anchors, anchor) {
			anchors = append(anchors, anchor)
		}
	}
	return anchors, nil
}
