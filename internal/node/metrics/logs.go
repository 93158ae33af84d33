package metrics

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// maxProblemSeries bounds the series of log_problem for each problem, so that a widespread problem cannot displace another.
const maxProblemSeries = 100

// logProblem is a reason to alert for a log other than `default`, which has series of its own.
type logProblem struct{ name, severity string }

// The values of the label "severity".
const (
	severityCritical = "critical"
	severityWarning  = "warning"
)

// affectedLog is one occurrence of a problem. member is empty unless the problem concerns one standby.
type affectedLog struct{ name, member string }

var problemGauges = newGaugeGroup([]string{"log", "member", "problem", "severity"}, []gauge[struct{}]{
	{"log_problem", "Always 1. One series for each problem of a log other than default, up to 100 for each problem. " +
		"member is empty unless it concerns one standby.",
		func(struct{}) float64 { return 1 }},
})

var problemCountGauges = newGaugeGroup([]string{"problem", "severity"}, []gauge[int]{
	{"log_problems", "Occurrences of the problem that this process sees in the logs other than default.",
		func(count int) float64 { return float64(count) }},
	{"log_problems_omitted", "Those of them that have no series in epochlog_log_problem.",
		func(count int) float64 { return float64(max(count-maxProblemSeries, 0)) }},
})

var healthGauges = newGaugeGroup([]string{"health"}, []gauge[int]{
	{"logs", "Logs other than default that a node has a replica of, or that the witnesses' leader knows, by their worst problem " +
		"on this process: ok, warning or critical.",
		func(count int) float64 { return float64(count) }},
})

// problemSet holds what one scrape has found.
type problemSet struct {
	affected map[logProblem][]affectedLog
	// severities has the worst severity of each log with a problem.
	severities map[string]string
}

func newProblemSet() *problemSet {
	return &problemSet{affected: map[logProblem][]affectedLog{}, severities: map[string]string{}}
}

// add gives problem its count even if isPresent is false, so that the count is 0 and not absent.
func (s *problemSet) add(problem logProblem, log affectedLog, isPresent bool) {
	affected := s.affected[problem]
	if isPresent {
		affected = append(affected, log)
		if s.severities[log.name] != severityCritical {
			s.severities[log.name] = problem.severity
		}
	}
	s.affected[problem] = affected
}

// collect selects by name, so that the same series stay present from one scrape to the next.
func (s *problemSet) collect(output chan<- prometheus.Metric, logCount int) {
	for problem, logs := range s.affected {
		slices.SortFunc(logs, func(left, right affectedLog) int {
			return cmp.Or(cmp.Compare(left.name, right.name), cmp.Compare(left.member, right.member))
		})
		logs = slices.Compact(logs) // A deleted log may still be open beside a new one of its name.
		problemCountGauges.collect(output, len(logs), problem.name, problem.severity)
		for _, log := range logs[:min(len(logs), maxProblemSeries)] {
			problemGauges.collect(output, struct{}{}, log.name, log.member, problem.name, problem.severity)
		}
	}
	counts := map[string]int{"ok": logCount - len(s.severities), severityWarning: 0, severityCritical: 0}
	for severity := range maps.Values(s.severities) {
		counts[severity]++
	}
	for health, count := range counts {
		healthGauges.collect(output, count, health)
	}
}
