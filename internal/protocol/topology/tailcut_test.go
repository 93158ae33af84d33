package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestLogIsCutAtItsDamageOnlyIfThatLosesNoSavedRecord(t *testing.T) {
	const refused ids.MemberID = 0
	for name, test := range map[string]struct {
		// Member 2 has log up to offset 120, and damage from 60 to 110. Members 1 and 3 have restarted, and end at otherEnd.
		isStillRunning  bool
		otherEnd, saved ids.Offset
		// expected is for KindTrustDisks. KindRecover refuses, since the others may be older copies.
		expected, expectedWithLoss ids.MemberID
	}{
		"the others are shorter":                     {false, 50, 40, 2, 2},
		"the others are longer":                      {false, 100, 40, 1, 1},
		"the others are longer, and have restarted":  {true, 100, 40, 1, 1},
		"only the others reach the saved offset":     {true, 100, 90, 1, 1},
		"the others have lost saved records":         {false, 30, 40, refused, 2},
		"the others are empty":                       {false, 0, 40, refused, 2},
		"the others are empty, and nothing is saved": {false, 0, 0, 2, 2},
	} {
		configuration := newRunningConfiguration(t)
		damaged := makeReport(2, 120, 60, 110)
		damaged.TailDamageEnd, damaged.IntactEnd, damaged.IntactTerm = damaged.DamageEnd, makeReport(2, 60).End, damaged.LastTerm
		if test.isStillRunning {
			damaged.Process = configuration.CommitSet[1]
		}
		evidence := &Evidence{RecordedSaved: test.saved, Reports: []Report{makeReport(1, test.otherEnd), damaged, makeReport(3, test.otherEnd)}}
		for kind, expected := range map[Kind]ids.MemberID{KindRecover: refused, KindTrustDisks: test.expected, KindAllowDataLoss: test.expectedWithLoss} {
			actual := refused
			best, err := configuration.ChooseBestLog(kind, evidence)
			if err == nil {
				actual = best.Process.Member
			}
			if actual != expected {
				t.Errorf("%s: %s appoints member %d with the error %v, expected member %d", name, kind, actual, err, expected)
			}
		}
	}
}

func TestRecoverySkipsADamagedLogOnlyIfThatGivesUpNoSavedRecord(t *testing.T) {
	for name, test := range map[string]struct {
		// Member 2 has log up to offset 120 in damagedTerm, with damage that no other node can repair. Members 1 and 3 end at otherEnd in term 1.
		damagedTerm                       ids.Term
		otherEnd                          ids.Offset
		isThirdRunning, isRefusalExpected bool
	}{
		"the others are shorter":                  {1, 119, false, true},
		"the others end in an earlier term":       {2, 130, false, true},
		"the others are as long":                  {1, 120, false, false},
		"a shorter one is still the same process": {1, 119, true, false},
	} {
		configuration := newRunningConfiguration(t)
		evidence := &Evidence{Reports: []Report{makeReport(1, test.otherEnd), makeReport(2, 120, 10, 20), makeReport(3, test.otherEnd)}}
		evidence.Reports[0].First, evidence.Reports[1].LastTerm, evidence.Reports[2].First = makePoint(30), test.damagedTerm, makePoint(30)
		if test.isThirdRunning {
			evidence.Reports[2].Process = configuration.CommitSet[2]
		}
		if _, err := configuration.ChooseBestLog(KindRecover, evidence); (err != nil) != test.isRefusalExpected {
			t.Errorf("%s: KindRecover returns the error %v, expected refusal = %v", name, err, test.isRefusalExpected)
		}
		if _, err := configuration.ChooseBestLog(KindTrustDisks, evidence); err != nil {
			t.Errorf("%s: KindTrustDisks returns the error %v, expected none", name, err)
		}
	}
}

func TestOverridePrefersALogOfALostTermToAnEmptyOne(t *testing.T) {
	configuration := newRunningConfiguration(t)
	configuration.Term, configuration.ForcedTerm, configuration.ContinuedTerm, configuration.EarlierForcedTerms = 90, 90, 2, []ids.Term{0}
	empty, lost := makeReport(1, 0), makeReport(2, 120)
	empty.End, empty.LastTerm, lost.LastTerm = ids.Point{}, 0, 5
	best, err := configuration.ChooseBestLog(KindAllowDataLoss, &Evidence{Reports: []Report{empty, lost}})
	if err != nil || best.Process != lost.Process {
		t.Errorf("the appointee is %+v with the error %v, expected member 2", best, err)
	}
}

func (r *Report) setEmptied(isEmptied bool) {
	if isEmptied {
		r.Process.Disk = "emptied"
	}
}

func TestEmptiedDisksDoNotReplaceADamagedLog(t *testing.T) {
	for name, test := range map[string]struct {
		// Member 2 has log up to offset 120, and damage from 60 to 110. Member 1 has lost its log, and members 1 and 3 end at otherEnd.
		isStuckPrimary  bool
		otherEnd, saved ids.Offset
	}{
		"no offset is known to be saved":                {false, 0, 0},
		"the others have copied up to the saved offset": {true, 60, 40},
	} {
		configuration := newRunningConfiguration(t)
		damaged := makeReport(2, 120, 60, 110)
		damaged.TailDamageEnd, damaged.IntactEnd, damaged.IntactTerm = damaged.DamageEnd, makeReport(2, 60).End, damaged.LastTerm
		damaged.Healthy = !test.isStuckPrimary
		for _, hasThirdLostLog := range []bool{true, false} {
			evidence := &Evidence{RecordedSaved: test.saved, Reports: []Report{makeReport(1, test.otherEnd), damaged, makeReport(3, test.otherEnd)}}
			evidence.Reports[0].setEmptied(true)
			evidence.Reports[2].setEmptied(hasThirdLostLog)
			for kind, isRefusalExpected := range map[Kind]bool{KindRecover: true, KindTrustDisks: hasThirdLostLog, KindAllowDataLoss: false} {
				if _, err := configuration.ChooseBestLog(kind, evidence); (err != nil) != isRefusalExpected {
					t.Errorf("%s, emptied disk of member 3 = %v: %s returns the error %v, expected refusal = %v", name, hasThirdLostLog, kind, err, isRefusalExpected)
				}
			}
		}
	}
}

func TestEmptiedCommitSetDoesNotStartTheLogAgain(t *testing.T) {
	for name, test := range map[string]struct{ hasThirdLostLog, isSetComplete, isRestored, isRefusalExpected bool }{
		"every disk was emptied":                {true, true, false, true},
		"every disk has only the inherited log": {true, true, true, true},
		"one empty disk is intact":              {false, true, false, false},
		"no standby has entered the term":       {true, false, false, true},
	} {
		configuration, evidence := newRunningConfiguration(t), &Evidence{}
		for member := range ids.MemberID(3) {
			report := makeReport(member+1, 0)
			report.End, report.LastTerm = ids.Point{}, 0
			report.setEmptied(member < 2 || test.hasThirdLostLog)
			if test.isRestored {
				report.End, configuration.Archive.Ancestors = makePoint(50), []Ancestor{{End: makePoint(50)}}
			}
			evidence.Reports = append(evidence.Reports, report)
		}
		if !test.isSetComplete {
			configuration.CommitSet[1].Boot, configuration.CommitSet[2].Boot = "", ""
		}
		for kind, isRefusalExpected := range map[Kind]bool{KindRecover: test.isRefusalExpected, KindTrustDisks: test.isRefusalExpected, KindAllowDataLoss: false} {
			if _, err := configuration.ChooseBestLog(kind, evidence); (err != nil) != isRefusalExpected {
				t.Errorf("%s: %s returns the error %v, expected refusal = %v", name, kind, err, isRefusalExpected)
			}
		}
	}
}

func TestDamagedLogWithoutARecordDelaysNoAppointment(t *testing.T) {
	for _, hasLostLog := range []bool{true, false} {
		damaged := makeReport(1, 0)
		damaged.End.Position, damaged.Damaged, damaged.DamageEnd, damaged.TailDamageEnd = 107, true, 107, 107
		evidence := &Evidence{Reports: []Report{damaged}}
		for _, member := range []ids.MemberID{2, 3} {
			empty := makeReport(member, 0)
			empty.End, empty.LastTerm = ids.Point{}, 0
			empty.setEmptied(hasLostLog)
			evidence.Reports = append(evidence.Reports, empty)
		}
		if best, err := newRunningConfiguration(t).ChooseBestLog(KindRecover, evidence); err != nil || best.Process.Member != 2 {
			t.Errorf("hasLostLog = %v: the appointee is %+v with the error %v, expected member 2", hasLostLog, best, err)
		}
	}
}

// Member 2 was emptied too, and has copied the log up to the known saved offset. That offset lags, so later records may be saved.
func TestPartialCopyOnAnEmptiedCommitSetNeedsAnOverride(t *testing.T) {
	const knownSaved ids.Offset = 40
	for name, test := range map[string]struct{ hasCaughtUp, hasEntered, isSetComplete, isRefusalExpected bool }{
		"partial copy":                      {isSetComplete: true, isRefusalExpected: true},
		"partial copy in a recovered term":  {isRefusalExpected: true},
		"complete copy":                     {hasCaughtUp: true, isSetComplete: true},
		"process that the commit set names": {hasEntered: true, isSetComplete: true},
	} {
		configuration, evidence := newRunningConfiguration(t), &Evidence{RecordedSaved: knownSaved}
		for member := range ids.MemberID(3) {
			report := makeReport(member+1, knownSaved)
			report.setEmptied(true)
			if report.Process.Member != 2 {
				report.End, report.LastTerm = ids.Point{}, 0
			}
			evidence.Reports = append(evidence.Reports, report)
		}
		if test.hasCaughtUp {
			evidence.Reports[1].ReplacedDisk = ids.UpgradedDisk
		}
		if test.hasEntered {
			configuration.CommitSet[1] = evidence.Reports[1].Process
		}
		if !test.isSetComplete {
			configuration.CommitSet[1].Boot, configuration.CommitSet[2].Boot = "", ""
		}
		for kind, isRefusalExpected := range map[Kind]bool{KindRecover: test.isRefusalExpected, KindTrustDisks: test.isRefusalExpected, KindAllowDataLoss: false} {
			if best, err := configuration.ChooseBestLog(kind, evidence); (err != nil) != isRefusalExpected || err == nil && best.Process.Member != 2 {
				t.Errorf("%s: %s returns %+v and the error %v, expected refusal = %v, or else member 2", name, kind, best, err, isRefusalExpected)
			}
		}
	}
}

func TestRecoveryGivesUpNoChangeOfAConsumer(t *testing.T) {
	// Each function adds evidence of entries without records after the end of the intact logs.
	later := ids.Point{Position: makePoint(120).Position + 500, Offset: 120}
	for name, addEvidence := range map[string]func(*Evidence){
		"a damaged log is longer": func(e *Evidence) {
			e.Reports[1] = makeReport(2, 120, 10, 20)
			e.Reports[1].End, e.Reports[0].First, e.Reports[2].First = later, makePoint(30), makePoint(30)
		},
		"the witnesses have recorded a later position": func(e *Evidence) { e.RecordedPosition = later.Position },
		"an asynchronous standby has a later position": func(e *Evidence) {
			e.Reports = append(e.Reports, makeReport(4, 120))
			e.Reports[3].End, e.Reports[3].Saved = later, later
		},
	} {
		for _, hasConsumers := range []bool{true, false} {
			configuration := newRunningConfiguration(t)
			configuration.HasConsumers = hasConsumers
			evidence := &Evidence{Reports: []Report{makeReport(1, 120), makeReport(2, 120), makeReport(3, 120)}}
			addEvidence(evidence)
			if _, err := configuration.ChooseBestLog(KindRecover, evidence); (err != nil) != hasConsumers {
				t.Errorf("%s, HasConsumers = %v: KindRecover returns the error %v, expected refusal = %[2]v", name, hasConsumers, err)
			}
		}
	}
}
