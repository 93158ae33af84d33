package topology

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/units"
)

// newHistoryConfiguration keeps 1 GiB everywhere, and 30 days on east-1 (4) and west-1 (5).
func newHistoryConfiguration(t *testing.T) *Configuration {
	t.Helper()
	current := newRunningConfiguration(t)
	current.Policy.History, current.Policy.SyncStandbys = HistoryWindow{Bytes: units.GiB}, 1
	current.Members[3].History, current.Members[4].History = &HistoryWindow{Age: 30 * units.Day}, &HistoryWindow{Age: 30 * units.Day}
	return current
}

func makeCopy(member ids.MemberID, first, end ids.Offset, isComplete bool) Copy {
	return Copy{
		Member: member, Epoch: 1, OffsetRange: OffsetRange{first, end}, IsComplete: isComplete, IsCurrent: member <= 3,
		PolicyFirst: 900, Span: HistoryWindow{Bytes: 10 * units.GiB, Age: 10 * units.Day},
	}
}

func TestChangesKeepTheLastCopy(t *testing.T) {
	primary, subject := makeCopy(1, 900, 1000, true), makeCopy(5, 100, 1000, true)
	synchronous, lagging := subject, subject
	synchronous.IsCurrent, lagging.End, lagging.PolicyFirst = true, 200, 100
	remove, resync := Change{Kind: KindRemoveStandby}, Change{Kind: KindResyncStandby}
	withGap := makeCopy(5, 950, 1000, false)
	withGap.Detached = []OffsetRange{{100, 300}}
	replacement := withGap
	replacement.Member = 4
	setWindow := func(value string) Change { return Change{Kind: KindSetMember, Key: "history", Value: value} }
	for _, test := range []struct {
		name   string
		change Change
		copies []Copy
		lost   string
	}{
		{"removal", remove, []Copy{primary, subject}, "offsets 100 to 899"},
		{"node that knows no saved offset", remove, []Copy{primary, {Member: 5, Epoch: 1, StoredEnd: 50}}, "offsets 0 to 49"},
		{"resync, which detaches the log", resync, []Copy{primary, subject}, ""},
		{"detached range", remove, []Copy{primary, withGap}, "offsets 100 to 299"},
		{"detached range that the replacement has", remove, []Copy{primary, withGap, replacement}, ""},
		{"default window", setWindow("default"), []Copy{primary, subject}, "offsets 100 to 899"},
		{"default window of the only reachable node", setWindow("default"), []Copy{synchronous}, "offsets 100 to 899"},
		{"default window of a node that lags", setWindow("default"), []Copy{primary, lagging}, "offsets 100 to 199"},
		{"shorter window", setWindow("1d"), []Copy{primary, subject}, "offsets 100 to 899"},
		{"window in another unit", setWindow("2GiB"), []Copy{primary, subject}, "offsets 100 to 899"},
		{"shorter window that releases nothing yet", setWindow("20d"), []Copy{primary, subject}, ""},
		{"longer window without evidence", setWindow("60d"), nil, ""},
		{"replacement that joined later", remove, []Copy{primary, subject, makeCopy(4, 600, 1000, false)}, "offsets 100 to 599"},
		{"replacement that lags", remove, []Copy{primary, subject, makeCopy(4, 100, 700, true)}, "offsets 700 to 899"},
		{"equal window that expired a segment earlier", remove, []Copy{primary, subject, makeCopy(4, 110, 990, true)}, ""},
		{"unreachable subject", remove, []Copy{primary}, "offsets 0 to 899"},
		{"unreachable subject with a complete peer", remove, []Copy{primary, makeCopy(4, 100, 990, true)}, ""},
		{"report from before the window grew", remove, []Copy{primary, {Member: 5, OffsetRange: OffsetRange{50, 50}, IsComplete: true}}, "offsets 0 to 49"},
		{"no evidence", remove, nil, "offsets 0 to the end"},
	} {
		t.Run(test.name, func(t *testing.T) {
			current, change := newHistoryConfiguration(t), test.change
			change.Name, change.Copies = "west-1", test.copies
			if _, err := Apply(current, change); (err != nil) != (test.lost != "") || err != nil && !strings.Contains(err.Error(), test.lost+", which") {
				t.Errorf("expected the loss of %q, actual %v", test.lost, err)
			}
			change.AllowHistoryLoss = true
			if _, err := Apply(current, change); err != nil {
				t.Errorf("refused despite allow_history_loss: %v", err)
			}
		})
	}
}

func TestTwoChangesCannotCountOnEachOther(t *testing.T) {
	for _, first := range []Change{{Kind: KindRemoveStandby}, {Kind: KindSetMember, Key: "history", Value: "default"}} {
		copies := []Copy{makeCopy(1, 900, 1000, true), makeCopy(4, 100, 1000, true), makeCopy(5, 100, 1000, true)}
		first.Name, first.Copies = "east-1", copies
		next, err := Apply(newHistoryConfiguration(t), first)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Apply(next, Change{Kind: KindRemoveStandby, Name: "west-1", Copies: copies}); err == nil {
			t.Errorf("after %s of east-1, the removal of west-1 counted on it", first.Kind)
		}
	}
}

func TestAssessCopiesAgreesWithCountingEachOffset(t *testing.T) {
	current, random := newHistoryConfiguration(t), rand.New(rand.NewPCG(1, 2))
	const offsetCount = 12
	for range 2000 {
		var copies []Copy
		for _, member := range current.Members {
			bounds := OffsetRange{ids.Offset(random.IntN(offsetCount)), ids.Offset(random.IntN(offsetCount))}
			copies = append(copies, Copy{Member: member.ID, Epoch: current.Epoch, OffsetRange: bounds})
		}
		lost, evidence := current.AssessCopies(&current.Members[0], copies)
		if repeated, _ := current.AssessCopies(&current.Members[0], evidence); !slices.Equal(repeated, lost) {
			t.Fatalf("copies %v lose %v, but their evidence %v loses %v", copies, lost, evidence, repeated)
		}
		for offset := range ids.Offset(offsetCount) {
			contains := func(r OffsetRange) bool { return r.First <= offset && offset < r.End }
			expected := contains(copies[0].OffsetRange) && !slices.ContainsFunc(copies[1:], func(other Copy) bool { return contains(other.OffsetRange) })
			if slices.ContainsFunc(lost, contains) != expected {
				t.Fatalf("copies %v lose %v, which is wrong for offset %d", copies, lost, offset)
			}
		}
	}
}

func TestWindowNeedsItsUnit(t *testing.T) {
	for _, text := range []string{"30", " 30 ", "2592000", "1.5", "30M", "30 M "} {
		if window, err := ParseHistoryWindow(text); err == nil {
			t.Errorf("history %q was read as %+v", text, window)
		}
	}
	for value, expected := range map[string]int64{"500": 0, "500B": 500, "1gb": 1e9, "1 GiB": units.GiB, "1073741824": units.GiB, "2GiB\r": 2 * units.GiB} {
		for _, key := range []string{"history_bytes", "max_hold_bytes"} {
			var actual int64
			if next, err := Apply(newRunningConfiguration(t), Change{Kind: KindSetPolicy, Key: key, Value: value}); err == nil {
				actual = next.Policy.History.Bytes + next.Policy.MaxHoldBytes
			}
			if actual != expected {
				t.Errorf("%s = %q: expected %d bytes, actual %d", key, value, expected, actual)
			}
		}
	}
}

func TestLongerPolicyDoesNotReplaceTheHistoryOfAnUnreachableMember(t *testing.T) {
	current := newHistoryConfiguration(t)
	current.Policy.History = HistoryWindow{UntilTrim: true}
	for isComplete, expected := range map[bool][]OffsetRange{false: {{0, 900}}, true: nil} {
		change := Change{Kind: KindRemoveStandby, Name: "west-1", Copies: []Copy{makeCopy(1, 900, 1000, isComplete)}}
		if actual := current.FindHistoryLoss(change); !slices.Equal(actual, expected) {
			t.Errorf("with IsComplete %t on the primary, the removal loses %v, expected %v", isComplete, actual, expected)
		}
	}
}

func TestRemovalKeepsTheLastCopyOfHeldLog(t *testing.T) {
	// Every window starts at offset 900, and main-2 stores the log from offset 100 for a hold.
	subject, complete := makeCopy(2, 900, 1000, true), makeCopy(1, 900, 1000, true)
	subject.StoredFirst, complete.StoredFirst = 100, 200
	joiner, paused, detached := complete, makeCopy(4, 300, 300, true), subject
	joiner.StoredFirst, joiner.IsBackfilling = 800, true
	detached.StoredFirst, detached.StoredDetached = 850, []OffsetRange{{100, 400}}
	for name, test := range map[string]struct {
		reports  []Copy
		expected []OffsetRange
	}{
		"complete peer":                   {[]Copy{subject, complete}, nil},
		"peer that backfills":             {[]Copy{subject, joiner}, []OffsetRange{{100, 800}}},
		"complete peer that lags":         {[]Copy{subject, joiner, paused}, []OffsetRange{{300, 800}}},
		"detached range":                  {[]Copy{detached, joiner}, []OffsetRange{{100, 400}}},
		"silent subject":                  {[]Copy{joiner, makeCopy(4, 0, 1000, true)}, nil},
		"silent subject and lagging peer": {[]Copy{paused}, []OffsetRange{{300, UnboundedOffset}}},
	} {
		current := newHistoryConfiguration(t)
		change := Change{Kind: KindRemoveStandby, Name: current.Members[1].Name, Copies: current.SelectEvidence(&current.Members[1], test.reports)}
		if actual := current.FindHistoryLoss(change); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the removal loses %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestMemberThatMayLoseItsLogIsNoCopy(t *testing.T) {
	copies := []Copy{makeCopy(1, 0, 1000, true), makeCopy(4, 600, 1000, false), makeCopy(5, 100, 1000, true)}
	current := newHistoryConfiguration(t)
	if lost, _ := current.AssessCopies(&current.Members[4], copies); !slices.Equal(lost, []OffsetRange{{100, 600}}) {
		t.Errorf("the removal loses %v, expected what the replacement lacks although a shorter window still has it", lost)
	}
	current.Members[3].Retiring, copies[0].First, copies[1].First = true, 900, 100
	if lost, _ := current.AssessCopies(&current.Members[4], copies); len(lost) == 0 {
		t.Error("the copy of a retiring member was counted")
	}
}

func TestUnreachableMemberNeedsAPeerThatHasFinishedItsBackfill(t *testing.T) {
	current, peer := newHistoryConfiguration(t), makeCopy(1, 900, 1000, false)
	for isBackfilling, expected := range map[bool][]OffsetRange{true: {{0, 900}}, false: nil} {
		peer.IsBackfilling = isBackfilling
		if actual, _ := current.AssessCopies(&current.Members[2], current.SelectEvidence(&current.Members[2], []Copy{peer})); !slices.Equal(actual, expected) {
			t.Errorf("with IsBackfilling %t, the removal loses %v, expected %v", isBackfilling, actual, expected)
		}
	}
}
