package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// overlapLogChangesAndFaults deletes, creates and moves logs just after faults have begun.
func (e *episode) overlapLogChangesAndFaults(ctx context.Context) error {
	logs := e.session.listNamedLogs()
	if len(logs) == 0 {
		return nil
	}
	failures := make(chan error, maxStepCount)
	err := e.overlapSteps(ctx, func() {
		log := pickElement(e.random, logs)
		if e.target != e.session.defaultLog && e.random.IntN(2) == 0 {
			log = e.target
		}
		switch choice := e.random.IntN(5); {
		case choice < 2 && !log.isDeleting.Swap(true):
			e.Log("  delete %s, and create it again", log.name)
			e.changes.Go(func() { failures <- e.session.recreateLog(ctx, log) })
		case choice == 4:
			e.submitInBackground(ctx, e.session.defaultLog, topology.Change{Kind: topology.KindRebalance})
		default:
			e.submitInBackground(ctx, log, e.pickPlacement(log))
		}
	})
	for len(failures) > 0 {
		err = errors.Join(err, <-failures)
	}
	return err
}

// deleteCutOffLog deletes a log whose commit set still saves appends, but cannot hear the witnesses.
func (e *episode) deleteCutOffLog(ctx context.Context) error {
	logs := e.session.listNamedLogs()
	if len(logs) == 0 {
		return nil
	}
	log := pickElement(e.random, logs)
	names := log.admin.LearnConfiguration(nil).ListCommitSetNames()
	e.Log("  partition %s from the rest, delete %s, and create it again", strings.Join(names, " "), log.name)
	if err := e.AddPartition(linkemulator.Partition{From: names}); err != nil {
		return err
	}
	log.isDeleting.Store(true)
	result := make(chan error, 1)
	go func() { result <- e.session.recreateLog(ctx, log) }()
	wait.Sleep(ctx, slowDuration)
	return errors.Join(e.RestoreAll(), <-result)
}

// pickPlacement returns a change to counts of replicas that fill a commit set, and to a home site that has one of them.
func (e *episode) pickPlacement(log *logSession) topology.Change {
	configuration := e.session.admin.LearnConfiguration(nil)
	nodes, minCount := configuration.Nodes, min(len(configuration.CommitSet), len(configuration.Nodes))
	placement := topology.Placement{Replicas: map[string]int{}}
	for _, index := range e.random.Perm(len(nodes))[:min(minCount+e.random.IntN(3), len(nodes))] {
		placement.Replicas[nodes[index].Site]++
	}
	if policy := configuration.Policy; policy.SyncSites > 1 { // Counts that would not survive the loss of a site are refused.
		for site, capacity := range configuration.CountNodesBySite() {
			placement.Replicas[site] = min(max(placement.Replicas[site], policy.SyncStandbys), capacity.NodeCount)
		}
	}
	placement.HomeSite = pickElement(e.random, slices.Sorted(maps.Keys(placement.Replicas)))
	e.Log("  place %s on %s, at home in %s", log.name, placement, placement.HomeSite)
	return topology.Change{Kind: topology.KindSetPlacement, Placement: placement}
}

// restorePlacements ends the fixed counts, which could forbid the removal of a node.
func (s *scheduler) restorePlacements(ctx context.Context) error {
	return runForEachLog(s.session.listNamedLogs(), func(log *logSession) error {
		return log.submitUntilSuccess(ctx, topology.Change{Kind: topology.KindSetPlacement})
	})
}

// changeLogs moves a log, deletes it and creates it again, and rebalances, with no fault, so that any pause is due to the changes.
func (e *episode) changeLogs(ctx context.Context) error {
	logs := e.session.listNamedLogs()
	if len(logs) == 0 {
		return nil
	}
	defer e.session.defaultLog.suspendLargeRecords()()
	if err := e.waitUntilStable(ctx); err != nil {
		return err
	}
	moved, deleted := pickElement(e.random, logs), pickElement(e.random, logs)
	return runSteps(
		func() error {
			change := e.pickPlacement(moved)
			return e.checkPauses(ctx, "place "+moved.name, []*logSession{moved}, func() error {
				return devcluster.ApplyChange(ctx, moved.admin, change)
			})
		},
		func() error {
			e.Log("  delete %s, and create it again", deleted.name)
			deleted.isDeleting.Store(true)
			return e.checkPauses(ctx, "create "+deleted.name+" again", nil, func() error { return e.session.recreateLog(ctx, deleted) })
		},
		func() error {
			e.Log("  rebalance")
			rebalance := topology.Change{Kind: topology.KindRebalance}
			return e.checkPauses(ctx, "rebalance", e.session.listNamedLogs(), func() error { return e.cluster.ApplyChange(ctx, rebalance) })
		},
	)
}

// checkPauses has the checkers look for a pause or a failover during apply, which may move only the logs in moved.
func (e *episode) checkPauses(ctx context.Context, description string, moved []*logSession, apply func() error) error {
	logs, start := e.session.listLogs(), time.Now()
	err := apply()
	interval := history.Interval{Start: start, End: time.Now()}
	for _, log := range logs {
		if slices.Contains(moved, log) {
			log.checker.RecordMove(description, interval)
		} else {
			log.checker.RecordOtherLogsChange(description, interval)
		}
	}
	if err != nil {
		return err
	}
	return e.redirectHTTPWriters(ctx, moved)
}

// redirectHTTPWriters returns once no HTTP append goes to a former primary of moved, whose refusal would count against the next change.
// The writers use the configuration that the admin client knows, which the wait for a move does not update.
func (e *episode) redirectHTTPWriters(ctx context.Context, moved []*logSession) error {
	reading, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, log := range moved {
		err := retryUntilSuccess(reading, func() error {
			committed, err := log.admin.ReadCommittedLog(reading, log.admin.LearnConfiguration(nil))
			log.admin.LearnConfiguration(committed)
			return err
		})
		if err != nil {
			return describeFailure("read the configuration of "+log.name, err)
		}
	}
	return e.waitForEarlierAppends(ctx)
}

// checkNodeHasNoReplica follows the removal of a node. Each log's samples show that its primary holds nothing for a former replica.
func (i *Injector) checkNodeHasNoReplica(ctx context.Context, name string) error {
	logs, err := i.session.listLogRecords(ctx)
	for _, log := range logs {
		var failure error
		if slices.Contains(log.Replicas, name) {
			failure = fmt.Errorf("the removal of %s has returned, but log %s has a replica there in epoch %d", name, log.Name, log.Epoch)
		}
		i.session.defaultLog.checker.RecordCheck(history.PromiseNoHoldAfterRemoval, failure)
	}
	return err
}

// checkReplicaFiles waits until no node of a healthy cluster has the directory of a deleted or moved replica.
func (s *scheduler) checkReplicaFiles(ctx context.Context) error {
	if s.session.options.LogCount == 1 {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, recoveryTimeout/4)
	defer cancel()
	failure := retryUntilSuccess(waiting, func() error {
		logs, err := s.session.listLogRecords(waiting)
		if err != nil {
			return err
		}
		for _, node := range s.session.admin.LearnConfiguration(nil).Nodes {
			err = errors.Join(err, findStrayReplicas(s.cluster.GetDataDirectory(node.Name), node.Name, logs))
		}
		return err
	})
	if ctx.Err() == nil {
		s.session.defaultLog.checker.RecordCheck(history.PromiseNoHoldAfterRemoval, failure)
	}
	return ctx.Err()
}

// findStrayReplicas returns an error that names the replicas in dataDirectory which logs do not place on node.
func findStrayReplicas(dataDirectory, node string, logs []admin.LogSummary) error {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, "log"))
	for _, entry := range entries {
		isPlaced := slices.ContainsFunc(logs, func(log admin.LogSummary) bool {
			return entry.Name() == fmt.Sprintf("log-%d", log.ID) && slices.Contains(log.Replicas, node)
		})
		if strings.HasPrefix(entry.Name(), "log-") && !isPlaced {
			err = errors.Join(err, fmt.Errorf("%s keeps the directory %s of a deleted or moved replica", node, entry.Name()))
		}
	}
	return err
}
