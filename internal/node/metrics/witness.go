package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// Witness is the part of witness.Server that its metrics come from.
type Witness interface {
	Process
	GetStatus() witness.Status
	ListLogStatuses([]*topology.View) []witness.Status
	ListLogs() []*topology.View
	NewPlanner() *placement.Planner
}

var witnessGauges = newGaugeGroup(nil, []gauge[witness.Status]{
	{"witness_voting", "1 if the witness has a vote and is in contact with a leader.",
		func(s witness.Status) float64 { return convertBool(s.IsVoting()) }},
	{"witness_leader", "1 if the witness leads the group.",
		func(s witness.Status) float64 { return convertBool(s.State == witness.StateLeader) }},
	{"witness_primary_unreachable", "1 if the witness would vote for a failover.",
		func(s witness.Status) float64 { return convertBool(s.PrimaryUnreachable != "") }},
	{"witness_needs_operator", "1 if the witness waits for a command, which epochlog status names.",
		func(s witness.Status) float64 { return convertBool(s.Command != "") }},
})

var voterGauges = newGaugeGroup(nil, []gauge[*topology.View]{
	{"witness_configured_voters", "Witnesses that have a vote in the newest configuration that this one knows.",
		func(c *topology.View) float64 { return float64(c.CountVoters()) }},
})

// NewWitnessRegistry returns the metrics of a witness.
func NewWitnessRegistry(server Witness) *prometheus.Registry {
	return newRegistry(server, collectorFunc(func(output chan<- prometheus.Metric) {
		status := server.GetStatus()
		epochGauges.collect(output, status.Epoch)
		witnessGauges.collect(output, status)
		if configuration := server.GetConfiguration(); configuration != nil {
			voterGauges.collect(output, configuration)
		}
		if status.State == witness.StateLeader {
			collectWitnessLogs(output, server)
		}
	}))
}

// collectWitnessLogs reports what no node can: a log whose primary is gone has no series there.
func collectWitnessLogs(output chan<- prometheus.Metric, server Witness) {
	problems, logCount := newProblemSet(), 0
	logs, planner := server.ListLogs(), server.NewPlanner()
	for index, status := range server.ListLogStatuses(logs) {
		log := logs[index]
		if log.Log == ids.DefaultLog || status.Epoch == 0 { // Epoch 0 means that it was just deleted.
			continue
		}
		logCount++
		add := func(name, severity string, isPresent bool) {
			problems.add(logProblem{name, severity}, affectedLog{name: log.Name}, isPresent)
		}
		add("no_primary", severityCritical, status.Term == 0 || status.PrimaryUnreachable != "")
		add("needs_operator", severityCritical, status.Halted || status.Command != "")
		add("move_blocked", severityWarning, planner.PlanLog(&log.Configuration).IsBlocked)
	}
	problems.collect(output, logCount)
}
