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
		// expected is for KindRecover and KindTrustDisks.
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
		for kind, expected := range map[Kind]ids.MemberID{KindRecover: test.expected, KindTrustDisks: test.expected, KindAllowDataLoss: test.expectedWithLoss} {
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
			evidence.Reports[0].HasLostLog, evidence.Reports[2].HasLostLog = true, hasThirdLostLog
			for kind, isRefusalExpected := range map[Kind]bool{KindRecover: hasThirdLostLog, KindTrustDisks: hasThirdLostLog, KindAllowDataLoss: false} {
				if _, err := configuration.ChooseBestLog(kind, evidence); (err != nil) != isRefusalExpected {
					t.Errorf("%s, HasLostLog of member 3 = %v: %s returns the error %v, expected refusal = %v", name, hasThirdLostLog, kind, err, isRefusalExpected)
				}
			}
		}
	}
}
