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
func newHistoryConfiguration(t *testing.T) *View {
	t.Helper()
	current := newRunningConfiguration(t)
	current.Policy.History, current.Policy.SyncStandbys = HistoryWindow{Bytes: units.GiB}, 1
	current.Members[3].History, current.Members[4].History = &HistoryWindow{Age: 30 * units.Day}, &HistoryWindow{Age: 30 * units.Day}
	return current
}

func makePoint(offset ids.Offset) ids.Point {
	return ids.Point{Position: ids.Position(10 * offset), Offset: offset}
}

func makeRanges(bounds ...ids.Offset) (set ids.RangeSet) {
	for pair := range slices.Chunk(bounds, 2) {
		set = set.Union(ids.RangeSet{{First: makePoint(pair[0]), End: makePoint(pair[1])}})
	}
	return set
}

// makeCopy starts the policy's window at offset 900. Members 1 to 3 are the commit set.
func makeCopy(member ids.MemberID, bounds ...ids.Offset) Copy {
	ranges := makeRanges(bounds...)
	return Copy{
		Member: member, Epoch: 1, Ranges: ranges, Saved: ranges.GetEnd(), IsCurrent: member <= 3,
		PolicyStart: makePoint(900), LatestPolicyStart: makePoint(900), Span: HistoryWindow{Bytes: 10 * units.GiB, Age: 10 * units.Day},
	}
}

func editCopy(original Copy, edit func(*Copy)) Copy {
	edit(&original)
	return original
}

func formatLoss(configuration *View, change Change) string {
	return strings.TrimPrefix(FormatRanges(ListOffsetRanges(configuration.FindHistoryLoss(change))), "offsets ")
}

func TestChangesKeepTheLastCopy(t *testing.T) {
	primary, subject := makeCopy(1, 900, 1000), makeCopy(5, 100, 1000)
	synchronous := editCopy(subject, func(c *Copy) { c.IsCurrent = true })
	lagging := editCopy(makeCopy(5, 100, 200), func(c *Copy) { c.PolicyStart, c.LatestPolicyStart = makePoint(100), makePoint(100) })
	restarted := editCopy(primary, func(c *Copy) { c.Saved = ids.Point{} })
	measuredEarly := editCopy(lagging, func(c *Copy) { c.Span.Bytes = 1000 })
	remove, resync := Change{Kind: KindRemoveStandby}, Change{Kind: KindResyncStandby}
	withGap, replacement := makeCopy(5, 100, 300, 950, 1000), makeCopy(4, 100, 300, 950, 1000)
	makeComplete := func(first ids.Offset) Copy {
		return editCopy(makeCopy(4, first, 990), func(c *Copy) { c.OwnStart = makePoint(first) })
	}
	setWindow := func(value string) Change { return Change{Kind: KindSetMember, Key: "history", Value: value} }
	for _, test := range []struct {
		name   string
		change Change
		copies []Copy
		lost   string
	}{
		{"removal", remove, []Copy{primary, subject}, "offsets 100 to 899"},
		{"node that knows no saved offset", remove, []Copy{primary, {Member: 5, Epoch: 1, Ranges: makeRanges(0, 50)}}, "offsets 0 to 49"},
		{"primary that knows no saved offset", remove, []Copy{restarted, subject}, "offsets 100 to 899"},
		{"resync, which detaches the log", resync, []Copy{primary, subject}, ""},
		{"detached range", remove, []Copy{primary, withGap}, "offsets 100 to 299"},
		{"detached range that the replacement has", remove, []Copy{primary, withGap, replacement}, ""},
		{"default window", setWindow("default"), []Copy{primary, subject}, "offsets 100 to 899"},
		{"default window of the only reachable node", setWindow("default"), []Copy{synchronous}, "offsets 100 to 899"},
		{"default window of a node that lags", setWindow("default"), []Copy{primary, lagging}, "offsets 100 to 199"},
		{"shorter window", setWindow("1d"), []Copy{primary, subject}, "offsets 100 to 899"},
		{"window in another unit", setWindow("2GiB"), []Copy{primary, subject}, "offsets 100 to 899"},
		{"shorter window that releases nothing yet", setWindow("20d"), []Copy{primary, subject}, ""},
		{"size that only the member's own end fits", setWindow("5000B"), []Copy{primary, measuredEarly}, "offsets 100 to 199"},
		{"size that the primary's end fits", setWindow("9001B"), []Copy{primary, measuredEarly}, ""},
		{"longer window without evidence", setWindow("60d"), nil, ""},
		{"replacement that joined later", remove, []Copy{primary, subject, makeCopy(4, 600, 1000)}, "offsets 100 to 599"},
		{"replacement that lags", remove, []Copy{primary, subject, makeCopy(4, 100, 700)}, "offsets 700 to 899"},
		{"equal window that expired a segment earlier", remove, []Copy{primary, subject, makeComplete(110)}, ""},
		{"unreachable subject", remove, []Copy{primary}, "offsets 0 to 899"},
		{"unreachable subject with a complete peer", remove, []Copy{primary, makeComplete(100)}, ""},
		{"report from before the window grew", remove, []Copy{primary, {Member: 5, Ranges: makeRanges(0, 50), OwnStart: makePoint(50)}}, "offsets 0 to 49"},
		{"subject that died before it reported any log", remove, []Copy{primary, {Member: 5, Epoch: 1, Saved: makePoint(800), IsSilent: true}}, "offsets 800 to 899"},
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

// The primary keeps offsets 100 to 899 only until west-1 has copied them.
func TestShorterWindowLosesTheLogThatItsMemberHasYetToCopy(t *testing.T) {
	current := newHistoryConfiguration(t)
	current.Members[3].History = nil
	for _, reportEpoch := range []ids.Epoch{current.Epoch - 1, current.Epoch} {
		for _, window := range []string{"default", "20d"} {
			backfilling := editCopy(makeCopy(5, 900, 1000), func(c *Copy) { c.Epoch = reportEpoch })
			change := Change{Kind: KindSetMember, Name: "west-1", Key: "history", Value: window}
			change.Copies = current.SelectEvidence(change, []Copy{makeCopy(1, 100, 1000), backfilling})
			if lost := formatLoss(current, change); lost != "100 to 899" {
				t.Errorf("with a report of epoch %d, the window %s loses %q, expected 100 to 899", reportEpoch, window, lost)
			}
		}
	}
}

// The primary still has offsets 100 to 499, and is about to release them.
func TestArchiveTakesOverNoWindowBeforeItsStart(t *testing.T) {
	for expected, archived := range map[string]Copy{"100 to 499": makeCopy(ArchiveHolder, 500, 950), "": makeCopy(ArchiveHolder, 100, 950)} {
		current := newHistoryConfiguration(t)
		current.Members[3].History, archived.IsCurrent = nil, false
		current.Policy.Archive.URL, current.Archive = "s3://bucket", Archive{ID: "id", StartOffset: 500}
		change := Change{Kind: KindRemoveStandby, Name: "west-1"}
		change.Copies = current.SelectEvidence(change, []Copy{makeCopy(1, 100, 1000), makeCopy(5, 100, 1000), archived})
		if lost := formatLoss(current, change); lost != expected {
			t.Errorf("with the archived log %v, the removal loses %q, expected %q", archived.Ranges, lost, expected)
		}
	}
}

// The trim offset is 950, inside the segment that starts at offset 900.
func TestTrimmedRecordsOfAKeptSegmentAreALoss(t *testing.T) {
	trimStart := ids.Point{Position: makePoint(900).Position, Offset: 950}
	trim := func(c *Copy) { c.PolicyStart, c.LatestPolicyStart = trimStart, trimStart }
	for name, test := range map[string]struct {
		change  Change
		subject ids.MemberID
	}{
		"shorter window": {Change{Kind: KindSetMember, Name: "west-1", Key: "history", Value: "default"}, 5},
		"removal":        {Change{Kind: KindRemoveStandby, Name: "west-1"}, 5},
		"end of archive": {Change{Kind: KindSetPolicy, Key: "archive_url", Value: "none"}, ArchiveHolder},
	} {
		current, change := newHistoryConfiguration(t), test.change
		current.TrimOffset, current.Members[3].History = 950, nil
		current.Policy.Archive.URL, current.Archive.ID = "s3://bucket", "id"
		change.Copies = []Copy{editCopy(makeCopy(1, 900, 1000), trim), editCopy(makeCopy(test.subject, 900, 1000), trim)}
		if lost := formatLoss(current, change); !strings.HasPrefix(lost, "900 to ") {
			t.Errorf("%s: the loss is %q, expected one from offset 900", name, lost)
		}
		change.AllowHistoryLoss = true
		next, err := Apply(current, change)
		if err != nil {
			t.Fatal(err)
		}
		// A position would be taken for lost log, and hide a later loss of that segment.
		if len(next.Losses) != 1 || len(next.GetLostRanges()) > 0 || FormatRanges(next.Losses[0].Hidden) != "offsets 900 to 949" {
			t.Errorf("%s: the recorded losses are %+v, expected the hidden offsets 900 to 949 alone", name, next.Losses)
		}
	}
}

func TestTwoChangesCannotCountOnEachOther(t *testing.T) {
	for _, first := range []Change{{Kind: KindRemoveStandby}, {Kind: KindSetMember, Key: "history", Value: "default"}} {
		copies := []Copy{makeCopy(1, 900, 1000), makeCopy(4, 100, 1000), makeCopy(5, 100, 1000)}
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

func TestHistoryLossAgreesWithCountingEachOffset(t *testing.T) {
	current := newHistoryConfiguration(t)
	const offsetCount = 12
	for range 2000 {
		change := Change{Kind: KindRemoveStandby, Name: current.Members[0].Name}
		for _, member := range current.Members {
			ranges := makeRanges(rand.N[ids.Offset](offsetCount), rand.N[ids.Offset](offsetCount))
			change.Copies = append(change.Copies, Copy{Member: member.ID, Epoch: current.Epoch, Ranges: ranges, Saved: ranges.GetEnd()})
		}
		copies, lost := change.Copies, current.FindHistoryLoss(change)
		if change.Copies = current.SelectEvidence(change, copies); !slices.Equal(current.FindHistoryLoss(change), lost) {
			t.Fatalf("copies %v lose %v, but their evidence %v loses %v", copies, lost, change.Copies, current.FindHistoryLoss(change))
		}
		for offset := range ids.Offset(offsetCount) {
			has := func(entry Copy) bool { _, found := entry.Ranges.FindOffset(offset); return found }
			if _, isLost := lost.FindOffset(offset); isLost != (has(copies[0]) && !slices.ContainsFunc(copies[1:], has)) {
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

func TestRemovalKeepsTheLastCopyOfHeldLog(t *testing.T) {
	// Every window starts at offset 900, and main-2 stores the log from offset 100 for a hold.
	hold := func(c *Copy) { c.Held = c.Ranges }
	subject, joiner := editCopy(makeCopy(2, 100, 1000), hold), makeCopy(1, 800, 1000)
	longer := editCopy(makeCopy(1, 900, 1000), func(c *Copy) { c.PolicyStart = ids.Point{} })
	for name, test := range map[string]struct {
		reports  []Copy
		expected string
	}{
		"complete peer":                   {[]Copy{subject, makeCopy(1, 100, 1000)}, ""},
		"peer that backfills":             {[]Copy{subject, joiner}, "100 to 799"},
		"complete peer that lags":         {[]Copy{subject, joiner, makeCopy(4, 100, 300)}, "300 to 799"},
		"detached range":                  {[]Copy{editCopy(makeCopy(2, 100, 400, 850, 1000), hold), joiner}, "100 to 399"},
		"log that nobody claims":          {[]Copy{makeCopy(2, 100, 1000), joiner}, ""},
		"report of an earlier epoch":      {[]Copy{editCopy(makeCopy(2, 100, 1000), func(c *Copy) { c.Epoch = 0 }), joiner}, "100 to 799"},
		"silent subject":                  {[]Copy{joiner}, ""},
		"silent subject, longer window":   {[]Copy{longer}, "0 to 899"},
		"silent subject and lagging peer": {[]Copy{makeCopy(4, 100, 300)}, "900 to the end"},
		"no report":                       {nil, "0 to the end"},
	} {
		current := newHistoryConfiguration(t)
		current.Members[3].History, current.Members[4].History = nil, nil
		change := Change{Kind: KindRemoveStandby, Name: current.Members[1].Name}
		if change.Copies = current.SelectEvidence(change, test.reports); formatLoss(current, change) != test.expected {
			t.Errorf("%s: the removal loses %q, expected %q", name, formatLoss(current, change), test.expected)
		}
	}
}

// Without the primary's view of the subject, nobody says what it keeps for others.
func TestSilentMemberMayHaveWhatTheWindowOfAnotherLacks(t *testing.T) {
	current, synchronous := newHistoryConfiguration(t), makeCopy(1, 900, 1000)
	current.Members[3].History = nil
	makeLongCopy := func(first ids.Offset) Copy {
		return editCopy(makeCopy(5, first, 1000), func(c *Copy) { c.OwnStart = makePoint(100) })
	}
	for expected, copies := range map[string][]Copy{
		"0 to 899": {synchronous}, "100 to 599": {synchronous, makeLongCopy(600)}, "": {synchronous, makeLongCopy(100)},
	} {
		change := Change{Kind: KindRemoveStandby, Name: current.Members[1].Name}
		if change.Copies = current.SelectEvidence(change, copies); formatLoss(current, change) != expected {
			t.Errorf("the removal loses %q, expected %q", formatLoss(current, change), expected)
		}
	}
}

func TestCopyCountsOnlyIfSomeoneGoesOnClaimingIt(t *testing.T) {
	current := newHistoryConfiguration(t)
	change := Change{Kind: KindRemoveStandby, Name: "west-1", Copies: []Copy{makeCopy(1, 0, 1000), makeCopy(4, 600, 1000), makeCopy(5, 100, 1000)}}
	if actual := formatLoss(current, change); actual != "" {
		t.Errorf("the removal loses %s, although the primary keeps that until the replacement has it", actual)
	}
	current.Members[3].Retiring = true
	if actual := formatLoss(current, change); actual != "0 to 999" {
		t.Errorf("the removal loses %q, expected all of a window that no other member has", actual)
	}
	change.AllowHistoryLoss = true
	next, err := Apply(current, change)
	if err != nil || !slices.Equal(next.GetLostRanges(), makeRanges(0, 900)) {
		t.Errorf("the removal ends with %v and records %+v, expected the offsets outside the policy's window", err, next.Losses)
	}
}

func TestReachableMemberRetiresOnceTheWindowHasItsCopies(t *testing.T) {
	subject, complete, backfilling := makeCopy(4, 900, 1000), makeCopy(1, 900, 1000), makeCopy(2, 950, 1000)
	for name, test := range map[string]struct {
		reports             []Copy
		isRemoved, mayLeave bool
	}{
		"two copies": {[]Copy{subject, complete, makeCopy(2, 900, 1000)}, false, true},
		"one copy":   {[]Copy{subject, complete, backfilling}, false, false},
		"silent":     {[]Copy{complete, backfilling}, true, true},
	} {
		current := newHistoryConfiguration(t)
		current.FindMember(4).History, current.FindMember(5).History = nil, nil
		change := Change{Kind: KindRemoveStandby, Name: current.FindMember(4).Name}
		change.Copies = current.SelectEvidence(change, test.reports)
		if next, err := Apply(current, change); err != nil || (next.FindMember(4) == nil) != test.isRemoved {
			t.Errorf("%s: the removal ends with %v, expected it to be complete: %t", name, err, test.isRemoved)
		}
		if actual := current.MayLeave(current.FindMember(4), test.reports, ids.UnboundedPoint, len(current.Members)-1); actual != test.mayLeave {
			t.Errorf("%s: MayLeave returns %t, expected %t", name, actual, test.mayLeave)
		}
	}
}

// Its window may have been shorter in between.
func TestReportOfAnEarlierEpochIsNoCopy(t *testing.T) {
	current := newHistoryConfiguration(t)
	for epoch, expected := range map[ids.Epoch]string{current.Epoch: "", current.Epoch - 1: "100 to 899"} {
		successor := editCopy(makeCopy(4, 100, 1000), func(c *Copy) { c.Epoch = epoch })
		change := Change{Kind: KindRemoveStandby, Name: "west-1", Copies: []Copy{makeCopy(1, 900, 1000), successor, makeCopy(5, 100, 1000)}}
		if actual := formatLoss(current, change); actual != expected {
			t.Errorf("with a report of epoch %d, the removal loses %q, expected %q", epoch, actual, expected)
		}
	}
}

func TestChangeOfArchiveKeepsTheLastCopyOfItsOwnWindow(t *testing.T) {
	current := newHistoryConfiguration(t)
	current.Policy.Archive.URL, current.Archive.ID = "s3://old", "archive-1"
	archived := editCopy(makeCopy(ArchiveHolder, 100, 950), func(c *Copy) { c.PolicyStart, c.OwnStart = ids.Point{}, makePoint(200) })
	change := Change{Kind: KindSetPolicy, Key: "archive_url", Value: "s3://new", Copies: []Copy{archived, makeCopy(1, 900, 1000)}}
	if _, err := Apply(current, change); err == nil || formatLoss(current, change) != "200 to 899" {
		t.Errorf("the change ends with %v and loses %q, expected a refusal for offsets 200 to 899", err, formatLoss(current, change))
	}
	change.AllowHistoryLoss = true
	if next, err := Apply(current, change); err != nil || !slices.Equal(next.GetLostRanges(), makeRanges(200, 900)) {
		t.Errorf("the allowed change ends with %v and the configuration %+v, expected the loss of offsets 200 to 899", err, next)
	}
}

func TestShorterWindowOfAMemberDoesNotReplaceTheArchive(t *testing.T) {
	for window, expected := range map[HistoryWindow]string{{Bytes: 1 << 20}: "100 to 899", {UntilTrim: true}: ""} {
		current := newHistoryConfiguration(t)
		current.Policy.Archive.URL, current.Archive.ID = "s3://old", "archive-1"
		current.FindMember(4).History, current.FindMember(5).History = &window, nil
		archived := editCopy(makeCopy(ArchiveHolder, 100, 950), func(c *Copy) { c.PolicyStart, c.OwnStart = ids.Point{}, ids.Point{} })
		change := Change{Kind: KindSetPolicy, Key: "archive_url", Value: "s3://new"}
		change.Copies = current.SelectEvidence(change, []Copy{archived, makeCopy(1, 900, 1000), makeCopy(4, 100, 1000)})
		if actual := formatLoss(current, change); actual != expected {
			t.Errorf("beside a member with the window %+v, the change loses %q, expected %q", window, actual, expected)
		}
	}
}
