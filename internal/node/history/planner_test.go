package history

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestExtendedRangesStartAtTheirTrueOffset(t *testing.T) {
	checkpoint, inside, saved := ids.Point{Position: 1000, Offset: 20}, ids.Point{Position: 1200, Offset: 23}, ids.Point{Position: 1500, Offset: 26}
	detached, added := ids.Range{End: ids.Point{Position: 400, Offset: 7}}, ids.Range{First: checkpoint, End: saved}
	for name, test := range map[string]struct {
		account  wire.Account
		expected ids.RangeSet
	}{
		"empty log":                       {wire.Account{End: checkpoint.Position}, ids.RangeSet{added}},
		"empty log with a detached range": {wire.Account{Has: ids.RangeSet{detached}, End: checkpoint.Position}, ids.RangeSet{detached, added}},
		"log that ends inside a segment":  {wire.Account{Has: ids.RangeSet{{End: inside}}, End: inside.Position}, ids.RangeSet{{End: saved}}},
	} {
		if actual := extendRanges(&test.account, checkpoint, saved); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the ranges are %v, expected %v", name, actual, test.expected)
		}
	}
}

// testTerm is a term of n1, which stores offsets 700 to 1050. By the ledger that it inherits, n3 has 200 to 400.
type testTerm struct {
	*Planner
	Cluster
}

func startTerm(edit func(*topology.Configuration)) *testTerm {
	r := newReplica()
	edit(r.Configuration)
	k := newKeeper(r, &fakeLog{first: 700, end: 1050})
	k.SetLedger(&wire.Ledger{Epoch: 4, Saved: r.Saved.Position, Accounts: []wire.Account{{Member: 3, Name: "n3", Epoch: 2, EmptyEpoch: 1, Has: makeRanges(200, 400), End: 4000}}})
	term := &testTerm{NewPlanner(r.Now, k, r.Saved.Position, time.Second), Cluster{Replica: *r, IsSavedKnown: true}}
	for index := range r.Configuration.Members[1:] {
		term.Standbys = append(term.Standbys, Standby{Member: &r.Configuration.Members[1+index], Ack: &wire.Ack{}})
	}
	term.update()
	term.attach(0, &fakeLog{first: 700, end: 1050}, 1)
	return term
}

func (t *testTerm) update() []Order {
	return t.Update(&t.Cluster, t.keeper.DescribeHolding(&t.Replica), "", nil)
}

func (t *testTerm) attach(index int, log *fakeLog, emptyEpoch ids.Epoch) {
	s, state := &t.Standbys[index], log.GetState()
	s.Holding = NewKeeper(&t.Replica, log, &Stored{EmptyEpoch: emptyEpoch}).DescribeHolding(&t.Replica)
	s.Ack, s.IsAttached, s.IsCaughtUp = &wire.Ack{First: state.First, Received: state.End, Durable: state.End, FreeBytes: 1 << 40}, true, true
	t.HandleAttached(&t.Replica, s, nil)
	t.update()
}

// lengthenWindow sets until_trim, with a baseline from while n3 was silent.
func lengthenWindow(c *topology.Configuration) {
	c.Policy.History = topology.HistoryWindow{UntilTrim: true}
	window := topology.ScopedWindow{HistoryWindow: c.Policy.History, Scope: topology.ScopeTrimmed}
	c.Baseline = topology.Baseline{Windows: []topology.BaselineWindow{{ScopedWindow: window}}, Absent: makeRanges(0, 700)}
}

func TestReturningHolderHasLostOnlyWhatItCannotHaveReleased(t *testing.T) {
	for name, test := range map[string]struct {
		log        fakeLog
		emptyEpoch ids.Epoch
		lost       ids.RangeSet
	}{
		"intact disk":                {fakeLog{first: 200, end: 400}, 1, nil},
		"release before the window":  {fakeLog{first: 300, end: 400}, 1, nil},
		"old image":                  {fakeLog{first: 200, end: 300}, 1, makeRanges(300, 400)},
		"damaged first segment":      {fakeLog{first: 200, end: 400, damaged: makeRanges(200, 300)}, 1, makeRanges(200, 300)},
		"empty disk":                 {fakeLog{}, 5, makeRanges(200, 700)}, // The primary has released up to 700, so n3 had that.
		"empty disk that has joined": {fakeLog{first: 1000, end: 1050}, 4, makeRanges(200, 700)},
	} {
		term := startTerm(lengthenWindow)
		if term.attach(1, &test.log, test.emptyEpoch); !slices.Equal(term.plan.Lost, test.lost) {
			t.Errorf("%s: %v is lost, expected %v", name, term.plan.Lost, test.lost)
		}
		change, _ := term.FindChange(&term.Cluster)
		if change.Kind != topology.KindSetBaseline || len(change.Absent.Intersect(test.lost)) > 0 {
			t.Errorf("%s: the change is %s with the absent log %v, expected a baseline that owes what n3 had", name, change.Kind, change.Absent)
		}
	}
}

func TestLogOfARemovedHolderIsLostToAWindowThatPrecededTheRemoval(t *testing.T) {
	for removedIn, expected := range map[ids.Epoch]ids.RangeSet{3: nil, 5: makeRanges(200, 400)} {
		term := startTerm(func(c *topology.Configuration) {
			lengthenWindow(c)
			c.Members[0].WindowsEpoch, c.Members, c.Tombstones = 4, c.Members[:2], []topology.Tombstone{{Member: c.Members[2], Removed: removedIn}}
		})
		if !slices.Equal(term.plan.Lost, expected) {
			t.Errorf("after a removal in epoch %d, %v is lost, expected %v", removedIn, term.plan.Lost, expected)
		}
	}
}

// An earlier primary may have measured the log to be older, and released it.
func TestNewPrimaryInventsNoLossAtTheStartOfAnAgeWindow(t *testing.T) {
	for age, expected := range map[time.Duration]ids.RangeSet{59 * time.Minute: nil, 30 * time.Minute: makeRanges(0, 700)} {
		term := startTerm(func(c *topology.Configuration) { c.Members = c.Members[:2] })
		term.keeper.ages = decodeAges(term.Now, []wire.LogAge{{Position: 7000, Offset: 700, Age: age}})
		term.Configuration.Policy.History = topology.HistoryWindow{Age: time.Hour}
		term.Configuration.Baseline.Windows[0].HistoryWindow = term.Configuration.Policy.History
		if term.update(); !slices.Equal(term.plan.Lost, expected) {
			t.Errorf("of log that is %v old, %v is lost, expected %v", age, term.plan.Lost, expected)
		}
	}
}

func TestOthersKeepLogThatIsDamagedInAnUnfinishedSegment(t *testing.T) {
	term := startTerm(func(c *topology.Configuration) {
		c.Policy.History.Bytes, c.Members[2].History = 1, &topology.HistoryWindow{Bytes: 3000}
	})
	term.attach(1, &fakeLog{first: 700, end: 1050, damaged: makeRanges(1000, 1050)}, 1)
	if keepFrom := term.update()[0].Limits.KeepFrom; keepFrom != makePoint(1000).Position {
		t.Errorf("n2 keeps the log from position %d, expected that of offset 1000", keepFrom)
	}
}

func TestHoldIsDroppedOnlyPastTheLimitAndAfterTheTimeToReport(t *testing.T) {
	for _, test := range []struct {
		maxHoldBytes int64
		termAge      time.Duration
		isDropped    bool
	}{{1000, 0, false}, {1000, time.Second, true}, {9000, time.Hour, false}, {0, time.Hour, false}} {
		term := startTerm(func(c *topology.Configuration) { c.Policy.MaxHoldBytes = test.maxHoldBytes })
		term.Now = term.Now.Add(test.termAge)
		if change, _ := term.FindChange(&term.Cluster); (change.Kind == topology.KindDropHold) != test.isDropped {
			t.Errorf("%+v: the change is %q", test, change.Kind)
		}
	}
}

// The next primary adds to that account all log from its end on.
func TestAccountOfARestartedPrimaryEndsInsideItsLog(t *testing.T) {
	term := startTerm(func(*topology.Configuration) {})
	term.Saved, term.IsSavedKnown = ids.Point{}, false
	term.update()
	ledger := term.keeper.GetLedger()
	if own, silent := ledger.FindAccount("n1"), ledger.FindAccount("n3"); own.End != makePoint(700).Position || !slices.Equal(silent.Has, makeRanges(200, 400)) {
		t.Errorf("the accounts are %+v and %+v", own, silent)
	}
}

func TestSilentMemberMayHaveAnyEarlierLogIfTheLedgerMissedAnEpoch(t *testing.T) {
	for startEpoch, expected := range map[ids.Term]ids.Offset{5: 200, 6: 0} {
		term := startTerm(func(c *topology.Configuration) { lengthenWindow(c); c.Epoch, c.Term = 6, startEpoch })
		if actual := term.plan.Unavailable.GetFirst().Offset; actual != expected {
			t.Errorf("in term %d, the unavailable log starts at offset %d, expected %d", startEpoch, actual, expected)
		}
	}
}

func TestOfferedLogIsPendingUntilTheReportReflectsTheOrder(t *testing.T) {
	term := startTerm(lengthenWindow)
	s := &term.Standbys[0]
	term.attach(0, &fakeLog{first: 1000, end: 1050}, 1)
	term.update()
	term.keeper.log.Release(s.Holding.First)
	for _, expected := range []bool{true, true, false} {
		if !expected {
			s.AnsweredUntil = term.Now.Add(time.Millisecond)
		}
		term.update()
		if _, isPending := term.plan.Find(s.ID).Pending.FindOffset(800); isPending != expected {
			t.Fatalf("with AnsweredUntil %v, offset 800 is pending: %t, expected %t", s.AnsweredUntil, isPending, expected)
		}
	}
}

func TestArchivedHoldOfAnEarlierReleaseStaysInTheArchive(t *testing.T) {
	term := startTerm(func(c *topology.Configuration) {
		c.Policy.MaxHoldBytes, c.Policy.Archive.URL, c.Policy.Archive.Age, c.Archive.ID = 1000, "file:///archive", time.Second, "archive-1"
		window := topology.ScopedWindow{HistoryWindow: c.GetArchiveWindow(), Scope: topology.ScopeArchive}
		c.Baseline.Windows = append(c.Baseline.Windows, topology.BaselineWindow{ScopedWindow: window})
		if err := json.Unmarshal([]byte(`{"archive_hold": 4000}`), &c.Members[2]); err != nil {
			t.Fatal(err)
		}
	})
	term.keeper.SetLedger(nil)
	term.keeper.UpdateAges(&term.Replica)
	term.Planner, term.Now = NewPlanner(term.Now, term.keeper, 7000, time.Second), term.Now.Add(time.Minute)
	archive := retention.Holder{Account: wire.Account{Archive: "archive-1", Epoch: 5, Has: makeRanges(300, 1000), End: 10000}, Contact: retention.Confirmed}
	term.Update(&term.Cluster, term.keeper.DescribeHolding(&term.Replica), "archive-1", &archive)
	if dropped, reason := term.findExcessiveHold(&term.Cluster); dropped != nil {
		t.Errorf("%s loses its hold: %s", dropped.Name, reason)
	}
	if keepFrom := term.plan.Find(topology.ArchiveHolder).KeepFrom; keepFrom != 4000 {
		t.Errorf("the archive keeps the log from position %d, expected 4000", keepFrom)
	}
}

func TestDamageThatPrecedesTheBaselineIsALoss(t *testing.T) {
	term := startTerm(func(c *topology.Configuration) {
		c.Members, c.Baseline = c.Members[:2], topology.Baseline{}
		c.Members[1].History = &topology.HistoryWindow{UntilTrim: true}
	})
	damaged := makeRanges(300, 400)
	term.attach(0, &fakeLog{first: 200, end: 1050, damaged: damaged}, 1)
	if change, _ := term.FindChange(&term.Cluster); !slices.Equal(term.plan.Lost, damaged) || len(change.Absent.Intersect(damaged)) > 0 {
		t.Errorf("%v is lost and %v is absent from the baseline, expected the loss of %v", term.plan.Lost, change.Absent, damaged)
	}
}

func TestMembersKeepTheLogOfAnObjectWhileItsReadStalls(t *testing.T) {
	term := startTerm(func(c *topology.Configuration) { c.Policy.Archive.URL, c.Archive.ID = "s3://bucket", "id" })
	term.attach(1, &fakeLog{first: 700, end: 1050}, 1)
	archive := retention.Holder{Account: wire.Account{Has: makeRanges(0, 1000), End: 10000, Archive: "id", Epoch: term.getEpoch()}, Contact: retention.Confirmed}
	for expected, stalled := range map[ids.Position]ids.RangeSet{10000: makeRanges(100, 200), 8000: makeRanges(800, 900)} {
		archive.Stalled = stalled
		if actual := term.Update(&term.Cluster, term.keeper.DescribeHolding(&term.Replica), "id", &archive)[0].Limits.KeepFrom; actual != expected {
			t.Errorf("with a stalled read of %v, KeepFrom is %d, expected %d", stalled, actual, expected)
		}
	}
}

func TestArchiveIsChargedWithTheLogThatAStalledReadRetains(t *testing.T) {
	term := startTerm(func(c *topology.Configuration) {
		c.Policy.History, c.Policy.Archive.URL, c.Archive.ID = topology.HistoryWindow{Bytes: 1000}, "s3://bucket", "id"
	})
	term.attach(1, &fakeLog{first: 700, end: 1050}, 1)
	archive := retention.Holder{Account: wire.Account{Has: makeRanges(0, 1000), End: 10000, Archive: "id", Epoch: term.getEpoch()}, Contact: retention.Confirmed, Stalled: makeRanges(800, 900)}
	term.Update(&term.Cluster, term.keeper.DescribeHolding(&term.Replica), "id", &archive)
	if heldBytes := term.MeasureArchiveHold(term.Saved); heldBytes != 2500 {
		t.Errorf("the archive is charged with %d bytes, expected 2500", heldBytes)
	}
}

func TestMemberThatNeedsAResyncIsChargedWithLogThatAwaitsTheBaseline(t *testing.T) {
	term := startTerm(func(c *topology.Configuration) {
		c.Policy.History = topology.HistoryWindow{Bytes: 1000}
		c.Members[2].State, c.Members[2].History = topology.StateNeedsResync, &topology.HistoryWindow{UntilTrim: true}
	})
	requireCharge := func(keepFrom ids.Point, heldBytes int64) {
		t.Helper()
		status := wire.PrimaryStatus{Standbys: make([]wire.StandbyStatus, len(term.Standbys))}
		term.FillStatus(&term.Cluster, &status)
		require.Equal(t, "the primary's KeepFrom", term.keeper.limits.KeepFrom, keepFrom.Position)
		require.Equal(t, "HeldBytes of n3", status.Standbys[1].HeldBytes, heldBytes)
	}
	requireCharge(makePoint(700), measureDistance(makePoint(700).Position, makePoint(950).Position))

	term.Configuration.Baseline = term.plan.Baseline
	term.update()
	requireCharge(makePoint(1050), 0)
}

func TestHolderThatWasEmptyHasLostLogOnlyWithItsDisk(t *testing.T) {
	for name, test := range map[string]struct {
		disk ids.DiskID
		log  fakeLog
		lost ids.RangeSet
	}{
		"same disk":                  {"old", fakeLog{first: 700, end: 1050}, nil},
		"same disk, empty again":     {"old", fakeLog{}, makeRanges(0, 700)},
		"other disk that has joined": {"new", fakeLog{first: 1000, end: 1050}, makeRanges(0, 700)},
	} {
		term := startTerm(lengthenWindow)
		*term.keeper.ledger.FindAccount("n3") = wire.Account{Member: 3, Name: "n3", Epoch: 2, EmptyEpoch: 2, EmptyDisk: "old"}
		term.Standbys[1].Disk = test.disk
		if term.attach(1, &test.log, 3); !slices.Equal(term.plan.Lost, test.lost) {
			t.Errorf("%s: %v is lost, expected %v", name, term.plan.Lost, test.lost)
		}
	}
}
