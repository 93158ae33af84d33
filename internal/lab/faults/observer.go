package faults

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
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

	mutex sync.Mutex
	// addresses has every process that any configuration named, removed or not.
	nodeAddresses, witnessAddresses map[string]string
	digests                         map[ids.Epoch][sha256.Size]byte
	haltedSince                     map[string]time.Time
}

func newObserver(client *admin.Client, checker *history.Checker, initial *topology.View) *observer {
	o := &observer{
		admin: client, checker: checker, initial: initial, nodeAddresses: map[string]string{}, witnessAddresses: map[string]string{},
		digests: map[ids.Epoch][sha256.Size]byte{}, haltedSince: map[string]time.Time{},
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

// setHalted must be called after a process has stopped, and before it runs again.
func (o *observer) setHalted(name string, isHalted bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !isHalted {
		delete(o.haltedSince, name)
	} else if o.haltedSince[name].IsZero() {
		o.haltedSince[name] = time.Now()
	}
}

func (o *observer) listHaltedSince(moment time.Time) (names []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for name, since := range o.haltedSince {
		if since.Before(moment) {
			names = append(names, name)
		}
	}
	return names
}

// recordConfiguration checks that every source has the same one for its epoch.
func (o *observer) recordConfiguration(source string, configuration *topology.View) {
	encoded, err := json.Marshal(configuration)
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
	for _, member := range configuration.Members {
		o.nodeAddresses[member.Name] = member.Address
	}
	for _, witness := range configuration.Witnesses {
		o.witnessAddresses[witness.Name] = witness.Address
	}
}

func (o *observer) sampleRepeatedly(ctx context.Context) {
	for ctx.Err() == nil {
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
		sample.HaltedNodes = o.listHaltedSince(start)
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
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+admin.PathProcess, nil)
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

// replayHistory derives the configuration of every epoch since the start, most
// of which no sample saw, and hands them to the checker.
func (o *observer) replayHistory(ctx context.Context) error {
	entries, err := o.admin.GetHistory(ctx)
	if err != nil {
		return fmt.Errorf("read the history of epochs: %w", err)
	}
	previous := o.initial
	for _, entry := range entries {
		if entry.Epoch <= o.initial.Epoch {
			continue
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
		previous = current
	}
	return nil
}
