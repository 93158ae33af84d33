package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestLossOfHiddenRecordsIsAFinding(t *testing.T) {
	now := time.Unix(1e9, 0)
	loss := topology.Loss{Hidden: []topology.OffsetRange{{First: 900, End: 950}}, Time: now}
	status := &Status{Time: now, Configuration: &topology.View{Configuration: topology.Configuration{Losses: []topology.Loss{loss}}}}
	var findings findingList
	findings.diagnoseLosses(status)
	if len(findings) != 1 || findings[0].Code != "history_lost" || !strings.Contains(findings[0].Message, "offsets 900 to 949") {
		t.Errorf("the findings are %+v, expected history_lost for offsets 900 to 949", findings)
	}
}
