package witness

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestTrimIsRefusedOnlyByAProcessWithEverySavedRecord(t *testing.T) {
	running, restarted := topology.Process{Member: 1, Boot: "first"}, topology.Process{Member: 1, Boot: "second"}
	configuration := &topology.Configuration{CommitSet: []topology.Process{running}}
	for name, test := range map[string]struct {
		report    topology.Report
		isRefused bool
	}{
		"no node answers":                     {topology.Report{}, false},
		"the primary has restarted":           {topology.Report{Process: restarted, Confirmed: true, End: ids.Point{Offset: 3}}, false},
		"the primary may have saved the log":  {topology.Report{Process: running, Confirmed: true, End: ids.Point{Offset: 5}}, false},
		"the log of the primary ends earlier": {topology.Report{Process: running, Confirmed: true, End: ids.Point{Offset: 4}}, true},
	} {
		err := checkTrimIsSaved(configuration, 5, &topology.Evidence{Reports: []topology.Report{test.report}})
		if _, isRefused := errors.AsType[*topology.RefusalError](err); isRefused != test.isRefused || errors.Is(err, ErrUnavailable) == isRefused {
			t.Errorf("%s: the error is %v, expected a refusal = %v, and otherwise ErrUnavailable", name, err, test.isRefused)
		}
	}
}
