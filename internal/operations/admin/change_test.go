package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

func newRemoval(name string) topology.Change {
	return topology.Change{Kind: topology.KindRemoveStandby, Name: name}
}

func executeChange(t *testing.T, cluster *fakeCluster, request ChangeRequest) (*Outcome, *fakeCommitter, error) {
	t.Helper()
	committer := &fakeCommitter{configuration: cluster.configuration}
	outcome, err := cluster.newClient().ExecuteChange(t.Context(), committer, request)
	return outcome, committer, err
}

func TestGuardsConsiderWhoIsReachable(t *testing.T) {
	for _, test := range []struct {
		name    string
		killed  []string
		change  topology.Change
		refusal string
	}{
		{"synchronous standby with a replacement", []string{"east-1"}, newRemoval("main-2"), ""},
		{"synchronous standby without one", []string{"east-1", "east-2"}, newRemoval("main-2"), "the change leaves main-1, main-3"},
		{"primary without one", []string{"east-1", "east-2"}, newRemoval("main-1"), "could not be met"},
		{"last spare while a synchronous standby is down", []string{"main-3", "east-1"}, newRemoval("east-2"), "could not be met"},
		{"dead standby while the set is unmet", []string{"main-3", "east-1", "east-2"}, newRemoval("east-2"), ""},
		{"more synchronous standbys than run", []string{"east-1", "east-2"}, topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "3"}, "could not be met"},
		{"fewer synchronous standbys", []string{"main-2", "main-3", "east-1", "east-2"}, topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "1"}, ""},
		{"switchover to a dead node", []string{"east-1"}, topology.Change{Kind: topology.KindRequestSwitchover, Name: "east-1"}, "east-1 is not available"},
		{"switchover from a dead primary", []string{"main-1"}, topology.Change{Kind: topology.KindRequestSwitchover}, "primary's consent"},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			cluster.killProcesses(test.killed...)
			_, committer, err := executeChange(t, cluster, ChangeRequest{Change: test.change})
			if test.refusal == "" {
				expectEqual(t, "error", nil, err)
				expectEqual(t, "epoch", 3, committer.configuration.Epoch)
				return
			}
			if _, found := errors.AsType[*topology.RefusalError](err); !found {
				t.Errorf("expected a refusal, actual %v", err)
			}
			expectContains(t, err, test.refusal)
			expectEqual(t, "epoch", 2, committer.configuration.Epoch)
		})
	}
}

func TestGuardRunsAgainAfterAConcurrentChange(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.killProcesses("east-2")
	client, committer := cluster.newClient(), &fakeCommitter{configuration: cluster.configuration}
	committer.beforeCommit = func() {
		otherWitness := cluster.newClient() // The changes in one witness are queued.
		if _, err := otherWitness.ExecuteChange(t.Context(), committer, ChangeRequest{Change: newRemoval("east-1")}); err != nil {
			t.Error(err)
		}
	}
	_, err := client.ExecuteChange(t.Context(), committer, ChangeRequest{Change: newRemoval("main-2")})
	expectContains(t, err, "could not be met")
}

func TestRemovalOfAFrozenStandbyIsPlannedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.processes["east-1"].isFrozen, cluster.getView("east-1").Connected = true, false
		cluster.getView("east-1").HeldBytes, cluster.getView("east-2").HeldBytes = 5*units.GiB, 2*units.GiB
		started := time.Now()
		outcome, committer, err := executeChange(t, cluster, ChangeRequest{Change: newRemoval("east-1"), DryRun: true})
		if err != nil {
			t.Fatal(err)
		}
		expectEqual(t, "elapsed time", 0, time.Since(started))
		expectEqual(t, "committed epoch", 2, committer.configuration.Epoch)
		expectEqual(t, "planned epoch", 3, outcome.Epoch)
		expectEqual(t, "bytes to free", 3*units.GiB, *outcome.FreeBytes)
		expectContains(t, outcome.Site.Members, "[{east-2 async false}]")
	})
}

func TestOnlyDestructiveChangesHaveRisks(t *testing.T) {
	setPolicy := func(key, value string) topology.Change {
		return topology.Change{Kind: topology.KindSetPolicy, Key: key, Value: value}
	}
	for _, test := range []struct {
		change   topology.Change
		hasRisks bool
	}{
		{topology.Change{Kind: topology.KindAddStandby, Member: topology.Member{Name: "west-1", Site: "west", Address: getAddress("west-1")}}, false},
		{topology.Change{Kind: topology.KindRequestSwitchover}, false},
		{setPolicy("sync_standbys", "3"), false},
		{setPolicy("history_bytes", "2GiB"), false},
		{setPolicy("history_until_trim", "true"), false},
		{setPolicy("sync_standbys", "1"), true},
		{setPolicy("history_bytes", "1MiB"), true},
		{setPolicy("history_age", "1h"), true},
		{setPolicy("max_hold_bytes", "1GiB"), true},
		{newRemoval("east-1"), true},
		{topology.Change{Kind: topology.KindResyncStandby, Name: "east-1"}, true},
		{topology.Change{Kind: topology.KindRemoveWitness, Name: "witness-3"}, true},
		{topology.Change{Kind: topology.KindTrim, Offset: 9_500_000}, true},
	} {
		outcome, _, err := executeChange(t, newFakeCluster(t), ChangeRequest{Change: test.change})
		if err != nil {
			t.Fatal(err)
		}
		expectEqual(t, string(test.change.Kind)+" "+test.change.Key+" "+test.change.Value, test.hasRisks, len(outcome.Risks) > 0)
	}
}

// reply is a witness's scripted answer to one change request.
type reply struct {
	status int
	body   any
	err    error
}

func TestSubmitTellsRefusedFromUnknown(t *testing.T) {
	committed := reply{status: http.StatusOK, body: Outcome{Epoch: 3}}
	refused := reply{status: http.StatusConflict, body: ResponseError{Code: "refused", Message: "no", Outcome: "refused"}}
	unavailable := reply{status: http.StatusServiceUnavailable, body: ResponseError{Code: "unavailable", Message: "no leader", Outcome: "refused"}}
	timedOut := reply{status: http.StatusGatewayTimeout, body: ResponseError{Code: "unknown", Message: "not confirmed", Outcome: "unknown"}}
	disconnected := reply{err: io.ErrUnexpectedEOF}
	for _, test := range []struct {
		name string
		// replies repeats its last element.
		replies  []reply
		expected error
	}{
		{"commit after failures", []reply{disconnected, unavailable, timedOut, committed}, nil},
		{"refusal", []reply{refused, committed}, ErrRefused},
		{"nothing was ever proposed", []reply{unavailable}, ErrRefused},
		{"refusal after a broken connection", []reply{disconnected, refused}, ErrUnknown},
		{"no leader after a proposal", []reply{timedOut, unavailable}, ErrUnknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, requestIDs, attemptCount := newFakeCluster(t), map[ids.RequestID]bool{}, 0
				for _, process := range cluster.processes {
					process.serve = func(request *http.Request) (int, any, error) {
						var body ChangeRequest
						if err := json.NewDecoder(request.Body).Decode(&body); err != nil || body.Request == "" {
							t.Errorf("expected a body with a request ID, actual %+v, %v", body, err)
						}
						requestIDs[body.Request] = true
						attemptCount++
						next := test.replies[min(attemptCount, len(test.replies))-1]
						return next.status, next.body, next.err
					}
				}
				if _, err := cluster.newClient().Submit(t.Context(), newRemoval("east-1")); !errors.Is(err, test.expected) {
					t.Errorf("expected %v, actual %v", test.expected, err)
				}
				expectEqual(t, "distinct request IDs", 1, len(requestIDs))
			})
		})
	}
}

func TestSubmitWithoutAMajorityIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.processes["witness-1"].isFrozen, cluster.processes["witness-2"].isFrozen = true, true
		cluster.processes["witness-3"].Witness.Quorum = false
		_, err := cluster.newClient().Submit(t.Context(), newRemoval("east-1"))
		expectEqual(t, "refused", true, errors.Is(err, ErrRefused))
		expectContains(t, err, "start or reconnect witness-1, witness-2")
	})
}

func TestRemovalIsDoneOnlyOnceTheHoldIsDropped(t *testing.T) {
	for _, test := range []struct {
		name, member          string
		isPrimaryInformed     bool
		done, onlyPropagating bool
	}{
		{"primary has adopted the epoch", "east-2", true, true, false},
		{"primary has not", "east-2", false, false, true},
		{"member is still retiring", "main-2", true, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster(t)
				if test.isPrimaryInformed {
					cluster.commitChange(newRemoval(test.member))
					primary := cluster.processes["main-1"].Node.Primary
					primary.Standbys = primary.Standbys[:len(cluster.configuration.Members)-1]
				} else {
					cluster.commitChange(newRemoval(test.member), "main-1")
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				progress, err := cluster.newClient().WaitForChange(ctx, newRemoval(test.member), &Outcome{Configuration: cluster.configuration}, nil)
				expectEqual(t, "done", test.done, progress.Done)
				expectEqual(t, "no error", test.done, err == nil)
				expectEqual(t, "only propagating", test.onlyPropagating, progress.OnlyPropagating)
			})
		})
	}
}
