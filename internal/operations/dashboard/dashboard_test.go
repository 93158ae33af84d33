package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// markup is put into every text that the cluster supplies.
const markup = `<b id="injected">&amp;</b>`

const primaryAddress = "main-1.example:7400"

// fakeCluster advances by a second, and by 100 appends of latencySeconds, with
// each status.
type fakeCluster struct {
	metrics   http.Handler
	histogram prometheus.Histogram

	mutex          sync.Mutex
	tickCount      int64
	term           ids.Term
	latencySeconds float64
	err            error
	overview       *admin.Overview
	// adjust, if set, changes each status.
	adjust func(*admin.Status)
}

func newFakeCluster() *fakeCluster {
	histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: commitLatencyMetric, Buckets: []float64{0.001, 0.003, 1}})
	registry := prometheus.NewRegistry()
	registry.MustRegister(histogram)
	return &fakeCluster{metrics: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), histogram: histogram, term: 2, latencySeconds: 0.002}
}

func (c *fakeCluster) GetHTTPClient() *http.Client { return &http.Client{Transport: c} }

// RoundTrip answers without a socket and ignores the request's deadline, so a pause of the process cannot fail a scrape.
func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if expected := "https://" + primaryAddress + "/metrics"; request.URL.String() != expected {
		return nil, fmt.Errorf("URL is %s, expected %s", request.URL, expected)
	}
	recorder := httptest.NewRecorder()
	c.metrics.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (c *fakeCluster) GetStatus(context.Context) (*admin.Status, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tickCount++
	for range 100 {
		c.histogram.Observe(c.latencySeconds)
	}
	status := &admin.Status{
		Cluster: "cluster" + markup, Time: time.Unix(c.tickCount, 0), Epoch: 2, Term: c.term, Primary: "main-1", WitnessMajority: true, Reason: "reason" + markup,
		SavedOffset: new(ids.Offset(100 * c.tickCount)),
		Members: []admin.MemberStatus{
			{Name: "main-1", Site: "main", Role: topology.RolePrimary, Reachable: true, Address: primaryAddress},
			{Name: "name" + markup, Site: "site" + markup, Role: topology.RoleAsync, Detail: "detail" + markup, HeldBytes: new(int64(3 << 30))},
		},
		Witnesses: []admin.WitnessStatus{{Name: "witness" + markup, Site: "main"}},
		Findings:  []admin.Finding{{Severity: admin.SeverityWarning, Message: "finding" + markup, Command: "command" + markup}},
	}
	if c.adjust != nil {
		c.adjust(status)
	}
	return status, c.err
}

func (c *fakeCluster) GetOverview(context.Context) (*admin.Status, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := &admin.Status{Witnesses: []admin.WitnessStatus{{Name: "witness", Site: "main", Reachable: true}}, Time: time.Now()}
	status.Overview = c.overview
	return status, nil
}

// SelectLog returns a separate cluster for each log other than the first.
func (c *fakeCluster) SelectLog(name string) Cluster {
	if name == "" {
		return c
	}
	selected := newFakeCluster()
	selected.adjust = func(status *admin.Status) { status.Log, status.Writable = name, true }
	if name == "missing" {
		selected.err = errors.New("there is no log named " + markup)
	}
	return selected
}

func (c *fakeCluster) GetHistory(context.Context) ([]topology.HistoryEntry, error) {
	change := topology.Change{Actor: "actor" + markup, Reason: "why" + markup}
	return []topology.HistoryEntry{{Epoch: 2, Term: 2, Summary: "summary" + markup, Change: change}}, nil
}

// startDashboard returns the links that the dashboard announces.
func startDashboard(t *testing.T) <-chan string {
	links, stopped, cluster := make(chan string, 4), make(chan error), newFakeCluster()
	go func() { stopped <- Serve(t.Context(), cluster, "", 0, func(link string) { links <- link }) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	return links
}

func TestSamples(t *testing.T) {
	cluster := newFakeCluster()
	poller := &sampler{cluster: cluster}
	takeSample := func() sample {
		require.NoError(t, poller.takeSample(t.Context(), time.Unix(cluster.tickCount+1, 0)))
		return getSuffix(poller.getSnapshot(0).Samples, 1)[0]
	}
	if first := takeSample(); first.LatencySeconds != nil || first.RecordsPerSecond != nil || len(first.LagSeconds) != 0 {
		t.Errorf("first sample is %+v, expected unknown latency, rate and lag", first)
	}
	for _, test := range []struct{ observed, expectedMedian float64 }{{0.002, 0.002}, {0.0001, 0.0005}, {5, 1}} {
		cluster.latencySeconds = test.observed
		if actual := takeSample(); math.Abs(actual.LatencySeconds["p50"]-test.expectedMedian) > 1e-9 || *actual.RecordsPerSecond != 100 {
			t.Errorf("sample is %+v, expected p50 %g at 100 records/s", actual, test.expectedMedian)
		}
	}
	cluster.term++
	if actual := takeSample(); actual.LatencySeconds != nil {
		t.Errorf("latency is %v, expected none from the histograms of two primaries", actual.LatencySeconds)
	}
	cluster.err = errors.New("no process answers")
	_ = poller.takeSample(t.Context(), time.Unix(cluster.tickCount+1, 0))
	if actual := poller.getSnapshot(3000); actual.Error != "no process answers" || len(actual.Samples) != 2 {
		t.Errorf("snapshot has error %q and %d samples, expected the error and the 2 samples after 3 s", actual.Error, len(actual.Samples))
	}
}

func TestNoMeanSpansAGap(t *testing.T) {
	poller, start := &sampler{cluster: newFakeCluster()}, time.Now()
	require.NoError(t, poller.takeSample(t.Context(), start.Add(-time.Hour)))
	require.Equal(t, "validity of an old sample", poller.getSnapshot(0).ValidMilli, 0)
	require.NoError(t, poller.takeSample(t.Context(), start))
	if actual := poller.getSnapshot(0).Samples[1]; actual.RecordsPerSecond != nil || actual.LatencySeconds != nil {
		t.Errorf("the sample after an hour's gap is %+v, expected unknown rate and latency", actual)
	}
}

func TestTokenWorksOnce(t *testing.T) {
	links := startDashboard(t)
	base, token, _ := strings.Cut(<-links, "/#token=")
	if !strings.HasPrefix(base, "http://127.0.0.1:") {
		t.Fatalf("the dashboard listens at %s, expected loopback", base)
	}
	sendRequest := func(method, path, host, credential string, expected int) []byte {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, base+path, nil)
		require.NoError(t, err)
		request.Host = host
		request.Header.Set("Authorization", "Bearer "+credential)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != expected {
			t.Fatalf("%s %s: status is %d (%v), expected %d", method, path, response.StatusCode, err, expected)
		}
		return body
	}
	sendRequest(http.MethodGet, "/api/snapshot", "", "", http.StatusUnauthorized)
	sendRequest(http.MethodGet, "/api/snapshot", "", token, http.StatusUnauthorized)
	sendRequest(http.MethodPost, "/api/session", "", "wrong", http.StatusUnauthorized)
	sendRequest(http.MethodPost, "/api/session", "other.example", token, http.StatusMisdirectedRequest)
	var created struct{ Session string }
	require.NoError(t, json.Unmarshal(sendRequest(http.MethodPost, "/api/session", "", token, http.StatusOK), &created))
	sendRequest(http.MethodPost, "/api/session", "", token, http.StatusUnauthorized)
	sendRequest(http.MethodGet, "/api/snapshot", "localhost:9000", created.Session, http.StatusOK)
	sendRequest(http.MethodPost, "/api/snapshot", "", created.Session, http.StatusMethodNotAllowed)
	_, nextToken, _ := strings.Cut(<-links, "/#token=")
	sendRequest(http.MethodPost, "/api/session", "", nextToken, http.StatusOK)
}

// listChromiumArguments lets only 127.0.0.1 resolve, so the browser can reach nothing else.
func listChromiumArguments(t *testing.T) []string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run", "--user-data-dir=" + t.TempDir(), "--enable-logging=stderr",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to start its sandbox as root.
	}
	return arguments
}

// renderPage returns the DOM and the browser's log after a few polls.
func renderPage(t *testing.T, chromium, link string) (page, log string) {
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, chromium, append(listChromiumArguments(t), "--virtual-time-budget=2500", "--dump-dom", link)...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, stderr.String())
	}
	return string(stdout), stderr.String()
}

func TestPageInChromium(t *testing.T) {
	chromium := testenv.FindProgram(t, "chromium")
	link := <-startDashboard(t)
	page, log := renderPage(t, chromium, link)
	if strings.Contains(log, ":CONSOLE") {
		t.Errorf("the page logged an error or broke its content security policy:\n%s", log)
	}
	page = strings.Replace(page, `<main class="">`, "<main>", 1) // An earlier snapshot may have been stale, which leaves an empty attribute.
	expectedTexts := []string{"<main>", "Not accepted", "3 GiB", "unreachable", `<path class="series`}
	for _, field := range []string{"cluster", "reason", "name", "site", "detail", "witness", "finding", "command", "summary", "actor", "why"} {
		expectedTexts = append(expectedTexts, field+`&lt;b id="injected"&gt;&amp;amp;&lt;/b&gt;`)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(page, expected) {
			t.Errorf("page lacks %s", expected)
		}
	}
	if strings.Contains(page, `<b id="injected"`) {
		t.Error("text from the cluster became an element")
	}
	if t.Failed() {
		t.Log(page)
	}

	page, _ = renderPage(t, chromium, link)
	if !strings.Contains(page, "This link was already used") || strings.Contains(page, "main-1") {
		t.Errorf("a second browser with the same link shows:\n%s", page)
	}
}
