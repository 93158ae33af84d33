package topology

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestPendingChangeOfArchiveIsRepeatedCanceledAndForced(t *testing.T) {
	current := newHistoryConfiguration(t)
	current.Policy.Archive.URL, current.Archive.ID = "s3://old", "archive-1"
	for index, step := range []struct {
		value                        string
		allowsLoss, isAlreadyDone    bool
		expectedURL, expectedNextURL string
	}{
		{value: "s3://new", expectedURL: "s3://old", expectedNextURL: "s3://new"},
		{value: "s3://new/", isAlreadyDone: true, expectedURL: "s3://old", expectedNextURL: "s3://new"},
		{value: "s3://old", expectedURL: "s3://old"},
		{value: "s3://new", expectedURL: "s3://old", expectedNextURL: "s3://new"},
		{value: "s3://new", allowsLoss: true, expectedURL: "s3://new"},
	} {
		copies := []Copy{makeCopy(ArchiveHolder, 900, 950), makeCopy(1, 900, 1000)}
		copies[0].Epoch, copies[1].Epoch = current.Epoch, current.Epoch
		next, err := Apply(current, Change{Kind: KindSetPolicy, Key: "archive_url", Value: step.value, AllowHistoryLoss: step.allowsLoss, Copies: copies})
		if (err != nil) != step.isAlreadyDone {
			t.Fatalf("step %d ends with the error %v", index, err)
		} else if err == nil {
			current = next
		}
		if current.Policy.Archive.URL != step.expectedURL || current.Archive.NextURL != step.expectedNextURL {
			t.Fatalf("after step %d, URL is %q and NextURL %q, expected %q and %q", index, current.Policy.Archive.URL, current.Archive.NextURL, step.expectedURL, step.expectedNextURL)
		}
	}
}

// makeReport describes a restarted member whose log ends at end, with damage between the offsets of damageBounds, if any.
func makeReport(member ids.MemberID, end ids.Offset, damageBounds ...ids.Offset) Report {
	process := Process{Member: member, Boot: "restarted", Disk: ids.UpgradedDisk}
	report := Report{Process: process, Confirmed: true, Healthy: true, LastTerm: 1, End: makePoint(end)}
	if report.Damaged = len(damageBounds) > 0; report.Damaged {
		report.DamageStart, report.DamageEnd = makePoint(damageBounds[0]).Position, makePoint(damageBounds[1]).Position
	}
	return report
}

func TestOverrideListsNoLossAtPositionsThatItReuses(t *testing.T) {
	current := newRunningConfiguration(t)
	current.Losses, current.Baseline.Absent = []Loss{{Ranges: makeRanges(400, 600)}, {Ranges: makeRanges(700, 800)}}, makeRanges(0, 100, 600, 700)
	next, err := Apply(current, completeChange(current, Change{Kind: KindAllowDataLoss, Evidence: &Evidence{Reports: []Report{makeReport(4, 500)}}}))
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := next.GetAbandonedRanges(), makeRanges(0, 100, 400, 500); !slices.Equal(actual, expected) || len(next.Losses) != 1 {
		t.Errorf("the abandoned log is %v with %d losses, expected %v with 1", actual, len(next.Losses), expected)
	}
}

func TestRecoveryAppointsADamagedLogOnlyIfItCanBeRepaired(t *testing.T) {
	diverged := makeReport(4, 100)
	diverged.LastTerm = 0
	for name, test := range map[string]struct {
		source      Report
		isAppointed bool
	}{
		"intact source":            {makeReport(4, 20), true},
		"source damaged later":     {makeReport(4, 100, 20, 30), true},
		"source damaged alike":     {makeReport(4, 100, 15, 30), false},
		"source that is too short": {makeReport(4, 19), false},
		"source of another term":   {diverged, false},
	} {
		evidence := &Evidence{Reports: []Report{makeReport(1, 100, 10, 20), makeReport(2, 100, 10, 20), makeReport(3, 100, 10, 20), test.source}}
		if _, err := newRunningConfiguration(t).ChooseBestLog(KindRecover, evidence); (err == nil) != test.isAppointed {
			t.Errorf("%s: the error is %v, expected an appointment: %t", name, err, test.isAppointed)
		}
	}
}

func TestRetiringArchiveDoesNotReplaceTheWindowOfAMember(t *testing.T) {
	for _, change := range []Change{{Kind: KindRemoveStandby, Name: "east-1"}, {Kind: KindSetMember, Name: "east-1", Key: "history", Value: "default"}} {
		for retiringEpoch, expected := range map[ids.Epoch]string{0: "", 1: "100 to "} {
			current := newHistoryConfiguration(t)
			current.FindMember(5).History = nil
			current.Policy.Archive.URL, current.Archive = "s3://old", Archive{ID: "archive-1", RetiringEpoch: retiringEpoch}
			change.Copies = []Copy{makeCopy(ArchiveHolder, 100, 950), makeCopy(1, 900, 1000), makeCopy(4, 100, 1000)}
			if actual := formatLoss(current, change); !strings.HasPrefix(actual, expected) || expected == "" && actual != "" {
				t.Errorf("with RetiringEpoch %d, %s loses %q, expected %q", retiringEpoch, change.Kind, actual, expected)
			}
		}
	}
}

func TestStoppedMemberRetiresOnlyWhileItHasTheLogOfAShortenedWindow(t *testing.T) {
	for first, isRetiring := range map[ids.Offset]bool{100: true, 600: false} {
		current := newRunningConfiguration(t)
		member := current.FindMember(4)
		member.ShortenedEpoch, member.ShortenedEnd = 1, makePoint(500)
		copies := []Copy{makeCopy(1, 900, 1000), editCopy(makeCopy(4, first, 1000), func(c *Copy) { c.IsSilent = true })}
		next, err := Apply(current, Change{Kind: KindRemoveStandby, Name: member.Name, Copies: copies})
		if err != nil || (next.FindMember(4) != nil) != isRetiring {
			t.Errorf("with log from offset %d, the removal ends with the error %v, expected that the member retires: %t", first, err, isRetiring)
		}
	}
}
