package admin

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/witness"
)

func TestProcessOfAnotherProtocolIsNotTakenForDown(t *testing.T) {
	cluster := newFakeCluster(t)
	for _, name := range []string{"witness-2", "witness-3"} {
		upgraded := cluster.processes[name]
		upgraded.Protocol, upgraded.IncompatiblePeers = 6, map[string]int{"witness-1": 4, "main-1": 4}
		upgraded.Witness = &witness.Status{
			Name: name, Epoch: 2, NeedsTrustDisks: true,
			WaitingFor: "start witness-1, or run `epochlog failover --trust-disks`", Command: "epochlog failover --trust-disks",
		}
	}
	primary := cluster.processes["main-1"].Node.Primary
	primary.Writable, primary.Reason = false, "main-2 is not connected; start one"
	status := cluster.getStatus()
	report := CheckStatus(status, CheckOptions{})
	require.Equal(t, "the severity", report.Severity, SeverityCritical)
	require.Equal(t, "the first finding", report.Findings[0].Code, "protocol_mismatch")
	for _, expected := range []string{"version 4 on main-1", "version 6 on witness-2", "version 5 or earlier on east-1"} {
		if !strings.Contains(report.Summary, expected) {
			t.Errorf("the summary %q lacks %q", report.Summary, expected)
		}
	}
	encoded, err := json.Marshal(status)
	require.NoError(t, err)
	if text := string(encoded); strings.Contains(text, "failover --") || strings.Contains(text, "start witness") ||
		strings.Contains(status.Reason, "start one") {
		t.Errorf("the status advises an override or the start of a running process: %s", text)
	}
	plan, err := PlanWitnessOverride(status, false)
	require.NoError(t, err)
	expectContains(t, strings.Join(plan.Risks, "\n"), "protocols differ")
}
