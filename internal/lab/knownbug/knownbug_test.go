package knownbug

import (
	"errors"
	"testing"
)

type recordingTest struct{ hasFailed bool }

func (*recordingTest) Helper()                 {}
func (*recordingTest) Logf(string, ...any)     {}
func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheDescribedFailureIsTolerated(t *testing.T) {
	for _, testCase := range []struct {
		err                     error
		expectFails, allowFails bool
	}{
		{nil, true, false},
		{errors.New("writes paused"), false, false},
		{errors.New("a record is lost"), true, true},
	} {
		var expecting, allowing recordingTest
		ExpectFailure(&expecting, "Pause", "^writes paused$", testCase.err)
		AllowFailure(&allowing, "Pause", "^writes paused$", testCase.err)
		if expecting.hasFailed != testCase.expectFails || allowing.hasFailed != testCase.allowFails {
			t.Errorf("%+v: ExpectFailure failed: %v, AllowFailure failed: %v", testCase, expecting.hasFailed, allowing.hasFailed)
		}
	}
}
