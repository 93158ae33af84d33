package dashboard

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const browserTimeout = 60 * time.Second

// neverStaleScript keeps every snapshot current. Otherwise the page rightly hides its data after a few seconds without a processor.
const neverStaleScript = `AbortSignal.timeout = () => undefined;
	Response.prototype.json = async function () { return { ...JSON.parse(await this.text()), valid_ms: 3600000 }; };`

// tab is a page of Chromium, driven through the DevTools protocol on a pair of pipes.
type tab struct {
	t        *testing.T
	requests *os.File
	replies  *bufio.Reader
	session  string
	lastID   int

	cluster       *fakeCluster
	stopDashboard func()
}

// openDashboard shows a new dashboard in a window of the given width. In each document, scripts run before the page's own.
func openDashboard(t *testing.T, width int, adjust func(*admin.Status), scripts ...string) *tab {
	t.Parallel()
	chromium := testenv.FindProgram(t, "chromium")
	input, requests, inputErr := os.Pipe()
	replies, output, outputErr := os.Pipe()
	require.NoError(t, errors.Join(inputErr, outputErr, replies.SetReadDeadline(time.Now().Add(3*browserTimeout))))
	command := exec.CommandContext(context.WithoutCancel(t.Context()), chromium, append(listChromiumArguments(t), "--remote-debugging-pipe")...)
	command.ExtraFiles, command.Env = []*os.File{input, output}, append(os.Environ(), "TZ=UTC")
	require.NoError(t, errors.Join(command.Start(), input.Close(), output.Close()))
	// Chromium exits when its pipe closes.
	t.Cleanup(func() { _ = errors.Join(requests.Close(), command.Wait(), replies.Close()) })

	b := &tab{t: t, requests: requests, replies: bufio.NewReader(replies), cluster: newFakeCluster()}
	b.cluster.adjust = adjust
	ctx, cancel := context.WithCancel(t.Context())
	links, stopped := make(chan string, 4), make(chan error)
	go func() { stopped <- Serve(ctx, b.cluster, "", 0, func(link string) { links <- link }) }()
	b.stopDashboard = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-stopped)
	})
	t.Cleanup(b.stopDashboard)

	target := b.callMethod("Target.createTarget", map[string]any{"url": "about:blank"})["targetId"]
	b.session = b.callMethod("Target.attachToTarget", map[string]any{"targetId": target, "flatten": true})["sessionId"].(string)
	b.callMethod("Emulation.setDeviceMetricsOverride", map[string]any{"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false})
	b.callMethod("Page.enable", map[string]any{})
	for _, script := range scripts {
		b.callMethod("Page.addScriptToEvaluateOnNewDocument", map[string]any{"source": script})
	}
	b.callMethod("Page.navigate", map[string]any{"url": <-links})
	b.waitUntil(`document.querySelector(".site") != null`)
	return b
}

func (b *tab) callMethod(method string, parameters map[string]any) map[string]any {
	b.t.Helper()
	b.lastID++
	request := map[string]any{"id": b.lastID, "method": method, "params": parameters}
	if b.session != "" {
		request["sessionId"] = b.session
	}
	encoded, err := json.Marshal(request)
	require.NoError(b.t, err)
	_, err = b.requests.Write(append(encoded, 0))
	require.NoError(b.t, err)
	for {
		message, err := b.replies.ReadBytes(0)
		require.NoError(b.t, err)
		var reply struct {
			ID     int
			Result map[string]any
		}
		require.NoError(b.t, json.Unmarshal(message[:len(message)-1], &reply))
		if reply.ID == b.lastID {
			return reply.Result
		}
	}
}

// evaluate returns nil if the expression throws, or the page is being replaced.
func (b *tab) evaluate(expression string) any {
	b.t.Helper()
	result, _ := b.callMethod("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true})["result"].(map[string]any)
	return result["value"]
}

func (b *tab) waitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(browserTimeout); b.evaluate(condition) != true; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is not true after %v; the page shows:\n%v", condition, browserTimeout, b.evaluate("document.body.innerText"))
		}
	}
}

// waitForText waits until the page shows expected, and none of unexpected.
func (b *tab) waitForText(expected string, unexpected ...string) {
	b.t.Helper()
	condition := fmt.Sprintf("document.body.innerText.includes(%q)", expected)
	for _, text := range unexpected {
		condition += fmt.Sprintf(" && !document.body.innerText.includes(%q)", text)
	}
	b.waitUntil(condition)
}

func (b *tab) adjustStatus(adjust func(*admin.Status)) {
	b.cluster.mutex.Lock()
	defer b.cluster.mutex.Unlock()
	b.cluster.adjust = adjust
}

func acceptWrites(status *admin.Status) { status.Writable = true }

func TestPageShowsNothingStaleAsCurrent(t *testing.T) {
	b := openDashboard(t, 1400, acceptWrites)
	currentFacts := []string{"Accepted", "Not accepted", "main-1", "name" + markup, "finding" + markup, "newest first"}
	b.waitForText("Accepted")

	losePrimary := func(status *admin.Status) {
		status.Members[0].Reachable, status.SavedOffset, status.Witnesses[0].Reachable = false, nil, true
	}
	b.adjustStatus(losePrimary)
	b.waitForText("Writes\nUnknown\nreason", "Not accepted")
	b.adjustStatus(func(status *admin.Status) { losePrimary(status); status.WitnessMajority = false })
	b.waitForText("was primary", "Not accepted", "newest first")
	b.adjustStatus(func(status *admin.Status) { losePrimary(status); status.Witnesses[0].Reachable = false })
	b.waitForText("no process of the cluster answers", currentFacts...)

	b.adjustStatus(acceptWrites)
	b.waitForText("Accepted", "unknown since")
	b.stopDashboard()
	b.waitForText("does not answer", append(currentFacts, "Error")...)
}

// The median of the fake cluster is 2 ms.
func TestBottleneckIsNamedOnlyIfItExplainsTheMedian(t *testing.T) {
	setBottleneck := func(seconds float64) func(*admin.Status) {
		return func(status *admin.Status) {
			status.Writable, status.Bottleneck = true, &admin.Bottleneck{Seconds: seconds, Cause: "the disk of " + markup}
		}
	}
	b := openDashboard(t, 1400, setBottleneck(0.0015), neverStaleScript)
	b.waitForText("set by the disk of " + markup)
	b.adjustStatus(setBottleneck(0.0001))
	b.waitForText("p50 2", "set by")
}

func TestPageNoticesASamplerThatHangs(t *testing.T) {
	b := openDashboard(t, 1400, acceptWrites)
	b.waitForText("Accepted")
	b.cluster.mutex.Lock()
	defer b.cluster.mutex.Unlock()
	b.waitForText("No newer status has arrived", "Accepted")
}

func TestSelectedCommandSurvivesUpdates(t *testing.T) {
	describeTime := func(status *admin.Status) { status.Findings[0].Message = fmt.Sprint("for ", status.Time.Unix(), " s") }
	b := openDashboard(t, 1400, describeTime, neverStaleScript)
	b.evaluate(`getSelection().selectAllChildren(document.querySelector("#findings code"))`)
	b.adjustStatus(func(status *admin.Status) {
		describeTime(status)
		status.Findings = append([]admin.Finding{{Severity: admin.SeverityWarning, Message: "another finding", Command: "another command"}}, status.Findings...)
	})
	b.waitForText("another finding")
	require.Equal(t, "selection", b.evaluate("String(getSelection())"), any("command"+markup))
}

func TestManyStandbysOnANarrowScreen(t *testing.T) {
	const standbyCount = 12
	addStandbys := func(status *admin.Status, first int) {
		status.Members = status.Members[:1]
		for index := first; index < standbyCount; index++ {
			status.Members = append(status.Members, admin.MemberStatus{
				Name: fmt.Sprint("east-", index), Site: "east", Role: topology.RoleNeedsResync, Reachable: true,
				LagSeconds: new(0.888), HeldBytes: new(int64(1023 << 20)), FreeBytes: new(int64(888 << 30)),
			})
		}
	}
	b := openDashboard(t, 360, func(status *admin.Status) { addStandbys(status, 0) }, neverStaleScript)
	require.Equal(t, "legend entries", b.evaluate(`document.querySelectorAll("#lag .legend .name").length`), any(float64(standbyCount)))
	require.Equal(t, "distinct swatches", b.evaluate(`new Set([...document.querySelectorAll("#lag .swatch")].map((e) => e.className)).size`), any(float64(standbyCount)))
	b.waitUntil(`document.documentElement.scrollWidth <= 360 && [...document.querySelectorAll(".member")].every((row) => {
		const boxes = [...row.cells].filter((cell) => cell.textContent).map((cell) => {
			const range = document.createRange();
			range.selectNodeContents(cell);
			return range.getBoundingClientRect();
		});
		return boxes.every((box, index) => index === 0 || box.left - boxes[index - 1].right >= 6);
	})`)
	b.waitUntil(`/\d UTC$/.test(document.querySelector("#updated").textContent) && document.querySelector("#lag svg").textContent.includes("UTC")`)

	const lastSwatch = `[...document.querySelectorAll(".member .swatch")].at(-1).className`
	expected := b.evaluate(lastSwatch)
	b.adjustStatus(func(status *admin.Status) { addStandbys(status, 5) })
	b.waitForText("east-11", "east-4")
	b.evaluate("window.isOld = true; location.reload()")
	b.waitUntil(`!window.isOld && document.querySelector(".member") != null`)
	require.Equal(t, "color after a removal and a reload", b.evaluate(lastSwatch), expected)
}

// slowHistoryCluster answers as a cluster whose witness majority is frozen.
type slowHistoryCluster struct{ *fakeCluster }

func (c slowHistoryCluster) GetHistory(ctx context.Context) ([]topology.HistoryEntry, error) {
	time.Sleep(fetchTimeout + 100*time.Millisecond)
	entries, err := c.fakeCluster.GetHistory(ctx)
	return entries, errors.Join(err, ctx.Err())
}

func TestHistoryArrivesWithoutAWitnessMajority(t *testing.T) {
	t.Parallel()
	poller := &sampler{cluster: slowHistoryCluster{newFakeCluster()}}
	require.NoError(t, poller.takeSample(t.Context(), time.Now()))
	poller.refreshHistory(t.Context())
	require.Equal(t, "history entries", len(poller.getSnapshot(0).History), 1)
}
