package dashboard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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

	b.callMethod("Emulation.setDeviceMetricsOverride", map[string]any{"width": 320, "height": 900, "deviceScaleFactor": 1, "mobile": false})
	require.Equal(t, "the lines of one word", b.evaluate(`document.querySelector("#unhealthy td span").getClientRects().length`), any(1.0))

	// A new tab has no token, and a session storage of its own.
	link, first := b.evaluate(`document.querySelector("#links a:last-child").href`), b.session
	b.session = ""
	target := b.callMethod("Target.createTarget", map[string]any{"url": link})["targetId"]
	b.session = b.callMethod("Target.attachToTarget", map[string]any{"targetId": target, "flatten": true})["sessionId"].(string)
	b.waitUntil(`document.querySelector("#log").textContent === "orders"`)
	b.session = ""
	b.callMethod("Target.closeTarget", map[string]any{"targetId": target})
	b.session = first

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

// frozenLogs answers once, and then waits for its context.
type frozenLogs struct {
	*fakeCluster
	hasAnswered bool
}

func (l *frozenLogs) GetOverview(ctx context.Context) (*admin.Status, error) {
	if l.hasAnswered {
		<-ctx.Done()
	}
	l.hasAnswered = true
	return l.fakeCluster.GetOverview(ctx)
}

func TestOverviewIsNotCurrentWhileASampleHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs := &frozenLogs{fakeCluster: newFakeCluster()}
		logs.overview = new(admin.Overview)
		sampler := overviewSampler{logs: logs}
		require.NoError(t, sampler.takeSample(t.Context()))
		go sampler.runUntilDone(t.Context())
		time.Sleep(sampleInterval + minOverdueDuration/2)
		require.Equal(t, "whether it is current during a sample", sampler.getSnapshot().ValidMilli > 0, true)
		time.Sleep(minOverdueDuration)
		require.Equal(t, "the validity once that is overdue", sampler.getSnapshot().ValidMilli, 0)
	})
}
