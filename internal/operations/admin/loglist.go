package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// PathProcessLogs has what one process knows about all its logs, or those that the parameter "pattern" matches.
const PathProcessLogs = "/v1/process/logs"

// ProcessLogs is the response of PathProcessLogs.
type ProcessLogs struct {
	Name string `json:"name"`
	// Witness is the status of a witness for `default`, and nil for a data node.
	Witness *witness.Status `json:"witness,omitempty"`
	Logs    []LogReport     `json:"logs"`
	// Failures has the logs that a data node cannot run, which Logs lacks.
	Failures []wire.ReplicaFailure `json:"failures,omitempty"`
}

// LogRecord is the short form of a log's configuration.
type LogRecord struct {
	Name  string           `json:"name"`
	ID    ids.LogID        `json:"id"`
	Epoch ids.Epoch        `json:"epoch"`
	Term  ids.Term         `json:"term"`
	Kind  topology.LogKind `json:"log_kind,omitempty"`
	// Primary is empty until the first appointment.
	Primary string `json:"primary"`
	// Replicas names every member. The next fields name some of those.
	Replicas    []string `json:"replicas"`
	Synchronous []string `json:"synchronous,omitempty"`
	Joining     []string `json:"joining,omitempty"`
	Retiring    []string `json:"retiring,omitempty"`
	NeedsResync []string `json:"needs_resync,omitempty"`
	// Placement is the request for replicas, as --replicas takes it.
	Placement string `json:"placement"`
	HomeSite  string `json:"home_site,omitempty"`
}

// LogReport is what one process knows about one log.
type LogReport struct {
	LogRecord
	// Replica is set by a data node.
	Replica *ReplicaSummary `json:"replica,omitempty"`
	// WaitingFor and Command are those of a witness's status for the log.
	WaitingFor string `json:"waiting_for,omitempty"`
	Command    string `json:"command,omitempty"`
	// LogMove is set by a witness.
	LogMove
	Detail *LogDetail `json:"detail,omitempty"`
}

// LogMove is zero unless the replicas of a log differ from what its placement asks for.
type LogMove struct {
	// Move is the next step, or what that waits for. IsMoveBlocked is true if that may take an operator.
	Move          string `json:"move,omitempty"`
	IsMoveBlocked bool   `json:"move_blocked,omitempty"`
	// MissingNodes are to get a replica.
	MissingNodes []string `json:"missing_nodes,omitempty"`
}

// ReplicaSummary is the short form of a wire.NodeStatus.
type ReplicaSummary struct {
	// LedTerm is the term that the replica leads, as far as it knows, or 0.
	LedTerm  ids.Term `json:"led_term,omitempty"`
	Writable bool     `json:"writable,omitempty"`
	Readable bool     `json:"readable,omitempty"`
	// Reason says why a primary is not writable, or another replica not readable.
	Reason   string `json:"reason,omitempty"`
	Complete bool   `json:"complete,omitempty"`
	Damaged  bool   `json:"damaged,omitempty"`
	// SavedOffset is nil on a primary that does not know it yet.
	SavedOffset         *ids.Offset `json:"saved_offset,omitempty"`
	RetainedBytes       int64       `json:"retained_bytes,omitempty"`
	WriteBytesPerSecond int64       `json:"write_bytes_per_second,omitempty"`
	LagSeconds          *float64    `json:"lag_seconds,omitempty"`
}

// NewLogRecord shortens configuration.
func NewLogRecord(configuration *topology.Configuration) LogRecord {
	record := LogRecord{
		Name: configuration.GetName(), ID: configuration.Log, Epoch: configuration.Epoch, Term: configuration.Term,
		Kind: configuration.LogKind, Placement: configuration.GetPlacement().String(), HomeSite: configuration.GetPlacement().HomeSite,
	}
	for index := range configuration.Members {
		member := &configuration.Members[index]
		record.Replicas = append(record.Replicas, member.Name)
		switch configuration.GetRole(member) {
		case topology.RolePrimary:
			if configuration.Term > 0 {
				record.Primary = member.Name
			}
		case topology.RoleSync:
			record.Synchronous = append(record.Synchronous, member.Name)
		case topology.RoleJoining:
			record.Joining = append(record.Joining, member.Name)
		case topology.RoleNeedsResync:
			record.NeedsResync = append(record.NeedsResync, member.Name)
		}
		if member.Retiring {
			record.Retiring = append(record.Retiring, member.Name)
		}
	}
	return record
}

// NewReplicaLogReport returns a data node's report of one log.
func NewReplicaLogReport(configuration *topology.View, node wire.NodeStatus) LogReport {
	replica := &ReplicaSummary{
		Readable: node.Readable, Reason: node.Reason, Complete: node.Backfill.IsComplete,
		Damaged:     node.Report.Damaged || node.HasDamagedHistory,
		SavedOffset: new(node.Report.Saved.Offset), RetainedBytes: getRetainedBytes(&node), LagSeconds: node.Lag.GetSeconds(),
	}
	if primary := node.Primary; primary != nil {
		replica.LedTerm, replica.Writable, replica.Reason = node.Term, primary.Writable, primary.Reason
		replica.WriteBytesPerSecond = primary.WriteBytesPerSecond
		if !primary.SavedKnown {
			replica.SavedOffset = nil
		}
	}
	return LogReport{LogRecord: NewLogRecord(&configuration.Configuration), Replica: replica}
}

// NewWitnessLogReport returns a witness's report of one log, whose placement needs step.
func NewWitnessLogReport(configuration *topology.View, status witness.Status, step placement.Step) LogReport {
	return LogReport{
		LogRecord: NewLogRecord(&configuration.Configuration), WaitingFor: status.WaitingFor, Command: status.Command,
		LogMove: NewLogMove(configuration, step),
	}
}

// NewLogMove describes the step that the placement of a log needs.
func NewLogMove(configuration *topology.View, step placement.Step) LogMove {
	move := LogMove{Move: cmp.Or(step.WaitingFor, step.Change.Reason), IsMoveBlocked: step.IsBlocked, MissingNodes: step.MissingNodes}
	if step.Change.Kind == topology.KindAddStandby {
		move.Move = "a new replica on " + step.Change.Member.Name
	} else if !step.IsSettled() && move.Move == "" {
		move.Move = string(step.Change.Kind)
	}
	if move.Move == "" && placement.IsMoving(&configuration.Configuration) {
		move.Move = "a switchover or a replacement is in progress"
	}
	return move
}

// LogList is the response of a GET of PathLogs.
type LogList struct {
	// Logs is sorted by name.
	Logs []LogSummary `json:"logs"`
	// WitnessMajority is true if the list of logs is that of the witnesses' leader. Otherwise it is the union of what the reachable
	// processes know, and may lack logs or have deleted ones. So is that of witnesses that have yet to adopt lost records.
	WitnessMajority bool `json:"witness_majority"`
	// Unreachable says, by name, why a process has not answered.
	Unreachable map[string]string `json:"unreachable,omitempty"`

	// unlistedReplicas names the nodes that still have a log which the leader does not list.
	unlistedReplicas map[ids.LogID][]string
}

// LogSummary combines the reports of one log.
type LogSummary struct {
	LogRecord
	// Writable is true if the primary of the newest known term says so. Unlike a Status, that does not make it confirm its term.
	Writable bool   `json:"writable"`
	Reason   string `json:"reason,omitempty"`
	// Command, if set, is the one that the witnesses wait for.
	Command string `json:"command,omitempty"`
	LogMove
	// The numbers are the primary's, and nil if it has not answered.
	SavedOffset         *ids.Offset `json:"saved_offset"`
	RetainedBytes       *int64      `json:"retained_bytes"`
	WriteBytesPerSecond *int64      `json:"write_bytes_per_second"`
	// Unreadable names the replicas that have not answered, or serve no reads.
	Unreadable []string `json:"unreadable,omitempty"`
	// Failures says, by the name of its node, why a replica is closed.
	Failures map[string]string `json:"failures,omitempty"`
	// Reports has the replicas that have answered, by the name of their node.
	Reports map[string]*ReplicaSummary `json:"-"`
}

// ListLogs summarizes the logs whose names match pattern, from one request to each process.
func (c *Client) ListLogs(ctx context.Context, pattern string) (*LogList, error) {
	return c.GetClusterClient().listLogs(ctx, pattern, func(status *Status) []wire.Endpoint { return listEndpoints(status.Configuration) })
}

// ListLogRecords is ListLogs for a caller that needs only each LogRecord and LogMove. It normally asks the witnesses' leader alone.
func (c *Client) ListLogRecords(ctx context.Context, pattern string) (*LogList, error) {
	return c.GetClusterClient().listLogs(ctx, pattern, func(status *Status) []wire.Endpoint {
		// Witnesses that have lost epochs may lack logs which the nodes have.
		if leader := findCurrentLeader(status); leader != nil {
			return []wire.Endpoint{{Name: leader.Name, Address: leader.Address}}
		}
		return listEndpoints(status.Configuration)
	})
}

func (c *Client) listLogs(ctx context.Context, pattern string, selectEndpoints func(*Status) []wire.Endpoint) (*LogList, error) {
	if err := topology.ValidateLogPattern(pattern); err != nil {
		return nil, err
	}
	status, err := c.collectWitnessStatus(ctx)
	if err != nil {
		return nil, err
	}
	path := PathProcessLogs + "?pattern=" + url.QueryEscape(pattern)
	answers, failures := c.fetchProcessLogs(ctx, selectEndpoints(status), func(wire.Endpoint) string { return path })
	if len(answers) == 0 {
		cause := cmp.Or(ctx.Err(), errors.Join(slices.Collect(maps.Values(failures))...))
		return nil, fmt.Errorf("no process of the cluster listed its logs: %w", cause)
	}
	unreachable := map[string]string{}
	for name, err := range failures {
		unreachable[name] = err.Error()
	}
	return buildLogList(answers, unreachable), nil
}

// fetchProcessLogs returns the answers, and the errors of the other endpoints by name.
func (c *Client) fetchProcessLogs(ctx context.Context, endpoints []wire.Endpoint, getPath func(wire.Endpoint) string,
) (answers []ProcessLogs, failures map[string]error) {
	processes, results := make([]ProcessLogs, len(endpoints)), make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			results[index] = c.callProcess(ctx, c.ReplyTimeout, endpoint, getPath(endpoint), nil, &processes[index])
		})
	}
	requests.Wait()
	failures = map[string]error{}
	for index, err := range results {
		if err == nil {
			processes[index].OmitHiddenLogs(ctx)
			answers = append(answers, processes[index])
		} else {
			failures[endpoints[index].Name] = err
		}
	}
	return answers, failures
}

// buildLogList joins reports by ID, never by name: a node that is behind may still have a deleted log of that name.
func buildLogList(processes []ProcessLogs, unreachable map[string]string) *LogList {
	var leader *ProcessLogs
	for index := range processes {
		status := processes[index].Witness
		if status != nil && status.State == witness.StateLeader && (leader == nil || status.Epoch > leader.Witness.Epoch) {
			leader = &processes[index]
		}
	}
	list := &LogList{Logs: []LogSummary{}, WitnessMajority: leader != nil, Unreachable: unreachable}
	list.unlistedReplicas = map[ids.LogID][]string{}
	summaries := map[ids.LogID]*LogSummary{}
	if leader != nil {
		for _, report := range leader.Logs {
			summaries[report.ID] = &LogSummary{
				LogRecord: report.LogRecord, Reason: report.WaitingFor, Command: report.Command, LogMove: report.LogMove,
			}
		}
	}
	for _, process := range processes {
		for _, report := range process.Logs {
			if summaries[report.ID] == nil && (leader == nil || leader.Witness.Halted || leader.Witness.IsRecovering) {
				summaries[report.ID] = &LogSummary{}
			}
			if summary := summaries[report.ID]; summary != nil {
				summary.addReport(process.Name, report)
			} else if report.Replica != nil {
				list.unlistedReplicas[report.ID] = append(list.unlistedReplicas[report.ID], process.Name)
			}
		}
	}
	for _, process := range processes {
		for _, failure := range process.Failures {
			if summary := summaries[failure.Log]; summary != nil {
				summary.addFailure(process.Name, failure.Reason)
			}
		}
	}
	for summary := range maps.Values(summaries) {
		summary.assessReplicas(unreachable)
		list.Logs = append(list.Logs, *summary)
	}
	slices.SortFunc(list.Logs, func(left, right LogSummary) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.ID, right.ID))
	})
	return list
}

func (s *LogSummary) addReport(processName string, report LogReport) {
	if report.Epoch > s.Epoch {
		s.LogRecord = report.LogRecord
	}
	if report.Replica == nil {
		return
	}
	if s.Reports == nil {
		s.Reports = map[string]*ReplicaSummary{}
	}
	s.Reports[processName] = report.Replica
}

func (s *LogSummary) addFailure(node, reason string) {
	if s.Failures == nil {
		s.Failures = map[string]string{}
	}
	s.Failures[node] = reason
}

func (s *LogSummary) assessReplicas(unreachable map[string]string) {
	for _, name := range s.Replicas {
		if report := s.Reports[name]; report == nil || !report.Readable {
			s.Unreadable = append(s.Unreadable, name)
		}
	}
	switch primary := s.Reports[s.Primary]; {
	case s.Primary == "":
		s.Reason = cmp.Or(s.Reason, "no primary has been appointed yet")
	case primary == nil:
		problem := cmp.Or(unreachable[s.Primary], describeMissingReplica(s.Failures[s.Primary]))
		s.Reason = cmp.Or(s.Reason, fmt.Sprintf("the primary %s is unreachable (%s)", s.Primary, problem))
	case primary.LedTerm != s.Term:
		s.Reason = cmp.Or(s.Reason, fmt.Sprintf("%s is appointed for term %d but does not lead it", s.Primary, s.Term))
	default:
		s.Writable, s.Reason, s.Command = primary.Writable, primary.Reason, ""
		s.SavedOffset, s.RetainedBytes, s.WriteBytesPerSecond = primary.SavedOffset, &primary.RetainedBytes, &primary.WriteBytesPerSecond
	}
	addLogFlags(s.Name, &s.Reason, &s.Command, &s.Move)
}
