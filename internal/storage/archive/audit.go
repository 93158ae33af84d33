package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// auditSegmentCount takes two requests to list.
	auditSegmentCount = firstPageEntries + maxPageEntries
	// abandonedUploadAge is when an unfinished upload is taken for that of a dead process.
	abandonedUploadAge = 24 * time.Hour
	// A suspect is checked again after a delay that doubles up to maxRecheckDelay, since an operator may restore its object.
	maxRecheckDelay = time.Hour
)

// auditState is the progress of listing the store again and again, at a cost that does not grow with it.
type auditState struct {
	auditedAt time.Time
	// hasNewSegment is true if one was committed since then.
	hasNewSegment bool
	// localCursor cycles over the log that the node could store again, and cursor over all log.
	localCursor, cursor ids.Point
	// While isUrgent, cursor does not wait for the interval. isComplete is true once it has reached the end.
	isUrgent, isComplete bool
	// isStartKnown is false until Uploader.start is that of the store, or of an earlier uploader.
	isStartKnown bool
	checks       map[ids.Range]suspectCheck
	// unchecked holds the suspects that await their first check.
	unchecked ids.RangeSet
	// ordered is the Task.Suspects of the last audit, and checked the part for wire.ArchiveExtent.Checked.
	ordered, checked wire.ArchiveSuspects
}

type suspectCheck struct {
	at    time.Time
	delay time.Duration
	// isMarkerRefused is true if the check failed, and the store did not accept the missing marker.
	isMarkerRefused bool
}

func (u *Uploader) isAuditDue(task *Task) bool {
	return task.ForcesAudit || !u.isSurveyed || u.branch != task.Branch.getName() || !u.description.isEqual(&task.Description) ||
		u.isFenceDue(task) ||
		u.audit.isUrgent || len(u.audit.unchecked) > 0 || !slices.Equal(u.audit.ordered, task.Suspects) ||
		!u.isDeferred(task) && task.Now.Sub(u.audit.auditedAt).Abs() >= task.AuditInterval
}

// auditStore writes lost documents again, and finds lost and damaged segments.
func (u *Uploader) auditStore(ctx context.Context, l *Log, source Source, task *Task) (err error) {
	if !u.isAuditDue(task) {
		return nil
	}
	if err := l.archive.CheckIdentity(ctx); err != nil {
		return err
	}
	uncopied := u.inherited
	// An ancestor records an expiry before it deletes, so this must follow the listing.
	followAncestor := func(ctx context.Context, l *Log, _ Source, _ *Task) (err error) {
		next := u.start
		if next.expired, err = l.skipAncestorExpiry(ctx, next.expired, uncopied); err != nil || next == u.start {
			return err
		}
		return u.replaceStart(ctx, l, next)
	}
	for _, step := range []func(context.Context, *Log, Source, *Task) error{
		u.storeDescription, u.storeBranch, u.surveyStore, u.storeClaim, u.listNextSegments,
		u.checkSuspects, followAncestor, u.shrinkGaps, u.storeFence, u.storeTrim,
	} {
		stepError := step(ctx, l, source, task)
		if _, isWriteError := errors.AsType[documentWriteError](stepError); isWriteError || errors.Is(stepError, ErrFull) { // Expiry and the holds of lost log need the remaining steps.
			err = stepError
		} else if stepError != nil {
			return stepError
		}
	}
	u.audit.auditedAt, u.audit.hasNewSegment, u.blocked, u.unfinished = task.Now, false, nil, nil
	// The nodes must hold lost log at once, since its upload may take long or fail.
	if reported := cmp.Or(u.GetExtent(), u.known); reported != nil && len(reported.Ranges.Subtract(u.getReadable()).Intersect(u.getClaimed())) > 0 {
		u.lossCount.Add(1)
		u.publishExtent(source, task)
	}
	return err
}

func (u *Uploader) storeBranch(ctx context.Context, l *Log, _ Source, task *Task) error {
	branch := task.Branch
	newest, err := l.findNewestBranch(ctx)
	if err == nil && newest != branch.getName() {
		branch.Ancestors, branch.FormerAncestors = l.archive.Ancestors, l.archive.FormerAncestors
		err = ignoreExisting(writeDocument(ctx, l.archive.store, branch.getName().getKey(l), branch))
	}
	if err == nil {
		u.branch = branch.getName()
	}
	return err
}

// surveyStore lists all that the node could upload. It reads an unknown last segment whole, because
// its uploader may have died between finding it damaged and saying so.
func (u *Uploader) surveyStore(ctx context.Context, l *Log, source Source, task *Task) (err error) {
	if u.isSurveyed {
		return nil
	}
	if u.last, err = l.FindLast(ctx); err != nil {
		return err
	}
	from := task.listLocalRanges(source).GetFirst()
	if u.last == nil {
		from = ids.Point{}
	} else if _, isKnown := u.listed.Find(u.last.Start.Position); !isKnown && !u.last.IsCold {
		if err := l.checkLastSegment(u.last, source, task); err != nil {
			return err
		}
		if _, err := l.verifyAgainstLocal(ctx, u.last, source); err != nil && !isUnreadable(l.handleReadFailure(ctx, u.last, err)) {
			return err
		}
	}
	if u.last != nil && u.last.Start.Position < from.Position {
		from = u.last.Start
	}
	for from != ids.UnboundedPoint && err == nil {
		from, err = u.refresh(ctx, l, from, 8*auditSegmentCount)
	}
	if err != nil {
		return err
	}
	u.audit.isUrgent = true
	// Leftovers cost only space, and the credentials may not permit this.
	_ = l.archive.store.AbortUploads(ctx, l.getDirectory(), task.Now.Add(-abandonedUploadAge))
	u.fork, err = l.findFork(ctx, task.ForcedTerm)
	return err
}

// storeClaim merges the store's claim with the known one, and writes what the store has lost.
func (u *Uploader) storeClaim(ctx context.Context, l *Log, _ Source, task *Task) error {
	newest, isFound, err := l.findNewestStart(ctx, l.archive.Cluster)
	if err != nil {
		return err
	}
	u.start.forcedTerm = task.ForcedTerm
	if stored := l.carryStart(newest, task.ForcedTerm); isFound && stored.forcedTerm == task.ForcedTerm {
		if stored.expired.Position > u.start.expired.Position {
			u.start.expired = stored.expired
		}
	} else if !u.audit.isStartKnown {
		if u.start.expired, err = l.findFirstPoint(ctx); err != nil {
			return err
		}
	}
	u.audit.isStartKnown = true
	if err := u.storeGaps(ctx, l, !isFound); err != nil || isFound && newest == u.start {
		return err
	}
	return u.replaceStart(ctx, l, u.start)
}

// storeGaps also copies the ancestors' gaps if isFirst, since their prefixes may be deleted.
func (u *Uploader) storeGaps(ctx context.Context, l *Log, isFirst bool) error {
	gaps, cancellations, err := l.listGaps(ctx)
	if err != nil {
		return err
	}
	for _, gap := range gaps { // A record outlasts shrinkGaps if deletions are denied, or it is an ancestor's.
		if slices.Contains(u.cancellations, gap.getCancellationName()) {
			if err := l.cancelGap(ctx, gap); err != nil {
				return err
			}
		}
	}
	u.cancellations = slices.Compact(slices.Sorted(slices.Values(append(cancellations, u.cancellations...))))
	gaps = removeCanceledGaps(gaps, u.cancellations)
	storedCount := len(gaps)
	for _, gap := range removeCanceledGaps(slices.Clone(u.gaps), u.cancellations) {
		if gap.To.Position > u.start.expired.Position && !slices.ContainsFunc(gaps, func(other Gap) bool { return other.From == gap.From && other.To == gap.To }) {
			gaps = append(gaps, gap)
		}
	}
	u.gaps = gaps // They hold even if a write fails.
	for index, gap := range gaps {
		if index >= storedCount || isFirst && len(l.archive.Ancestors) > 0 {
			if err := l.writeGap(ctx, gap, u.cancellations); err != nil {
				return err
			}
		}
	}
	return nil
}

// listNextSegments moves both cursors. Objects are seldom lost alone, so a loss makes the rest urgent.
func (u *Uploader) listNextSegments(ctx context.Context, l *Log, source Source, task *Task) (err error) {
	a, previous := &u.audit, u.listed
	from, maxCount := a.cursor, auditSegmentCount
	if a.isUrgent {
		maxCount *= maxPassSegments
	}
	if a.cursor, err = u.refresh(ctx, l, from, maxCount); err != nil {
		return err
	}
	isWhole := from == ids.Point{} && a.cursor == ids.UnboundedPoint
	if a.cursor == ids.UnboundedPoint {
		a.cursor, a.isUrgent, a.isComplete = ids.Point{}, false, true
	}
	if first := task.listLocalRanges(source).GetFirst(); a.localCursor.Position < first.Position || a.localCursor == ids.UnboundedPoint {
		a.localCursor = first
	}
	if isWhole || a.localCursor == ids.UnboundedPoint {
		return nil
	}
	a.localCursor, err = u.refresh(ctx, l, a.localCursor, auditSegmentCount)
	if len(previous.Subtract(u.listed).Intersect(ids.NewSuffix(u.start.expired))) > 0 {
		a.isUrgent = true
	}
	return err
}

// checkSuspects checks the new suspects first. Until then they count as no copy, and are not replaced.
func (u *Uploader) checkSuspects(ctx context.Context, l *Log, source Source, task *Task) error {
	marked, err := l.listSuspects(ctx)
	if err != nil {
		return err
	}
	a, checks := &u.audit, map[ids.Range]suspectCheck{}
	suspects := u.mergeOrderedSuspects(task, marked)
	unmarked := u.listUnmarkedFailures(suspects)
	var unchecked, due []ids.Range
	for _, suspect := range slices.Concat(suspects, unmarked) {
		check, isKnown := a.checks[suspect]
		if !isKnown || !check.isMarkerRefused && slices.Contains(unmarked, suspect) {
			unchecked = append(unchecked, suspect)
		} else if checks[suspect] = check; task.Now.Sub(check.at) >= check.delay {
			due = append(due, suspect)
		}
	}
	a.checks, a.unchecked = checks, ids.NewRangeSet(unchecked[min(len(unchecked), maxPassSegments):]...)
	for _, suspect := range slices.Concat(unchecked[:min(len(unchecked), maxPassSegments)], due[:min(len(due), 1)]) {
		if err := u.checkSuspect(ctx, l, source, suspect); err != nil {
			return err
		}
		isMarkerRefused := u.failures[suspect] != nil && slices.Contains(unmarked, suspect) && l.writeMarker(ctx, suspect) != nil
		checks[suspect] = suspectCheck{task.Now, backoff.Policy{Min: task.AuditInterval, Max: maxRecheckDelay}.GetNextDelay(checks[suspect].delay), isMarkerRefused}
		if u.failures[suspect] == nil {
			u.clearSuspect(ctx, l, suspect)
		}
	}
	// A failure without a marker, as in a full store, stays in the orders, so that the next uploader checks it too.
	isChecked := func(suspect ids.Range) bool {
		return slices.Index(unchecked, suspect) < maxPassSegments &&
			(u.failures[suspect] == nil || slices.Contains(marked, suspect) || l.writeMarker(ctx, suspect) == nil)
	}
	a.ordered = task.Suspects
	a.checked = slices.DeleteFunc(slices.Clone(task.Suspects), func(ordered wire.ArchiveSuspect) bool {
		return !slices.Contains(a.checked, ordered) && !isChecked(ordered.Range)
	})
	return nil
}

// listUnmarkedFailures returns, in order, the failures that are not in suspects. Verify deletes the marker of
// an intact object, but a deletion may also be late or an operator's, so only a check ends a failure.
func (u *Uploader) listUnmarkedFailures(suspects []ids.Range) []ids.Range {
	unmarked := slices.DeleteFunc(slices.Collect(maps.Keys(u.failures)), func(failed ids.Range) bool { return slices.Contains(suspects, failed) })
	slices.SortFunc(unmarked, func(left, right ids.Range) int {
		return cmp.Or(cmp.Compare(left.First.Position, right.First.Position), cmp.Compare(left.End.Position, right.End.Position))
	})
	return unmarked
}

// mergeOrderedSuspects returns marked with the unchecked ranges of task.Suspects, and forgets the checks that precede a new one.
func (u *Uploader) mergeOrderedSuspects(task *Task, marked []ids.Range) []ids.Range {
	a, suspects := &u.audit, slices.Clip(marked)
	for _, ordered := range task.Suspects {
		if slices.Contains(a.checked, ordered) {
			continue
		}
		if !slices.Contains(a.ordered, ordered) {
			delete(a.checks, ordered.Range)
		}
		if !slices.Contains(suspects, ordered.Range) {
			suspects = append(suspects, ordered.Range)
		}
	}
	return suspects
}

// clearSuspect remembers the check of a marker that cannot be deleted, so that it is not new at every audit.
func (u *Uploader) clearSuspect(ctx context.Context, l *Log, suspect ids.Range) {
	if u.setFailure(suspect, nil); l.clearSuspect(ctx, suspect) {
		delete(u.audit.checks, suspect)
	}
}
