package dashboard

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestPageOfAllLogsLinksToEachLog(t *testing.T) {
	b := openDashboard(t, 1400, acceptWrites, neverStaleScript)
	b.cluster.mutex.Lock()
	b.cluster.overview = &admin.Overview{
		LogCount: 3, WritableCount: 2, CriticalCount: 1,
		Nodes: []admin.NodeSummary{{Name: "node" + markup, Site: "site" + markup}},
		Logs: []admin.LogHealth{
			{Name: "ward" + markup, Severity: admin.SeverityCritical, Codes: []string{"no_primary"}},
			{Name: "missing", Severity: admin.SeverityOK}, {Name: "orders", Severity: admin.SeverityOK},
		},
		Findings: []admin.Finding{{Severity: admin.SeverityCritical, Message: "shared" + markup}},
	}
	b.cluster.mutex.Unlock()
	b.waitForText("2 of 3", "Commit latency")
	for _, text := range []string{"ward", "node", "site", "shared"} {
		b.waitForText(text + markup)
	}
	require.Equal(t, "injected element", b.evaluate(`document.querySelector("#injected") == null`), any(true))
	require.Equal(t, "first link", b.evaluate(`new URL(document.querySelector("main a").href).searchParams.get("log")`), any("ward"+markup))

	b.evaluate(`document.querySelector("#filter").value = "ord"`)
	b.waitUntil(`document.querySelector("#links").textContent === "orders"`)
	b.evaluate(`document.querySelector("#links a").click()`)
	b.waitForText("Commit latency", "Unhealthy logs")
	b.waitUntil(`document.querySelector("#log").textContent === "orders"`)
	b.evaluate(`document.querySelector("#all-logs").click()`)
	b.waitForText("Unhealthy logs")
	b.evaluate(`location.href = "/?log=missing"`)
	b.waitForText("there is no log named " + markup)
}

func TestPageShowsTheArchiveAndTheHoldsInIt(t *testing.T) {
	b := openDashboard(t, 1400, func(status *admin.Status) {
		status.Members[1].HeldBytes = new(int64(0))
		status.Archive = &admin.ArchiveStatus{
			EndOffset: new(ids.Offset(4321)), LagSeconds: new(12.0), HeldBytes: new(int64(2048)), HeldMembers: []string{status.Members[1].Name},
		}
	}, neverStaleScript)
	b.waitForText("Archived to offset\n4,321\n12 s behind, 2 KiB held")
	require.Equal(t, "held column", b.evaluate(`document.querySelectorAll(".member")[1].cells[3].textContent`), any("in archive"))
}
