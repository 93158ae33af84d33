package history

import (
	"testing"
	"time"
)

func TestAppendIsPendingUntilItHasAnOutcome(t *testing.T) {
	s := newScript(t)
	for outcome, recordOutcome := range map[string]func(AppendCall){
		"saved":    func(call AppendCall) { s.RecordSaved(call, 0) },
		"conflict": func(call AppendCall) { s.RecordConflict(call, 1) },
		"refused":  s.RecordRefused,
		"unknown":  s.RecordUnknown,
	} {
		call := s.sendAppend(1).AppendCall
		later := call.start.Add(time.Nanosecond)
		if s.HasPendingAppend(call.start) || !s.HasPendingAppend(later) {
			t.Fatalf("%s: expected the append to count only for instants after its start", outcome)
		}
		if recordOutcome(call); s.HasPendingAppend(later) {
			t.Fatalf("%s: the append is still pending", outcome)
		}
	}
}
