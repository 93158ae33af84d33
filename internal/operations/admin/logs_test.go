package admin

import (
	"encoding/json"
	"net/http"
	"strconv"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// newLog returns the configuration of a log named orders, on the cluster's nodes.
func (c *fakeCluster) newLog(id ids.LogID, epoch ids.Epoch) *topology.View {
	log := *c.configuration
	log.Log, log.Name, log.Epoch = id, "orders", epoch
	return &log
}

// serveLogs makes each process answer for the log orders with what getLog returns, whatever ID the request pins.
func (c *fakeCluster) serveLogs(hasQuorum bool, getLog func(name string) *topology.View) {
	for name, process := range c.processes {
		process.serve = func(request *http.Request) (int, any, error) {
			if isLinearizable, _ := strconv.ParseBool(request.URL.Query().Get("linearizable")); isLinearizable && !hasQuorum {
				return http.StatusServiceUnavailable, ResponseError{Code: "unavailable", Message: "no majority"}, nil
			}
			status := process.ProcessStatus
			status.Configuration = getLog(name)
			return http.StatusOK, status, nil
		}
	}
}

func TestDeletedLogOnAStaleNodeNeverReplacesTheNewOne(t *testing.T) {
	cluster := newFakeCluster(t)
	deleted, created := cluster.newLog(7, 90), cluster.newLog(8, 2)
	getLog := func(name string) *topology.View {
		if name == "east-1" {
			return deleted
		}
		return created
	}
	cluster.serveLogs(true, getLog)
	status, err := cluster.newClient().ForLog("orders").GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "ID", status.LogID, created.Log)

	cluster = newFakeCluster(t) // The first one may still be answering.
	cluster.serveLogs(false, getLog)
	_, err = cluster.newClient().ForLog("orders").GetStatus(t.Context())
	require.ErrorContains(t, err, `different logs named "orders"`)
}

func TestListOfLogsTrustsOnlyThePrimaryOfTheNewestTermOfEachID(t *testing.T) {
	leading := func(record LogRecord) LogReport {
		return LogReport{LogRecord: record, Replica: &ReplicaSummary{LedTerm: record.Term, Writable: true}}
	}
	deleted := LogRecord{Name: "orders", ID: 7, Epoch: 90, Term: 1, Primary: "main-1"}
	created := LogRecord{Name: "orders", ID: 8, Epoch: 1, Term: 1, Primary: "main-1"}
	deposed := LogRecord{Name: "ward", ID: 9, Epoch: 1, Term: 1, Primary: "main-1"}
	reappointed := LogRecord{Name: "ward", ID: 9, Epoch: 3, Term: 3, Primary: "main-1"}
	leader := &witness.Status{State: witness.StateLeader}
	list := buildLogList([]ProcessLogs{
		{Name: "main-1", Logs: []LogReport{leading(deleted), leading(deposed)}},
		{Name: "witness-1", Witness: leader, Logs: []LogReport{{LogRecord: created}, {LogRecord: reappointed}}},
	}, nil)
	require.Equal(t, "count of logs", len(list.Logs), 2)
	for index, expected := range []LogRecord{created, reappointed} {
		require.Equal(t, "record", list.Logs[index].LogRecord, expected)
		require.Equal(t, "whether "+expected.Name+" is writable", list.Logs[index].Writable, false)
	}
}

func TestCreationBeyondTheLimitCreatesNoPart(t *testing.T) {
	const freeCount = MaxNamesPerCreation + 1
	cluster := newFakeCluster(t)
	for _, process := range cluster.processes {
		process.serve = func(request *http.Request) (int, any, error) {
			if request.URL.Path != PathLogs {
				status := process.ProcessStatus
				status.Configuration = cluster.configuration
				return http.StatusOK, status, nil
			}
			var part CreateLogsRequest
			err := json.NewDecoder(request.Body).Decode(&part)
			require.Equal(t, "dry_run", part.DryRun, true)
			if int(part.PlannedCount)+len(part.Names) > freeCount {
				return http.StatusConflict, ResponseError{Code: "refused", Message: "too many logs"}, err
			}
			return http.StatusOK, CreateLogsResponse{DryRun: true, Logs: make([]LogCreation, len(part.Names))}, err
		}
	}
	var request CreateLogsRequest
	for index := range freeCount + 1 {
		request.Names = append(request.Names, "log-"+strconv.Itoa(index))
	}
	_, err := cluster.newClient().CreateLogs(t.Context(), request)
	require.ErrorContains(t, err, "too many logs")
}

func TestAdditionWaitsForALogBeforeTheWitnessesReachTheNode(t *testing.T) {
	log := newFakeCluster(t).newLog(7, 1)
	log.Placement, log.Members = topology.Placement{IsAll: true, HomeSite: "main"}, log.Members[:4]
	step := placement.NewPlanner(&log.Cluster, placement.Hosts{"main-1": {}}, placement.NewLoad()).PlanLog(&log.Configuration)
	report := NewWitnessLogReport(log, witness.Status{}, step)
	leader := ProcessLogs{Witness: &witness.Status{State: witness.StateLeader}, Logs: []LogReport{report}}
	progress := assessJoins(buildLogList([]ProcessLogs{leader}, nil), "east-2", newDone("east-2 has joined"))
	expectContains(t, progress.Message, "waiting for the log orders to be copied to east-2")
}

func TestRemovalIsRefusedIfAnotherLogCouldNeverSave(t *testing.T) {
	cluster := newFakeCluster(t)
	strict := cluster.newLog(7, 1)
	strict.Policy.SyncStandbys = 4
	committer := &fakeCommitter{configuration: cluster.configuration, otherLogs: []*topology.View{strict}}
	removal := ChangeRequest{Change: topology.Change{Kind: topology.KindRemoveStandby, Name: "east-2"}}
	_, err := cluster.newClient().ExecuteChange(t.Context(), committer, removal)
	require.ErrorContains(t, err, "epochlog policy set --log orders sync_standbys 3")
	require.Equal(t, "epoch", committer.configuration.Epoch, cluster.configuration.Epoch)
}
