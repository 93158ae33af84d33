package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// LogDetail is the part of a ProcessStatus that differs between logs. PathProcessLogs has it with the parameter "detail",
// for each log but `default`.
type LogDetail struct {
	// Configuration is set by a primary, and by every process with the parameter "configurations".
	Configuration *topology.Configuration `json:"configuration,omitempty"`
	Node          *wire.NodeStatus        `json:"node,omitempty"`
	Receivers     []wire.ReceiverStatus   `json:"receivers,omitempty"`
	Bounds        *wire.Bounds            `json:"bounds,omitempty"`
	Witness       *witness.Status         `json:"witness,omitempty"`
}

// LogStatuses has the status of many logs, each as GetStatus would return it.
type LogStatuses struct {
	// Logs has `default` first, if the pattern matches it. The commands in its findings have no --log yet.
	Logs []*Status
	// findings belong to no status in Logs.
	findings findingList
	// isComplete is true if Logs has every log that exists and matches the pattern.
	isComplete bool
}

// GetLogStatuses returns the status of `default`, and those of the logs that match pattern. It sends each process two requests,
// or three if the witnesses' leader fails in between, however many logs there are.
func (c *Client) GetLogStatuses(ctx context.Context, pattern string) (*Status, *LogStatuses, error) {
	if err := topology.ValidateLogPattern(pattern); err != nil {
		return nil, nil, err
	}
	c = c.GetClusterClient()
	cluster, err := c.collectStatus(ctx, nil)
	if err != nil {
		return nil, nil, err
	}
	statuses := &LogStatuses{}
	if topology.MatchLogPattern(pattern, topology.DefaultLogName) && cluster.findRefusal() == nil {
		statuses.Logs = []*Status{cluster}
	}
	// A process that has timed out is not waited for again, and one of an earlier release has only `default`.
	endpoints := slices.DeleteFunc(listEndpoints(cluster.Configuration), func(endpoint wire.Endpoint) bool {
		if reply := cluster.replies[endpoint]; reply.process != nil {
			return reply.process.Protocol <= lastUnreportedProtocol
		}
		return !errors.As(cluster.replies[endpoint].err, new(*ResponseError))
	})
	leader := findCurrentLeader(cluster)
	getPath := func(endpoint wire.Endpoint) string {
		return fmt.Sprintf("%s?pattern=%s&detail=true&configurations=%t",
			PathProcessLogs, url.QueryEscape(pattern), leader == nil || leader.Name == endpoint.Name)
	}
	processes, failures := c.fetchProcessLogs(ctx, endpoints, getPath)
	if leader != nil && !slices.ContainsFunc(processes, func(process ProcessLogs) bool {
		return process.Name == leader.Name && hasAllLogs(process.Witness)
	}) {
		leader = nil
		processes, failures = c.fetchProcessLogs(ctx, endpoints, getPath)
	}
	if ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	if len(endpoints) > 0 && !slices.ContainsFunc(processes, func(process ProcessLogs) bool { return process.Witness != nil }) &&
		cluster.WitnessMajority {
		statuses.findings.add(SeverityWarning, "logs_unlisted", "epochlog log list",
			"no witness has listed its logs, so some may be unchecked: %v", failures[endpoints[0].Name])
	}
	mayLackLogs := leader == nil || leader.report.MayLackLogs
	// The report of all logs has the cause, as a finding of `default`.
	if mayLackLogs && pattern != "*" && len(statuses.findings) == 0 {
		statuses.findings.add(SeverityWarning, "logs_unlisted", "epochlog check",
			"the witnesses may lack logs, so one that matches %q and is only on unreachable nodes would be unchecked", pattern)
	}
	c.addLogStatuses(statuses, cluster, processes, failures)
	statuses.isComplete = !mayLackLogs && !slices.ContainsFunc(statuses.findings, func(finding Finding) bool {
		return finding.Severity == SeverityCritical // A log without a record has no status.
	})
	return cluster, statuses, nil
}

// hasAllLogs reports whether status is that of a leader which cannot lack a log that the nodes have.
func hasAllLogs(status *witness.Status) bool {
	return status != nil && status.State == witness.StateLeader && !status.Halted && !status.IsRecovering
}

// findCurrentLeader returns the witness that has the newest record of every log, or nil.
func findCurrentLeader(status *Status) *WitnessStatus {
	if leader := findWitnessLeader(status); hasWitnessLeader(status) && hasAllLogs(leader.report) {
		return leader
	}
	return nil
}

// indexedProcess is a ProcessLogs by the ID of the log.
type indexedProcess struct {
	*ProcessLogs
	reports  map[ids.LogID]*LogReport
	failures map[ids.LogID]string
}

func (c *Client) addLogStatuses(statuses *LogStatuses, cluster *Status, processes []ProcessLogs, failures map[string]error) {
	byName := map[string]indexedProcess{}
	for index := range processes {
		process := indexedProcess{&processes[index], map[ids.LogID]*LogReport{}, map[ids.LogID]string{}}
		for index := range process.Logs {
			process.reports[process.Logs[index].ID] = &process.Logs[index]
		}
		for _, failure := range process.Failures {
			process.failures[failure.Log] = failure.Reason
		}
		byName[process.Name] = process
	}
	logs := slices.DeleteFunc(buildLogList(processes, nil).Logs, func(log LogSummary) bool { return log.ID == ids.DefaultLog })
	built := make([]*Status, len(logs))
	var builders errgroup.Group
	builders.SetLimit(runtime.GOMAXPROCS(0))
	for index, log := range logs {
		builders.Go(func() error {
			if built[index] = c.ForLogID(log.Name, log.ID).buildLogStatus(cluster, byName, failures); built[index] != nil {
				built[index].Findings = slices.DeleteFunc(built[index].Findings, cluster.isWaitForJoiningNode)
			}
			return nil
		})
	}
	_ = builders.Wait() // No builder fails.
	byID := map[ids.LogID]*Status{}
	for index, status := range built {
		if status != nil {
			statuses.Logs, byID[status.LogID] = append(statuses.Logs, status), status
		} else {
			statuses.findings.add(SeverityCritical, "no_primary", "", "no process reports a current record of the log %s", logs[index].Name)
		}
	}
	for _, process := range processes {
		for _, failure := range process.Failures {
			if status := byID[failure.Log]; status == nil || status.FindMember(process.Name) == nil {
				statuses.findings.add(SeverityWarning, "replica_failed", "", "%s cannot open or delete its files of the log %s: %s",
					process.Name, cmp.Or(failure.Name, fmt.Sprint("with ID ", failure.Log)), failure.Reason)
			}
		}
	}
}

// buildLogStatus turns the reports of the client's log into the replies of a status round. It returns nil if none has a configuration.
func (c *Client) buildLogStatus(cluster *Status, processes map[string]indexedProcess, failures map[string]error) *Status {
	id := c.getLogID()
	for _, process := range processes {
		if report := process.reports[id]; report != nil && report.Detail != nil {
			if report.Detail.Node != nil {
				c.recordAbandonment(report.Detail.Node)
			}
			c.LearnConfiguration(topology.NewView(&cluster.Configuration.Cluster, report.Detail.Configuration))
		}
	}
	configuration := c.LearnConfiguration(nil)
	if configuration == nil {
		return nil
	}
	replies := replySet{}
	for _, endpoint := range listEndpoints(configuration) {
		process, hasAnswered := processes[endpoint.Name]
		first, wasAsked := cluster.replies[endpoint]
		switch {
		case hasAnswered:
			replies[endpoint] = processReply{process: process.extractStatus(id, first.process)}
		case wasAsked:
			replies[endpoint] = processReply{err: cmp.Or(failures[endpoint.Name], first.err, errors.New("it runs an earlier release"))}
		}
	}
	return buildStatus(configuration, replies, cluster.Time)
}

// extractStatus takes what concerns the process itself from shared, its status of `default`, which may be nil.
func (p indexedProcess) extractStatus(id ids.LogID, shared *ProcessStatus) *ProcessStatus {
	shared = cmp.Or(shared, &ProcessStatus{Protocol: wire.ProtocolVersion})
	status := &ProcessStatus{
		Name: p.Name, CertificateExpiry: shared.CertificateExpiry, MemoryBacked: shared.MemoryBacked, Build: shared.Build,
		Protocol: shared.Protocol, IncompatiblePeers: shared.IncompatiblePeers, ReplicaFailure: p.failures[id],
	}
	if report := p.reports[id]; report != nil && report.Detail != nil {
		status.Node, status.Receivers, status.Bounds = report.Detail.Node, report.Detail.Receivers, report.Detail.Bounds
		status.Witness, status.LogMove, status.ReplicaFailure = report.Detail.Witness, report.LogMove, ""
	} else if p.Witness != nil {
		status.Witness = DescribeAbsentLog(*p.Witness)
	}
	return status
}

// DescribeAbsentLog returns a witness's status for a log that it lacks, from the one for `default`.
func DescribeAbsentLog(status witness.Status) *witness.Status {
	status.Epoch, status.Term, status.RecordedSavedOffset, status.PrimaryUnreachable = 0, 0, 0, ""
	return &status
}

// isWaitForJoiningNode reports whether finding says only that a node has not started since it was added. s, the status of `default`, has that.
func (s *Status) isWaitForJoiningNode(finding Finding) bool {
	return finding.Code == "move_blocked" && slices.ContainsFunc(s.Members, func(member MemberStatus) bool {
		return member.Role == topology.RoleJoining && !member.Reachable && strings.Contains(finding.Message, ": "+member.Name+" is to ")
	})
}

// diagnoseMove takes the leader's account, since that one moves the replicas.
func (l *findingList) diagnoseMove(status *Status) {
	leader := findWitnessLeader(status)
	if leader == nil {
		return
	}
	if process, _ := status.replies.findProcess(leader.Name, leader.Address); process != nil && process.IsMoveBlocked {
		l.add(SeverityWarning, "move_blocked", "", "the replicas cannot move to their placement: %s", process.Move)
	}
}
