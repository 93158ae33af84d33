package operator

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// offsetSet is a set of records: each of its positions equals its offset.
type offsetSet = ids.RangeSet

func newOffsetSet(first, end int) offsetSet {
	newPoint := func(offset int) ids.Point {
		return ids.Point{Position: ids.Position(offset), Offset: ids.Offset(offset)}
	}
	return ids.NewRangeSet(ids.Range{First: newPoint(max(first, 0)), End: newPoint(max(end, 0))})
}

func getBounds(r ids.Range) (first, end int) { return int(r.First.Offset), int(r.End.Offset) }

func formatOffsets(set offsetSet) string {
	var parts []string
	for _, r := range set {
		parts = append(parts, fmt.Sprintf("[%d, %d)", r.First.Offset, r.End.Offset))
	}
	return "offsets " + strings.Join(parts, " ")
}

const (
	unbounded = int(ids.UnboundedOffset)
	// maxStoredRecordBytes bounds the log that a record takes, with its share of headers and checkpoints.
	maxStoredRecordBytes = recordBytes * 5 / 4
	// clockTolerance covers the time between an append's start and its place in the log.
	clockTolerance = 500 * time.Millisecond
)

var untilTrim = topology.HistoryWindow{UntilTrim: true}

// promise is one history window, and the records that it covers.
type promise struct {
	description string
	window      topology.HistoryWindow
	// bounds excludes what was trimmed, or already gone when the window was set.
	bounds offsetSet
	// excused may be lost, because an operator allowed that or a limit forced it.
	excused offsetSet
	// unheld is the log from before a new archive's start that it has yet to store. It is required only while a member's window requires it.
	unheld offsetSet
}

// attempt is the start of an append of the records before end.
type attempt struct {
	end       int
	startedAt time.Time
}

// ledger derives what must be readable from the appends and the committed commands alone. Its
// windows are never longer than the true ones. A caller reads it after an observation, not before.
type ledger struct {
	policy *promise
	// own has the members with a window of their own.
	own map[string]*promise
	// archive is nil without archive_url.
	archive *promise
	// orphans are windows that ended without --allow-history-loss, so another must have taken over their records.
	orphans                      []*promise
	trimOffset, forcedTrimOffset int

	// mutex guards the fields that the writer changes.
	mutex    sync.Mutex
	savedEnd int
	attempts []attempt
}

func newLedger(window topology.HistoryWindow) *ledger {
	return &ledger{
		policy: &promise{description: "the policy's window", window: window, bounds: newOffsetSet(0, unbounded)},
		own:    map[string]*promise{}, attempts: []attempt{{}},
	}
}

func (l *ledger) recordAttempt(end int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if end > l.attempts[len(l.attempts)-1].end {
		l.attempts = append(l.attempts, attempt{end, time.Now()})
	}
}

func (l *ledger) recordSaved(end int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.savedEnd = max(l.savedEnd, end)
}

func (l *ledger) getSavedEnd() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.savedEnd
}

// findStart returns an offset from which window certainly covers every record now.
func (l *ledger) findStart(window topology.HistoryWindow) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case window.Bytes > 0:
		return l.attempts[len(l.attempts)-1].end - int(window.Bytes)/maxStoredRecordBytes
	case window.Age > 0:
		cutoff := time.Now().Add(clockTolerance - window.Age)
		return l.attempts[sort.Search(len(l.attempts), func(index int) bool { return l.attempts[index].startedAt.After(cutoff) })-1].end
	}
	return 0
}

// listCovered returns the saved records that p covers, excused or not.
func (l *ledger) listCovered(p *promise) offsetSet {
	if p == nil {
		return nil
	}
	return p.bounds.Intersect(newOffsetSet(l.findStart(p.window), l.getSavedEnd()))
}

// listRequired returns the records that some of promises require.
func (l *ledger) listRequired(promises ...*promise) (required offsetSet) {
	for _, p := range promises {
		if p == nil {
			continue
		}
		covered := l.listCovered(p).Subtract(p.excused)
		if len(p.unheld) > 0 {
			covered = covered.Subtract(p.unheld.Subtract(l.listRequired(l.listMemberPromises()...)))
		}
		required = required.Union(covered)
	}
	return required
}

func (l *ledger) listRequiredOf(member string) offsetSet {
	return l.listRequired(l.policy, l.own[member])
}

func (l *ledger) listMemberPromises() []*promise {
	promises := []*promise{l.policy}
	for _, name := range slices.Sorted(maps.Keys(l.own)) {
		promises = append(promises, l.own[name])
	}
	return promises
}

func (l *ledger) listPromises() []*promise {
	promises := slices.Concat(l.listMemberPromises(), l.orphans)
	if l.archive != nil {
		promises = append(promises, l.archive)
	}
	return promises
}

// newPromise starts a window at the oldest record from which the members' windows cover the log without a gap.
func (l *ledger) newPromise(description string, window topology.HistoryWindow, trimOffset int) *promise {
	end := l.getSavedEnd()
	first := end + maxAppendRecords
	if existing := l.listRequired(l.listMemberPromises()...); len(existing) > 0 && int(existing.GetEnd().Offset) >= end {
		first, _ = getBounds(existing[len(existing)-1])
	}
	return &promise{description: description, window: window, bounds: newOffsetSet(max(first, trimOffset), unbounded)}
}

// startArchive holds the policy's window for the archive, and no older log.
func (l *ledger) startArchive(window topology.HistoryWindow) {
	l.archive = l.newPromise("the archive's window", window, l.trimOffset)
	l.archive.unheld = l.archive.bounds.Intersect(newOffsetSet(0, l.getSavedEnd())).Subtract(l.listCovered(l.policy))
}

// setPolicy is an explicit deletion of what the new window does not cover.
func (l *ledger) setPolicy(window topology.HistoryWindow) {
	l.policy, l.orphans = l.newPromise(l.policy.description, window, l.trimOffset), nil
}

// setOwnWindow removes the member's window if window is nil. It returns the previous promise, or nil.
func (l *ledger) setOwnWindow(name string, window *topology.HistoryWindow) *promise {
	previous := l.own[name]
	switch {
	case window == nil:
		delete(l.own, name)
	case window.UntilTrim:
		l.own[name] = l.newPromise("the window of "+name, *window, l.trimOffset)
	default:
		l.own[name] = l.newPromise("the window of "+name, *window, l.forcedTrimOffset)
	}
	return previous
}

// addOrphan keeps requiring the records of ended before end.
func (l *ledger) addOrphan(ended *promise, end int) {
	if ended != nil {
		l.orphans = append(l.orphans, &promise{
			description: ended.description + ", which ended without --allow-history-loss", window: ended.window,
			bounds: l.listRequired(ended).Intersect(newOffsetSet(0, end)),
		})
	}
}

func (l *ledger) trim(offset int, isForced bool) {
	if l.trimOffset = max(l.trimOffset, offset); isForced {
		l.forcedTrimOffset = max(l.forcedTrimOffset, offset)
	}
	for _, p := range l.listPromises() {
		if isForced || p == l.policy || slices.Contains(l.orphans, p) || p != l.archive && p.window.UntilTrim {
			p.bounds = p.bounds.Subtract(newOffsetSet(0, offset))
		}
	}
}

func (l *ledger) excuse(set offsetSet, promises ...*promise) {
	for _, p := range promises {
		if p != nil {
			p.excused = p.excused.Union(set)
		}
	}
}
