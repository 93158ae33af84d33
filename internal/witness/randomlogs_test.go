package witness

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// logRun is a faultRun whose operators also create, change and delete a few names.
type logRun struct {
	*faultRun
	// answers has ErrOutcomeUnknown for a repeated request, since either attempt may take effect.
	answers  map[ids.RequestID]Outcome
	requests []Request
	repeated map[ids.RequestID]bool
	// records and commits hold what any witness has applied: each epoch's record, and each request's epochs.
	records map[logEpoch]string
	commits map[ids.RequestID]map[logEpoch]bool
}

type logEpoch struct {
	log   ids.LogID
	epoch ids.Epoch
}

func TestRandomFaultsWithLogs(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/3; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runRandomFaultsWithLogs(t, seed)
		})
	}
}

func TestSeedWithLogsReplaysExactly(t *testing.T) {
	t.Parallel()
	require.Equal(t, "the bytes sent", runRandomFaultsWithLogs(t, 1).messageBytes, runRandomFaultsWithLogs(t, 1).messageBytes)
}

func runRandomFaultsWithLogs(t *testing.T, seed uint64) *cluster {
	t.Helper()
	run := &logRun{
		faultRun: &faultRun{
			cluster: newCluster(t, seed, "main", "east", "west"),
			backups: map[string][]*vfs.Memory{}, unsound: map[string]bool{}, outcomes: map[ids.RequestID]error{},
		},
		answers: map[ids.RequestID]Outcome{}, repeated: map[ids.RequestID]bool{},
		records: map[logEpoch]string{}, commits: map[ids.RequestID]map[logEpoch]bool{},
	}
	run.faultProbability = []float64{0, 0.02, 0.1}[run.random.IntN(3)]
	for range 150 {
		run.injectEvent()
		run.observeWitnesses()
		run.submitLogRequest()
		run.runFor(time.Duration(run.random.Int64N(int64(3 * time.Millisecond << run.random.IntN(10)))))
	}
	run.healFaults()
	run.observeWitnesses()
	run.waitUntil("the cluster recovers", 20*time.Second, run.isHealthy)
	run.runFor(submitTimeout + time.Second)
	run.waitUntilLogsAreHealthy(5 * time.Second)
	run.checkLogs()
	return run.cluster
}

func (r *logRun) observeWitnesses() {
	for _, name := range r.witnesses {
		r.hosts[name].core.options.OnTransition = r.observeTransition
	}
}

func (r *logRun) observeTransition(view *topology.View, entry topology.HistoryEntry) {
	key, record := logEpoch{view.Log, view.Epoch}, string(encodeJSON(view.Configuration))
	if earlier, isKnown := r.records[key]; isKnown && earlier != record {
		r.t.Fatalf("epoch %d of log %s has two records:\n%s\n%s", view.Epoch, view.GetName(), earlier, record)
	}
	r.records[key] = record
	if r.commits[entry.Change.Request] == nil {
		r.commits[entry.Change.Request] = map[logEpoch]bool{}
	}
	r.commits[entry.Change.Request][key] = true
}

func (r *logRun) submitLogRequest() {
	witness := r.hosts[r.chooseName(r.witnesses)]
	if !witness.running || witness.frozen {
		return
	}
	name := fmt.Sprint("log-", r.random.IntN(4))
	request := []Request{
		newCreation(name), newCreation(name), newDeletion(name, ""),
		{LogName: name, Change: topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: fmt.Sprint(1+len(r.requests), "B")}},
	}[r.random.IntN(4)]
	request.Change.Request = ids.RequestID(fmt.Sprint("log-request-", len(r.requests)))
	// A change by name alone cannot be repeated across a deletion, since its ID goes with the log's history.
	if count := len(r.requests); count > 0 && r.random.IntN(4) == 0 && r.requests[count-1].Change.Kind != topology.KindSetPolicy {
		request = r.requests[count-1]
		r.answers[request.Change.Request], r.repeated[request.Change.Request] = Outcome{Err: ErrOutcomeUnknown}, true
		r.startRequest(witness.Name, request, func(Result, error) {})
		return
	}
	id := request.Change.Request
	r.requests, r.answers[id] = append(r.requests, request), Outcome{Err: ErrOutcomeUnknown}
	r.startRequest(witness.Name, request, func(result Result, err error) {
		if !r.repeated[id] {
			r.answers[id] = Outcome{result, err}
		}
	})
}

func (r *logRun) checkLogs() {
	for id, answer := range r.answers {
		commitCount, isDone := len(r.commits[id]), answer.Err == nil && !answer.Result.AlreadyDone
		mayBeCommitted := errors.Is(answer.Err, ErrOutcomeUnknown) || answer.Err == nil && answer.Result.Summary != ""
		if commitCount > 1 || commitCount == 1 && !mayBeCommitted || commitCount == 0 && isDone {
			r.t.Errorf("%s ended with error %v, and was committed %d times", id, answer.Err, commitCount)
		}
	}
	s := r.getLeaderState()
	require.Equal(r.t, "the count of names", len(s.names), len(s.Logs))
	require.Equal(r.t, "the count of nodes with tombstones", len(s.Removals), 0)
	for _, name := range r.nodes {
		require.Equal(r.t, "the logs on "+name, append([]ids.LogID{ids.DefaultLog}, r.hosts[name].node.listLogs()...), s.listLogsOf(name))
	}
}
