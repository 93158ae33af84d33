package witness

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var (
	seedCount = flag.Uint64("seeds", 30, "number of seeds for TestRandomFaults")
	firstSeed = flag.Uint64("first-seed", 0, "first seed for TestRandomFaults")
)

// faultRun injects random faults and requests into a cluster.
type faultRun struct {
	*cluster
	backups map[string][]*vfs.Memory
	// unsound holds the witnesses whose disk was replaced and that have not been
	// admitted since. The fault model allows a minority of them.
	unsound  map[string]bool
	outcomes map[ids.RequestID]error
	// removals holds the submitted removals of witnesses. Each can commit while its IfEpoch is the newest epoch.
	removals []topology.Change
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	first, second := runRandomFaults(t, 1), runRandomFaults(t, 1)
	if first.messageCount != second.messageCount || string(encodeJSON(first.newest)) != string(encodeJSON(second.newest)) {
		t.Errorf("two runs sent %d and %d messages, and ended in epochs %d and %d", first.messageCount, second.messageCount, first.newest.Epoch, second.newest.Epoch)
	}
}

func runRandomFaults(t *testing.T, seed uint64) *cluster {
	t.Helper()
	sites := []string{"main", "east", "west", "main", "east"}[:3+seed%3]
	run := &faultRun{cluster: newCluster(t, seed, sites...), backups: map[string][]*vfs.Memory{}, unsound: map[string]bool{}, outcomes: map[ids.RequestID]error{}}
	run.faultProbability = []float64{0, 0.02, 0.2}[run.random.IntN(3)]
	for range 150 {
		run.injectEvent()
		// Short gaps land inside a commit or an election.
		run.runFor(time.Duration(run.random.Int64N(int64(3 * time.Millisecond << run.random.IntN(10)))))
	}
	run.healFaults()
	run.waitUntil("the cluster recovers", 20*time.Second, run.isHealthy)
	run.runFor(submitTimeout + time.Second)
	run.checkOutcomes()
	return run.cluster
}

func (r *faultRun) chooseName(names []string) string { return names[r.random.IntN(len(names))] }

func (r *faultRun) injectEvent() {
	name := r.chooseName(r.witnesses)
	if leader := r.findLeader(); leader != "" && r.random.IntN(4) == 0 {
		name = leader
	}
	switch witness := r.hosts[name]; r.random.IntN(20) {
	case 0:
		r.killHost(name)
	case 1:
		r.killHost(name)
		r.startHost(name)
	case 2, 3:
		r.backups[name] = append(r.backups[name], witness.disk.Clone(r.random.Uint64()))
	case 4, 5:
		r.replaceDisk(witness)
	case 6:
		witness.frozen = witness.running
	case 7:
		r.blockLinks([]string{name}, r.witnesses[:r.random.IntN(len(r.witnesses)+1)])
	case 8:
		r.blocked[[2]string{name, r.chooseName(r.names)}] = true
	case 9:
		r.killHost(r.chooseName(r.nodes))
	case 10, 11, 12:
		r.restoreHosts()
	default:
		if witness.running && !witness.frozen {
			r.submitRandomChange(name)
		}
	}
}

func (r *faultRun) replaceDisk(witness *host) {
	for _, name := range r.witnesses {
		if other := r.hosts[name]; other.running && other.core.group != nil && other.core.getState() != StateLearner {
			delete(r.unsound, name)
		}
	}
	voterCount := r.newest.CountVoters()
	if voterCount < len(r.newest.Witnesses) || 2*(len(r.unsound)+1) >= voterCount || r.breaksPendingMajority(witness.Name) {
		return
	}
	r.killHost(witness.Name)
	r.unsound[witness.Name] = true
	if backups := r.backups[witness.Name]; len(backups) > 0 && r.random.IntN(4) > 0 {
		witness.disk = backups[r.random.IntN(len(backups))].Clone(r.random.Uint64())
	} else {
		witness.disk = vfs.NewMemory(r.random.Uint64())
	}
	r.startHost(witness.Name)
}

// breaksPendingMajority reports whether the loss of the disk of name leaves no intact majority after a pending removal.
func (r *faultRun) breaksPendingMajority(name string) bool {
	return slices.ContainsFunc(r.removals, func(removal topology.Change) bool {
		unsoundCount := 0
		for _, voter := range r.newest.Witnesses {
			if voter.Name != removal.Name && (voter.Name == name || r.unsound[voter.Name]) {
				unsoundCount++
			}
		}
		return removal.IfEpoch == r.newest.Epoch && 2*unsoundCount >= r.newest.CountVoters()-1
	})
}

func (r *faultRun) submitRandomChange(name string) {
	id := ids.RequestID(fmt.Sprintf("request-%d", len(r.outcomes)))
	change := topology.Change{Request: id, Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: strconv.Itoa(1+len(r.outcomes)) + "B"}
	switch target := r.hosts[r.chooseName(r.witnesses)]; {
	case r.newest.FindWitnessByName(target.Name) == nil:
		change.Kind, change.Witness = topology.KindAddWitness, topology.Witness{Name: target.Name, Site: target.site, Address: target.Address}
	case r.random.IntN(8) == 0 && len(r.witnesses) == 5 && r.newest.CountVoters() == 5 && len(r.unsound) == 0:
		change.Kind, change.Name, change.IfEpoch = topology.KindRemoveWitness, target.Name, r.newest.Epoch
		r.removals = append(r.removals, change)
	}
	epochAtStart := r.newest.Epoch
	r.outcomes[id] = ErrOutcomeUnknown // Unless the witness lives to answer.
	r.startRequest(name, Request{Change: change}, func(result Result, err error) {
		if r.outcomes[id] = err; err == nil && result.Previous.Epoch < epochAtStart {
			r.t.Fatalf("%s was decided in epoch %d after epoch %d was committed", id, result.Previous.Epoch, epochAtStart)
		}
		if result.AlreadyDone && result.Summary == "" {
			r.outcomes[id] = topology.ErrAlreadyDone
		}
	})
}

func (r *faultRun) restoreHosts() {
	clear(r.blocked)
	for _, name := range r.names {
		r.resumeHost(name)
		r.startHost(name)
	}
}

func (r *faultRun) healFaults() {
	r.faultProbability = 0
	r.restoreHosts()
}

// checkOutcomes compares what each operator was told with the final history.
func (r *faultRun) checkOutcomes() {
	history := r.hosts[r.findLeader()].core.GetHistory()
	if last := history[len(history)-1].Epoch; last != r.newest.Epoch || len(history) != int(last) {
		r.t.Fatalf("the history has %d entries up to epoch %d, expected %d", len(history), last, r.newest.Epoch)
	}
	for id, outcome := range r.outcomes {
		count := len(slices.DeleteFunc(slices.Clone(history), func(entry topology.HistoryEntry) bool { return entry.Change.Request != id }))
		isUnknown := errors.Is(outcome, ErrOutcomeUnknown)
		if count > 1 || !isUnknown && (count == 1) != (outcome == nil) {
			r.t.Errorf("%s ended with error %v, and is in the history %d times", id, outcome, count)
		}
	}
}
