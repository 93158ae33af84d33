package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// maxConcurrentStatuses is how many replicas one round of the committer describes. One in each round would take seconds on a busy node.
const maxConcurrentStatuses = 256

// bulkConfirmationTimeout replaces confirmationTimeout when all primaries of a node confirm their terms at once.
const bulkConfirmationTimeout = 2 * time.Second

// logsRequest has the parameters of admin.PathProcessLogs.
type logsRequest struct {
	pattern                      string
	hasDetail, hasConfigurations bool
}

// needsDetail leaves out `default`, whose status the client already has.
func (r logsRequest) needsDetail(log ids.LogID) bool { return r.hasDetail && log != ids.DefaultLog }

func (a *hostAPI) describeLogs(ctx context.Context, request logsRequest, report *admin.ProcessLogs) {
	report.Failures = slices.DeleteFunc(slices.Clone(a.host.ListFailedReplicas()), func(failure wire.ReplicaFailure) bool {
		return !topology.MatchLogPattern(request.pattern, failure.Name)
	})
	nodes := slices.DeleteFunc(a.host.ListReplicas(), func(node Node) bool {
		configuration := node.GetConfiguration()
		return configuration == nil || !topology.MatchLogPattern(request.pattern, configuration.GetName())
	})
	report.Logs = make([]admin.LogReport, len(nodes))
	var queries errgroup.Group
	var confirmations sync.WaitGroup // Without a limit, so that primaries which cannot confirm time out together.
	queries.SetLimit(maxConcurrentStatuses)
	for index, node := range nodes {
		queries.Go(func() error {
			status := node.GetStatus()
			if request.needsDetail(node.GetLogID()) && status.Primary != nil {
				confirmations.Go(func() {
					bounds := confirmTerm(ctx, node, node.GetBoundsWithoutWaking, &status, bulkConfirmationTimeout)
					report.Logs[index] = describeReplica(request, node, status, bounds)
				})
			} else {
				report.Logs[index] = describeReplica(request, node, status, nil)
			}
			return nil
		})
	}
	_ = queries.Wait() // No query fails.
	confirmations.Wait()
}

func describeReplica(request logsRequest, node Node, status wire.NodeStatus, bounds *wire.Bounds) admin.LogReport {
	configuration := node.GetConfiguration() // It is read after the status, so that it has that one's term.
	report := admin.NewReplicaLogReport(configuration, status)
	if request.needsDetail(configuration.Log) {
		report.Replica, report.Detail = nil, &admin.LogDetail{Node: &status, Receivers: node.ListReceivers(), Bounds: bounds}
		if request.hasConfigurations || status.Primary != nil {
			report.Detail.Configuration = &configuration.Configuration
		}
	}
	return report
}

func (a *witnessAdminAPI) describeLogs(_ context.Context, request logsRequest, report *admin.ProcessLogs) {
	report.Witness = new(a.server.GetStatus())
	logs := slices.DeleteFunc(a.server.ListLogs(), func(log *topology.View) bool {
		return !topology.MatchLogPattern(request.pattern, log.GetName())
	})
	var planner *placement.Planner
	if report.Witness.State == witness.StateLeader { // Only the leader moves replicas, and clients take only its account.
		planner = a.server.NewPlanner()
	}
	for index, status := range a.server.ListLogStatuses(logs) {
		configuration, step := logs[index], placement.Step{}
		if planner != nil {
			step = planner.PlanLog(&configuration.Configuration)
		}
		entry := admin.NewWitnessLogReport(configuration, status, step)
		if request.needsDetail(configuration.Log) {
			entry.Detail = &admin.LogDetail{Witness: &status}
			if request.hasConfigurations {
				entry.Detail.Configuration = &configuration.Configuration
			}
		}
		report.Logs = append(report.Logs, entry)
	}
}
