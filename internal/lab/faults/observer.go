package faults

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	sampleInterval = 100 * time.Millisecond
	// statusTimeout keeps a frozen process from making a sample outlast an epoch.
	statusTimeout = 250 * time.Millisecond
)

// observer samples what each process says about itself, and replays the
// history of epochs.
type observer struct {
	admin   *admin.Client
	checker *history.Checker
	initial *topology.View
	entries []topology.HistoryEntry

	mutex sync.Mutex
	// addresses has every process that any configuration named, removed or not.
	nodeAddresses, witnessAddresses map[string]string
	digests                         map[ids.Epoch][sha256.Size]byte
}

func newObserver(client *admin.Client, checker *history.Checker, initial *topology.View) *observer {
	o := &observer{
		admin: client, checker: checker, initial: initial, nodeAddresses: map[string]string{}, witnessAddresses: map[string]string{},
		digests: map[ids.Epoch][sha256.Size]byte{},
	}
	o.recordConfiguration("the first status", initial)
	return o
}

func (o *observer) listNodeNames() []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Collect(maps.Keys(o.nodeAddresses))
}

// pickNode returns any data node, removed or not.
func (o *observer) pickNode() (name, address string) {
	names := o.listNodeNames()
	name = names[rand.N(len(names))]
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return name, o.nodeAddresses[name]
}

// recordConfiguration checks that every source has the same one for its epoch.
func (o *observer) recordConfiguration(source string, configuration *topology.View) {
	var record any = configuration
	if configuration.Log != ids.DefaultLog { // The cluster's record changes without an epoch of this log.
		record = configuration.Configuration
	}
	encoded, err := json.Marshal(record)
	digest := sha256.Sum256(encoded)
	o.admin.LearnConfiguration(configuration)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known, found := o.digests[configuration.Epoch]; found {
		if known != digest {
			err = fmt.Errorf("epoch %d has two configurations; that of %s is %s", configuration.Epoch, source, encoded)
		}
		o.checker.RecordCheck(history.PromiseRightAnswers, err)
		return
	}
	o.digests[configuration.Epoch] = digest
	for _, node := range configuration.Nodes {
		o.nodeAddresses[node.Name] = node.Address
	}
	for _, witness := range configuration.Witnesses {
		o.witnessAddresses[witness.Name] = witness.Address
	}
}

func (o *observer) sampleRepeatedly(ctx context.Context, faults *faultState, gap time.Duration) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, gap) {
		start := time.Now()
		sample := o.checker.BeginSample(o.admin.LearnConfiguration(nil))
		for _, process := range o.fetchStatuses(ctx) {
			if process.Configuration != nil {
				o.recordConfiguration(process.Name, process.Configuration)
			}
			if process.Node != nil {
				sample.Nodes = append(sample.Nodes, *process.Node)
			}
		}
		wait.Sleep(ctx, sampleInterval-time.Since(start))
		o.checker.CloseSample(sample)
		sample.HaltedNodes = faults.listHaltedSince(start)
		sample.Stable = o.isNewestEpoch(ctx, sample.Configuration.Epoch)
		o.checker.RecordSample(sample)
	}
}

// isNewestEpoch makes a linearizable read: the dry run of a change without effect.
func (o *observer) isNewestEpoch(ctx context.Context, epoch ids.Epoch) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*statusTimeout)
	defer cancel()
	outcome, err := o.admin.PlanChange(ctx, topology.Change{Kind: topology.KindTrim, Offset: 0})
	return err == nil && outcome.Epoch == epoch
}

func (o *observer) fetchStatuses(ctx context.Context) []*admin.ProcessStatus {
	o.mutex.Lock()
	addresses := slices.AppendSeq(slices.Collect(maps.Values(o.nodeAddresses)), maps.Values(o.witnessAddresses))
	o.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]*admin.ProcessStatus, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() { statuses[index] = o.fetchStatus(ctx, address) })
	}
	requests.Wait()
	return slices.DeleteFunc(statuses, func(status *admin.ProcessStatus) bool { return status == nil })
}

// fetchStatus returns a process's own words, where admin.Status would give an
// interpretation. It returns nil if there is no answer.
func (o *observer) fetchStatus(ctx context.Context, address string) *admin.ProcessStatus {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, o.getURL(address, admin.PathProcess, nil), nil)
	if err != nil {
		return nil
	}
	response, err := o.admin.GetHTTPClient().Do(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	var status admin.ProcessStatus
	if response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&status) != nil {
		return nil
	}
	return &status
}

// getURL returns the form of a path under /v1 that reaches the log, and no later one of its name.
func (o *observer) getURL(address, path string, query url.Values) string {
	target := url.URL{Scheme: "https", Host: address, Path: path, RawQuery: query.Encode()}
	if o.initial.Log != ids.DefaultLog {
		pinned := url.Values{"log_id": formatParameter(uint64(o.initial.Log))}
		maps.Copy(pinned, query)
		target.Path, target.RawQuery = "/v1/logs/"+o.initial.Name+strings.TrimPrefix(path, "/v1"), pinned.Encode()
	}
	return target.String()
}

// fetchHistory must also precede the log's deletion, which takes the history with it.
func (o *observer) fetchHistory(ctx context.Context) error {
	entries, err := o.admin.GetHistory(ctx)
	if err == nil {
		o.entries = entries
	}
	return describeFailure("read the history of epochs", err)
}

// clusterVersion is the cluster's record, from the time of the change that made it.
type clusterVersion struct {
	record *topology.Cluster
	start  time.Time
}

// replayHistory derives the configuration of every epoch since the start, most of which no sample saw, and hands
// them to the checker. It takes the versions that the replay of `default` has returned, or nil for that replay.
func (o *observer) replayHistory(versions []clusterVersion) (replayed []clusterVersion) {
	previous := o.initial
	replayed = []clusterVersion{{record: &previous.Cluster}}
	for _, entry := range o.entries {
		if entry.Epoch <= o.initial.Epoch {
			continue
		}
		for _, version := range versions {
			if !version.start.After(entry.Change.Time) {
				previous = topology.NewView(version.record, &previous.Configuration)
			}
		}
		current, err := topology.Apply(previous, entry.Change)
		if err == nil && current.Epoch != entry.Epoch {
			err = fmt.Errorf("the history skips from epoch %d", previous.Epoch)
		}
		if err != nil {
			o.checker.RecordCheck(history.PromiseRightAnswers, fmt.Errorf("replay epoch %d (%s): %w", entry.Epoch, entry.Summary, err))
			break
		}
		o.recordConfiguration("the history", current)
		o.checker.RecordEpoch(history.Epoch{Change: entry.Change, Previous: previous, Current: current})
		if current.ClusterEpoch != previous.ClusterEpoch {
			replayed = append(replayed, clusterVersion{&current.Cluster, entry.Change.Time})
		}
		previous = current
	}
	return replayed
}
