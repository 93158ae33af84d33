package topology

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/units"
)

func TestOnlyALongerWindowNeedsANewBaseline(t *testing.T) {
	setPolicy := func(key, value string) Change { return Change{Kind: KindSetPolicy, Key: key, Value: value} }
	setWindow := func(value string) Change {
		return Change{Kind: KindSetMember, Name: "west-1", Key: "history", Value: value, AllowHistoryLoss: true}
	}
	policyWindow := ScopedWindow{HistoryWindow{Bytes: units.GiB}, ScopeTrimmed}
	for _, test := range []struct {
		name              string
		changes           []Change
		isComplete        bool
		keepsPolicyWindow bool
	}{
		{"shorter policy", []Change{setPolicy("history_bytes", "1MiB")}, true, false},
		{"longer policy", []Change{setPolicy("history_bytes", "2GiB")}, false, true},
		{"shorter, and then as before", []Change{setPolicy("history_bytes", "1MiB"), setPolicy("history_bytes", "1GiB")}, false, false},
		{"policy inside a member's window", []Change{setPolicy("history_age", "1d")}, true, false},
		{"shorter window of a member", []Change{setWindow("1d")}, true, true},
		{"member's window that outlasts a trim of the policy's", []Change{setWindow("1MiB")}, false, true},
		{"new archive", []Change{setPolicy("archive_url", "s3://bucket")}, false, true},
	} {
		current := newHistoryConfiguration(t)
		require.NoError(t, setBaseline(&current.Configuration, Change{}))
		for _, change := range test.changes {
			var err error
			current, err = Apply(current, change)
			require.NoError(t, err)
		}
		isPolicyWindow := func(window BaselineWindow) bool { return window.ScopedWindow == policyWindow }
		keepsPolicyWindow := slices.ContainsFunc(current.Baseline.Windows, isPolicyWindow)
		if current.HasCompleteBaseline() != test.isComplete || keepsPolicyWindow != test.keepsPolicyWindow {
			t.Errorf("%s: the baseline has the windows %v", test.name, current.Baseline.Windows)
		}
	}
}

func TestShorterWindowInheritsTheAbsentLogOfThoseThatIncludeIt(t *testing.T) {
	current := newHistoryConfiguration(t)
	current.Members[3].History, current.Members[4].History = nil, &HistoryWindow{Bytes: 2 * units.GiB}
	windows := current.ListWindows()
	current.Baseline.Windows = []BaselineWindow{{windows[0], makeRanges(100, 300)}, {windows[1], makeRanges(200, 400)}}
	next, err := Apply(current, Change{Kind: KindSetPolicy, Key: "history_bytes", Value: "1MiB"})
	require.NoError(t, err)
	if policy := next.Baseline.Windows[0]; policy.Bytes != units.MiB || !slices.Equal(policy.Absent, makeRanges(200, 300)) {
		t.Errorf("the policy's window is %+v, expected 1 MiB without offsets 200 to 299", policy)
	}
	if member := next.Members[4]; member.WindowsEpoch != next.Epoch || member.LengthenedEpoch == next.Epoch {
		t.Errorf("in epoch %d, the member is %+v, expected windows that have changed and not grown", next.Epoch, member)
	}
}

func TestLossThatIsNoLongerListedStaysAbsent(t *testing.T) {
	current := newHistoryConfiguration(t)
	for offset := range ids.Offset(MaxLosses + 1) {
		var err error
		current, err = Apply(current, Change{Kind: KindRecordLoss, IfEpoch: current.Epoch, Proposer: current.Primary(), Lost: makeRanges(2*offset, 2*offset+1)})
		require.NoError(t, err)
	}
	if len(current.Losses) != MaxLosses || !slices.Equal(current.Baseline.Absent, makeRanges(0, 1)) {
		t.Errorf("%d losses are listed, and %v is absent", len(current.Losses), current.Baseline.Absent)
	}
}

func TestRetirementWaitsForLogThatTheMemberMayHaveJustCopied(t *testing.T) {
	current := newHistoryConfiguration(t)
	current.Members[4].History = nil
	copies := []Copy{makeCopy(1, 900, 1000), makeCopy(2, 950, 1000), makeCopy(5, 950, 1000)}
	if current.MayLeave(&current.Members[4], copies, ids.UnboundedPoint, 4) {
		t.Error("it may leave offsets 900 to 949 with one copy")
	}
	if !current.MayLeave(&current.Members[4], append(copies, makeCopy(3, 900, 1000)), ids.UnboundedPoint, 4) {
		t.Error("it may not leave, although the window has two other copies")
	}
}
