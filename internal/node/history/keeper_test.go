package history

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// The tests' log has records of 10 bytes, in segments of 100 records.
const segmentRecords = 100

func makePoint(offset ids.Offset) ids.Point {
	return ids.Point{Position: ids.Position(10 * offset), Offset: offset}
}

func makeRanges(bounds ...ids.Offset) (set ids.RangeSet) {
	for pair := range slices.Chunk(bounds, 2) {
		set = set.Union(ids.NewRangeSet(ids.Range{First: makePoint(pair[0]), End: makePoint(pair[1])}))
	}
	return set
}

// fakeLog stores the offsets from first to end. damaged holds whole segments.
type fakeLog struct {
	Log
	first, end ids.Offset
	damaged    ids.RangeSet
}

func (l *fakeLog) GetState() wal.State {
	return wal.State{First: makePoint(l.first), Stored: makePoint(l.end), Durable: makePoint(l.end), End: makePoint(l.end)}
}

func (l *fakeLog) GetFreeBytes() int64        { return 1 << 40 }
func (l *fakeLog) ListDetached() []ids.Range  { return nil }
func (l *fakeLog) ListSuspected() []ids.Range { return nil }

func (l *fakeLog) ListUnstoredReleases() ids.RangeSet { return nil }

func (l *fakeLog) GetDamageAfter(position ids.Position) (from, to ids.Position, found bool) {
	later := l.damaged.SelectFrom(ids.Point{Position: position})
	return later.GetFirst().Position, later.GetEnd().Position, len(later) > 0
}

func (l *fakeLog) FindSegmentStart(position ids.Position) ids.Point {
	return makePoint(max(l.first, min(l.end, ids.Offset(position/10))/segmentRecords*segmentRecords))
}

func (l *fakeLog) FindSegment(position ids.Position) (bounds ids.Range, isFound bool) {
	start := l.FindSegmentStart(position)
	return ids.Range{First: start, End: makePoint(start.Offset + segmentRecords)}, start.Position <= position && start.Offset+segmentRecords <= l.end
}

func (l *fakeLog) FindReleaseLimit(offset ids.Offset) ids.Position {
	if offset < l.first {
		return 0
	}
	return l.FindSegmentStart(makePoint(offset).Position).Position
}

func (l *fakeLog) ListIntactRanges(limit ids.Position) []ids.Range {
	return makeRanges(l.first, l.FindSegmentStart(limit).Offset).Subtract(l.damaged)
}

func (*fakeLog) SetHeldBytes(int64) {}

func (l *fakeLog) Release(before ids.Position) { l.first = l.FindSegmentStart(before).Offset }

// newReplica is n1 of three in epoch 5, with a window of 300 records that ends at offset 1050.
func newReplica() *Replica {
	configuration := &topology.Configuration{
		Epoch: 5, Term: 5, LogKind: topology.LogKindRecords, CommitSet: []topology.Process{{Member: 1}},
		Policy: topology.Policy{History: topology.HistoryWindow{Bytes: 3000}, SegmentBytes: 10 * segmentRecords},
	}
	configuration.Baseline.Windows = []topology.BaselineWindow{{ScopedWindow: configuration.ListWindows()[0]}}
	for index, name := range []string{"n1", "n2", "n3"} {
		configuration.Members = append(configuration.Members, topology.Member{ID: ids.MemberID(index + 1), Name: name, State: topology.StateActive})
	}
	return &Replica{Now: time.Unix(1e9, 0), Configuration: configuration, Member: &configuration.Members[0], Saved: makePoint(1050)}
}

func newKeeper(r *Replica, log *fakeLog) *Keeper { return NewKeeper(r, log, &Stored{}) }

// The node has just copied its log, and has no sample of its age.
func TestLatestStartOfAnAgeWindowAllowsForUnknownAges(t *testing.T) {
	for isStale, expected := range map[bool]ids.Point{false: makePoint(700), true: makePoint(1050)} {
		r := newReplica()
		r.Configuration.Policy.History = topology.HistoryWindow{Age: time.Second}
		k := NewKeeper(r, &fakeLog{first: 700, end: 1050}, &Stored{})
		if actual := k.DescribeCopy(r, r.Saved.Position, isStale, false).LatestPolicyStart; actual != expected {
			t.Errorf("with isStale %t, the window starts at %v at the latest, expected %v", isStale, actual, expected)
		}
	}
}

func TestReleaseStopsAtTheEarliestClaim(t *testing.T) {
	unbounded := ids.UnboundedPoint.Position
	for name, test := range map[string]struct {
		limits   wire.Limits
		expected ids.Offset
	}{
		"own window":                 {wire.Limits{Epoch: 5, KeepFrom: unbounded, PolicyFrom: unbounded}, 700},
		"primary's measure of it":    {wire.Limits{Epoch: 5, KeepFrom: unbounded, PolicyFrom: 6500}, 600},
		"hold of another member":     {wire.Limits{Epoch: 5, KeepFrom: 2500, PolicyFrom: 7500}, 200},
		"limits of an earlier epoch": {wire.Limits{Epoch: 4, KeepFrom: unbounded, PolicyFrom: 7500}, 0},
	} {
		r, log := newReplica(), &fakeLog{end: 1050}
		k := newKeeper(r, log)
		k.SetLimits(test.limits)
		if k.ReleaseLog(r); log.first != test.expected {
			t.Errorf("%s: the log starts at offset %d, expected %d", name, log.first, test.expected)
		}
	}
}

// limitedLog has little free space.
type limitedLog struct {
	fakeLog
	freeBytes int64
}

func (l *limitedLog) GetFreeBytes() int64 { return l.freeBytes }

func TestLaggingStandbyReleasesEarlyOnlyIfItsBacklogDoesNotFit(t *testing.T) {
	for freeBytes, expected := range map[int64]ids.Offset{100_000: 0, 40_000: 700} {
		r, log := newReplica(), &limitedLog{fakeLog{end: 1050}, freeBytes}
		r.Progress = Progress{RequiredEnd: r.Saved.Position + 50_000, WriteBytesPerSecond: 50_000} // The backlog of a reconnection looks like one second's writes.
		k := NewKeeper(r, log, &Stored{})
		k.SetLimits(wire.Limits{Epoch: 5, KeepFrom: ids.UnboundedPoint.Position, PolicyFrom: ids.UnboundedPoint.Position})
		if k.ReleaseLog(r); log.first != expected {
			t.Errorf("with %d free bytes, the log starts at offset %d, expected %d", freeBytes, log.first, expected)
		}
	}
}

func TestLaggingStandbyReportsTheHoldOfItsOwnLog(t *testing.T) {
	r := newReplica()
	k := newKeeper(r, &fakeLog{end: 1050})
	k.SetLimits(wire.Limits{Epoch: 5})
	for _, step := range []struct{ held, requiredEnd, expected ids.Offset }{{100, 1000, 100}, {200, 1050, 200}, {900, 2000, 200}} {
		k.SetDirectory(&wire.Directory{Epoch: 5, HeldOffset: &step.held})
		r.Progress.RequiredEnd = makePoint(step.requiredEnd).Position
		if k.ReleaseLog(r); *k.DescribeLastPlan().HeldOffset != step.expected {
			t.Errorf("after %+v, the held offset is %d", step, *k.DescribeLastPlan().HeldOffset)
		}
	}
}

func TestNodeIsCompleteOnlyByThePrimarysWord(t *testing.T) {
	offer := func(bounds ...ids.Offset) []wire.Source {
		return []wire.Source{{Member: 2, Holding: wire.Holding{Ranges: makeRanges(bounds...)}}}
	}
	for name, test := range map[string]struct {
		log               fakeLog
		directory         wire.Directory
		missing, unusable ids.RangeSet
		isComplete        bool
	}{
		"whole window":            {log: fakeLog{first: 700}, isComplete: true},
		"nothing is offered":      {log: fakeLog{first: 900}},
		"the rest is absent":      {log: fakeLog{first: 900}, directory: wire.Directory{Absent: makeRanges(0, 900)}, isComplete: true},
		"the rest is offered":     {log: fakeLog{first: 900}, directory: wire.Directory{Sources: offer(800, 900), Absent: makeRanges(0, 800)}, missing: makeRanges(800, 900)},
		"damaged segment":         {log: fakeLog{first: 700, damaged: makeRanges(800, 900)}, directory: wire.Directory{Sources: offer(700, 900)}, missing: makeRanges(800, 900)},
		"only its start survives": {fakeLog{first: 700, damaged: makeRanges(800, 900)}, wire.Directory{Sources: offer(700, 820), Absent: makeRanges(820, 900)}, nil, makeRanges(800, 820), true},
	} {
		r := newReplica()
		test.log.end, test.directory.SharedFrom = 1050, ids.UnboundedPoint.Position
		k := newKeeper(r, &test.log)
		k.SetDirectory(&test.directory)
		needs := k.UpdateNeeds(r)
		if unusable := k.DescribeHolding(r).Unusable; !slices.Equal(needs.Missing, test.missing) || needs.IsComplete != test.isComplete || !slices.Equal(unusable, test.unusable) {
			t.Errorf("%s: the needs are %+v, and %v is unusable", name, needs, unusable)
		}
	}
}

func TestCatalogCallsReleasedOnlyWhatNobodyClaims(t *testing.T) {
	markers := ids.RangeSet{{First: ids.Point{Position: 8990, Offset: 900}, End: makePoint(900)}}
	unknownEnd := ids.RangeSet{{First: makePoint(880), End: ids.Point{Position: 8900, Offset: 850}}}
	for name, test := range map[string]struct {
		directory                  *wire.Directory
		firstClaimed, firstOfReads ids.Offset
	}{
		"no directory":                 {nil, 500, 900},
		"absent before the window":     {&wire.Directory{Epoch: 5, Absent: makeRanges(0, 700)}, 700, 700},
		"absent inside the window":     {&wire.Directory{Epoch: 5, Absent: makeRanges(0, 800)}, 800, 800},
		"absent markers are no gap":    {&wire.Directory{Epoch: 5, Absent: makeRanges(0, 800).Union(markers)}, 800, 800},
		"a gap of unknown length":      {&wire.Directory{Epoch: 5, Absent: makeRanges(0, 800).Union(unknownEnd)}, 800, 800},
		"directory of a former window": {&wire.Directory{Epoch: 3, Absent: makeRanges(0, 900)}, 500, 500},
	} {
		r := newReplica()
		r.Member.WindowsEpoch = 4
		k := NewKeeper(r, &fakeLog{first: 900, end: 1050}, &Stored{Ages: []wire.LogAge{{Position: 5000, Offset: 500}}})
		k.SetDirectory(test.directory)
		k.UpdateCatalog(r, nil)
		c := k.GetCatalog(r)
		if !c.IsReleased(test.firstClaimed-1) || c.IsReleased(test.firstClaimed) || c.GetReadableFirst() != test.firstOfReads {
			t.Errorf("%s: claims start at offset %d, and reads at %d", name, c.GetOldestClaimed(), c.GetReadableFirst())
		}
	}
}

func TestOnlyAFirstReportIsStoredAtOnce(t *testing.T) {
	r := newReplica()
	k := newKeeper(r, &fakeLog{first: 700, end: 1050})
	for _, step := range []struct {
		account  wire.Account
		expected bool
	}{
		{wire.Account{Member: 2, IsUnknown: true}, false},
		{wire.Account{Member: 2, Has: makeRanges(200, 400)}, true},
		{wire.Account{Member: 2, Has: makeRanges(300, 900)}, false},
	} {
		k.TakeSnapshot(r)
		if k.SetLedger(&wire.Ledger{Accounts: []wire.Account{step.account}}); k.IsSnapshotDue(r) != step.expected {
			t.Errorf("after the account %+v, IsSnapshotDue is %t, expected %t", step.account, !step.expected, step.expected)
		}
	}
}

func TestNodeIsNotCompleteByADirectoryThatPrecedesANewMember(t *testing.T) {
	for first, expected := range map[ids.Offset]bool{700: true, 900: false} {
		r := newReplica()
		r.Configuration.Members[2].WindowsEpoch = 5
		k := newKeeper(r, &fakeLog{first: first, end: 1050})
		k.SetDirectory(&wire.Directory{Epoch: 4, SharedFrom: ids.UnboundedPoint.Position, Absent: makeRanges(0, first)})
		if actual := k.UpdateNeeds(r).IsComplete; actual != expected {
			t.Errorf("a log that starts at offset %d is complete: %t, expected %t", first, actual, expected)
		}
		k.UpdateCatalog(r, nil)
		if actual := new(k.GetCatalog(r)).GetReadableFirst(); actual > 700 {
			t.Errorf("in a log that starts at offset %d, a read starts at %d, expected at most 700", first, actual)
		}
	}
}

// unflushedLog has flushed its log only up to durable.
type unflushedLog struct {
	fakeLog
	durable ids.Offset
}

func (l *unflushedLog) GetState() wal.State {
	state := l.fakeLog.GetState()
	state.Stored, state.Durable = makePoint(l.durable), makePoint(l.durable)
	return state
}

func TestUnflushedLogIsNoCopy(t *testing.T) {
	r := newReplica()
	described := NewKeeper(r, &unflushedLog{fakeLog{first: 700, end: 1050}, 1020}, &Stored{}).DescribeCopy(r, r.Saved.Position, false, false)
	if actual := described.GetSavedRanges(); !slices.Equal(actual, makeRanges(700, 1020)) {
		t.Errorf("the copy counts for %v, expected offsets 700 to 1019", actual)
	}
}

func TestLogCopiedForTheArchiveIsKeptUnderEarlierLimits(t *testing.T) {
	r, log := newReplica(), &fakeLog{first: 200, end: 1050}
	k := newKeeper(r, log)
	k.SetLimits(wire.Limits{Epoch: 5, KeepFrom: 4000, PolicyFrom: 7500})
	k.SetDirectory(&wire.Directory{Epoch: 5, ArchiveHole: makeRanges(200, 400)})
	if k.ReleaseLog(r); log.first != 200 {
		t.Errorf("the log starts at offset %d, expected 200, the start of ArchiveHole", log.first)
	}
	k.SetDirectory(&wire.Directory{Epoch: 5})
	if k.ReleaseLog(r); log.first != 400 {
		t.Errorf("without an ArchiveHole the log starts at offset %d, expected 400", log.first)
	}
}
