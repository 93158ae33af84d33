package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxFindingsPerCode bounds the findings of one code and severity whose messages differ. One more finding lists the remaining logs.
const maxFindingsPerCode = 10

// clusterCodes name the findings that concern the cluster, and so appear in the report of every log.
var clusterCodes = []string{
	"certificate_expiring", "context_outdated", "even_witnesses", "failover_paused", "few_witnesses", "no_witness_majority",
	"witness_learner", "witness_not_voting", "witness_placement", "witness_unreachable",
	"drain_blocked", "node_drained", "node_draining",
	"release_mismatch", "upgrade_finalizing", "upgrade_unfinalized",
}

func isClusterFinding(finding Finding) bool { return slices.Contains(clusterCodes, finding.Code) }

// isNodeOutage reports whether finding says only that whole nodes do not answer.
func isNodeOutage(status *Status, finding Finding) bool {
	return finding.Code == codeMemberUnreachable && !slices.ContainsFunc(status.unreachable, func(member *MemberStatus) bool {
		return status.replies[wire.Endpoint{Name: member.Name, Address: member.Address}].process != nil
	})
}

// findingKey identifies a cause.
type findingKey struct {
	severity      Severity
	code, message string
}

// findingMerger lists each cause once, with the logs that it affects.
type findingMerger struct {
	statuses *LogStatuses
	merged   []*Finding
	byKey    map[findingKey]*Finding
	// countByCode counts the elements of merged. Its keys have no message.
	countByCode map[findingKey]int
	// defaultCodes has the cluster's findings that `default` has. Those cover the other logs', since it is on every node.
	defaultCodes map[string]bool
	// outages has one entry for each severity, since only some logs' holds may be near their limits.
	outages map[Severity]*outage
}

// outage merges the findings about nodes that do not answer, whose messages differ between logs.
type outage struct {
	logs []string
	// members has, for each node, a copy of one replica, with the sum of all holds and the least time left.
	members map[string]*MemberStatus
}

func (o *outage) addLog(status *Status) {
	o.logs = append(o.logs, status.Log)
	for _, member := range status.unreachable {
		total := o.members[member.Name]
		if total == nil {
			o.members[member.Name] = new(*member)
			continue
		}
		total.HeldBytes = new(getHeldBytes(total) + getHeldBytes(member))
		if left := member.HoldSecondsLeft; left != nil && (total.HoldSecondsLeft == nil || *left < *total.HoldSecondsLeft) {
			total.HoldSecondsLeft = left
		}
	}
}

func newFindingMerger(statuses *LogStatuses) *findingMerger {
	return &findingMerger{
		statuses: statuses, byKey: map[findingKey]*Finding{}, countByCode: map[findingKey]int{},
		defaultCodes: map[string]bool{}, outages: map[Severity]*outage{},
	}
}

// addFindings must get those of `default` first.
func (m *findingMerger) addFindings(status *Status, findings []Finding) {
	for _, finding := range findings {
		switch {
		case isNodeOutage(status, finding):
			if m.outages[finding.Severity] == nil {
				m.outages[finding.Severity] = &outage{members: map[string]*MemberStatus{}}
			}
			m.outages[finding.Severity].addLog(status)
		case !isClusterFinding(finding):
			m.addFinding(finding, status.Log)
		case status.LogID == ids.DefaultLog:
			m.defaultCodes[finding.Code] = true
			m.addFinding(finding, "")
		case !m.defaultCodes[finding.Code]:
			m.addFinding(finding, "")
		}
	}
}

// addFinding takes an empty logName for a finding of the cluster.
func (m *findingMerger) addFinding(finding Finding, logName string) {
	key, codeKey := findingKey{finding.Severity, finding.Code, finding.Message}, findingKey{finding.Severity, finding.Code, ""}
	if m.byKey[key] == nil && m.countByCode[codeKey] >= maxFindingsPerCode {
		key, finding.Message, finding.Command = codeKey, "further findings with the code "+finding.Code, "epochlog check"
	}
	merged := m.byKey[key]
	if merged == nil {
		merged = &finding
		m.byKey[key], m.merged = merged, append(m.merged, merged)
		m.countByCode[codeKey]++
	}
	if logName != "" && (len(merged.Logs) == 0 || merged.Logs[len(merged.Logs)-1] != logName) {
		merged.Logs = append(merged.Logs, logName)
	}
}

// listFindings starts each message with its logs. A suggested command names the first of those, except that an override plans for all.
func (m *findingMerger) listFindings() []Finding {
	findings := findingList{}
	for _, finding := range m.statuses.findings {
		m.addFinding(finding, "")
	}
	for _, finding := range m.merged {
		findings = append(findings, *finding)
	}
	for severity, merged := range m.outages {
		findings.addUnreachable(slices.SortedFunc(maps.Values(merged.members), func(left, right *MemberStatus) int {
			return cmp.Compare(left.Name, right.Name)
		}))
		findings[len(findings)-1].Severity, findings[len(findings)-1].Logs = severity, merged.logs
	}
	for index := range findings {
		if finding := &findings[index]; len(finding.Logs) > 0 {
			if len(finding.Logs) > 1 && strings.HasPrefix(finding.Command, "epochlog failover --") {
				addLogFlags(`"*"`, &finding.Command)
			}
			addLogFlags(finding.Logs[0], &finding.Message, &finding.Command)
			finding.Message = m.describeSubject(finding.Logs) + ": " + finding.Message
		}
	}
	return sortFindings(findings)
}

func (m *findingMerger) describeSubject(names []string) string {
	switch len(names) {
	case 1:
		return names[0]
	case len(m.statuses.Logs):
		if !m.statuses.isComplete {
			return fmt.Sprintf("all %d known logs", len(names))
		}
		return fmt.Sprintf("all %d logs", len(names))
	default:
		return describeLogs(names)
	}
}
