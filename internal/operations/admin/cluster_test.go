package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
	"github.com/epochlog/epochlog/internal/witness"
)

var savedPoint = ids.Point{Position: 10 * units.GiB, Offset: 10_000_000}

// fakeCluster answers a Client's requests without sockets, so that tests can run
// under synctest. It starts healthy, with main-1 as the primary.
type fakeCluster struct {
	t             testing.TB
	configuration *topology.View
	processes     map[string]*fakeProcess
}

type fakeProcess struct {
	ProcessStatus
	isKilled, isFrozen bool
	replyDelay         time.Duration
	// serve answers every path except PathProcess. An error breaks the connection.
	serve func(*http.Request) (status int, body any, err error)
}

func getAddress(name string) string { return name + ".invalid:7400" }

func newFakeCluster(t testing.TB, memberNames ...string) *fakeCluster {
	t.Helper()
	if len(memberNames) == 0 {
		memberNames = []string{"main-1", "main-2", "main-3", "east-1", "east-2"}
	}
	var members []topology.Member
	for _, name := range memberNames {
		site, _, _ := strings.Cut(name, "-")
		members = append(members, topology.Member{Name: name, Site: site, Address: getAddress(name), SyncEligible: true})
	}
	var witnesses []topology.Witness
	for index, site := range []string{"main", "east", "west"} {
		name := fmt.Sprintf("witness-%d", index+1)
		witnesses = append(witnesses, topology.Witness{Name: name, Site: site, Address: getAddress(name)})
	}
	configuration, err := topology.NewGenesis("cluster", members, witnesses, topology.NewPolicy(topology.HistoryWindow{Bytes: units.GiB}))
	if err != nil {
		t.Fatal(err)
	}
	configuration.Epoch, configuration.Term = 2, 2
	for index := range configuration.CommitSet {
		configuration.CommitSet[index].Boot = "boot"
	}
	cluster := &fakeCluster{t: t, configuration: configuration, processes: map[string]*fakeProcess{}}
	for _, member := range configuration.Members {
		cluster.addProcess(member.Name).Node = &wire.NodeStatus{
			Name: member.Name, Term: 2, Readable: true, FreeBytes: 100 * units.GiB, FirstOffset: 9_000_000,
			Copy: topology.Copy{
				Member: member.ID, Epoch: 2, Ranges: ids.RangeSet{{First: firstPoint, End: savedPoint}}, Saved: savedPoint,
				PolicyStart: firstPoint, IsCurrent: configuration.IsInCommitSet(member.ID),
			},
			Report: topology.Report{
				Process: topology.Process{Member: member.ID, Boot: "boot"}, Epoch: 2, LastTerm: 2, Healthy: true,
				First: firstPoint, End: savedPoint, Saved: savedPoint,
			},
		}
	}
	for _, member := range configuration.Witnesses {
		cluster.addProcess(member.Name).Witness = &witness.Status{Name: member.Name, Epoch: 2, State: witness.StateFollower, Quorum: true}
	}
	cluster.processes["witness-1"].Witness.State = witness.StateLeader
	primary := cluster.processes[memberNames[0]]
	primary.Bounds = &wire.Bounds{SavedOffset: savedPoint.Offset}
	primary.Node.Primary = &wire.PrimaryStatus{Writable: true, SavedKnown: true, WriteBytesPerSecond: 40 * units.MiB}
	for _, member := range configuration.Members[1:] {
		primary.Node.Primary.Standbys = append(primary.Node.Primary.Standbys,
			wire.StandbyStatus{Name: member.Name, Member: member.ID, Connected: true, ReceiveBytesPerSecond: 40 * units.MiB})
	}
	return cluster
}

func (c *fakeCluster) addProcess(name string) *fakeProcess {
	c.processes[name] = &fakeProcess{ProcessStatus: ProcessStatus{
		Name: name, Configuration: c.configuration, CertificateExpiry: time.Now().Add(365 * units.Day),
	}}
	return c.processes[name]
}

// getView returns main-1's view of a standby.
func (c *fakeCluster) getView(name string) *wire.StandbyStatus {
	standbys := c.processes["main-1"].Node.Primary.Standbys
	return &standbys[slices.IndexFunc(standbys, func(standby wire.StandbyStatus) bool { return standby.Name == name })]
}

func (c *fakeCluster) killProcesses(names ...string) {
	for _, name := range names {
		c.processes[name].isKilled = true
		if c.processes[name].Node != nil && name != "main-1" {
			c.getView(name).Connected = false
		}
	}
}

// commitChange applies change, and tells every process except those named.
func (c *fakeCluster) commitChange(change topology.Change, uninformed ...string) {
	c.t.Helper()
	next, err := topology.Apply(c.configuration, change)
	if err != nil {
		c.t.Fatal(err)
	}
	c.configuration = next
	for name, process := range c.processes {
		if slices.Contains(uninformed, name) {
			continue
		}
		if process.Configuration = next; process.Node != nil {
			process.Node.Report.Epoch = next.Epoch
		} else {
			process.Witness.Epoch = next.Epoch
		}
	}
}

// newClient returns a client that knows the named processes, or else all.
func (c *fakeCluster) newClient(seedNames ...string) *Client {
	seeds := listEndpoints(c.configuration)
	if len(seedNames) > 0 {
		seeds = nil
		for _, name := range seedNames {
			seeds = append(seeds, wire.Endpoint{Name: name, Address: getAddress(name)})
		}
	}
	return NewClientWithHTTP(&http.Client{Transport: c}, "cluster", seeds)
}

func (c *fakeCluster) getStatus() *Status {
	c.t.Helper()
	status, err := c.newClient().GetStatus(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	process := c.processes[strings.TrimSuffix(request.URL.Hostname(), ".invalid")]
	if process == nil || process.isKilled {
		return nil, syscall.ECONNREFUSED
	}
	if process.isFrozen {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	var err error
	if process.replyDelay > 0 && wait.Sleep(request.Context(), process.replyDelay) != nil {
		return nil, request.Context().Err()
	}
	status, body := http.StatusOK, any(process.ProcessStatus)
	if request.URL.Path != PathProcess {
		if status, body, err = process.serve(request); err != nil {
			return nil, err
		}
	}
	recorder := httptest.NewRecorder()
	recorder.WriteHeader(status)
	err = json.NewEncoder(recorder).Encode(body)
	response := recorder.Result()
	identity := &url.URL{Scheme: "epochlog", Host: "cluster", Path: "/node/" + process.Name}
	response.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{identity}, SerialNumber: big.NewInt(1)}}}
	return response, err
}

// fakeCommitter decides changes as a witness does, without Raft.
type fakeCommitter struct {
	Committer
	mutex         sync.Mutex
	configuration *topology.View
	otherLogs     []*topology.View
	// beforeCommit, if set, runs once, between a dry run and its commit.
	beforeCommit func()
}

func (f *fakeCommitter) Submit(_ context.Context, request witness.Request) (witness.Result, error) {
	if hook := f.beforeCommit; hook != nil && !request.DryRun {
		f.beforeCommit = nil
		hook()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := witness.Result{Previous: f.configuration, Current: f.configuration}
	next, err := topology.Apply(f.configuration, request.Change)
	if result.AlreadyDone = errors.Is(err, topology.ErrAlreadyDone); result.AlreadyDone {
		return result, nil
	} else if err != nil {
		return result, err
	}
	if result.Current = next; !request.DryRun {
		f.configuration = next
	}
	return result, nil
}

func (f *fakeCommitter) ListLogs() []*topology.View { return f.otherLogs }

func requireFinding(t *testing.T, findings []Finding, code string) Finding {
	t.Helper()
	index := slices.IndexFunc(findings, func(finding Finding) bool { return finding.Code == code })
	if index < 0 {
		t.Fatalf("expected a finding with code %s, actual %+v", code, findings)
	}
	return findings[index]
}

func expectEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
}

func expectContains(t *testing.T, actual any, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(actual), expected) {
		t.Errorf("expected text that contains %q, actual %q", expected, fmt.Sprint(actual))
	}
}

var firstPoint = ids.Point{Position: 9 * units.GiB, Offset: 9_000_000}
