package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Overview summarizes all logs, including `default`.
type Overview struct {
	LogCount      int `json:"log_count"`
	WritableCount int `json:"writable_count"`
	// MayLackLogs is true if no witness has confirmed that there are no further logs.
	MayLackLogs bool `json:"may_lack_logs,omitempty"`
	// CriticalCount and WarningCount count the logs by LogHealth.Severity.
	CriticalCount       int           `json:"critical_count"`
	WarningCount        int           `json:"warning_count"`
	WriteBytesPerSecond int64         `json:"write_bytes_per_second"`
	Nodes               []NodeSummary `json:"nodes"`
	// Logs has every log, the least healthy first.
	Logs []LogHealth `json:"logs"`
	// Findings has those of the cluster and of all logs, each shared one once.
	Findings []Finding `json:"findings"`
}

// NodeSummary adds up the replicas of one data node.
type NodeSummary struct {
	Name      string `json:"name"`
	Site      string `json:"site"`
	Reachable bool   `json:"reachable"`
	Retiring  bool   `json:"retiring"`
	// Joining is true for a node that was added, and has yet to join `default`.
	Joining      bool `json:"joining,omitempty"`
	ReplicaCount int  `json:"replica_count"`
	PrimaryCount int  `json:"primary_count"`
	// Drain is nil unless the node is draining.
	Drain *wire.DrainStatus `json:"drain,omitempty"`
	// UnreadableCount is the number of its replicas that have not answered, or serve no reads.
	UnreadableCount int `json:"unreadable_count"`
	// HeldBytes is what the logs with a primary hold for the node. The next two are nil if it is unreachable.
	HeldBytes     int64  `json:"held_bytes"`
	RetainedBytes *int64 `json:"retained_bytes"`
	FreeBytes     *int64 `json:"free_bytes"`
}

// LogHealth grades one log as `check` does, but without the findings of the cluster, which would hide the logs that differ.
type LogHealth struct {
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Writable bool     `json:"writable"`
	Primary  string   `json:"primary"`
	// Codes has those of its warnings and critical findings, the most severe first.
	Codes []string `json:"codes,omitempty"`

	// hasOwnFinding is false if unreachable nodes explain all of Codes.
	hasOwnFinding bool
}

// GetOverview is GetStatus for `default`, with Status.Overview if the cluster has another log.
func (c *Client) GetOverview(ctx context.Context) (*Status, error) {
	cluster, statuses, err := c.GetLogStatuses(ctx, "*")
	if err != nil {
		return nil, err
	}
	if refusal := cluster.findRefusal(); refusal != nil {
		return nil, refusal
	}
	if !statuses.hasOnlyDefault() {
		cluster.Overview = buildOverview(cluster, statuses)
	}
	return cluster, nil
}

// CheckLog is CheckStatus for the client's log.
func (c *Client) CheckLog(ctx context.Context, options CheckOptions) (CheckReport, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return CheckReport{}, err
	}
	statuses := &LogStatuses{Logs: []*Status{status}}
	if !c.isDefaultLog() {
		statuses.recheckOutages(ctx, func() (*LogStatuses, error) {
			later, err := c.GetStatus(ctx)
			return &LogStatuses{Logs: []*Status{later}}, err
		})
	}
	return CheckStatus(statuses.Logs[0], options), nil
}

// CheckLogs is CheckStatus for all logs that match pattern.
func (c *Client) CheckLogs(ctx context.Context, pattern string, options CheckOptions) (CheckReport, error) {
	cluster, statuses, err := c.GetLogStatuses(ctx, pattern)
	isOnlyDefault := err == nil && statuses.hasOnlyDefault()
	if err == nil && !isOnlyDefault {
		statuses.recheckOutages(ctx, func() (*LogStatuses, error) {
			_, later, err := c.GetLogStatuses(ctx, pattern)
			return later, err
		})
	}
	switch {
	case err != nil:
		return CheckReport{}, err
	case len(statuses.Logs) == 0 && cluster.findRefusal() != nil:
		return CheckReport{}, cluster.findRefusal()
	case len(statuses.Logs) == 0 && len(statuses.findings) > 0:
		return CheckReport{}, fmt.Errorf("no log that matches the pattern %q was found: %s", pattern, statuses.findings[0].Message)
	case len(statuses.Logs) == 0:
		return CheckReport{}, fmt.Errorf("no log matches the pattern %q", pattern)
	}
	var report CheckReport
	if isOnlyDefault {
		report = CheckStatus(cluster, options)
	} else {
		report = checkLogs(statuses, options)
	}
	if options.ClientSerial != "" && pattern == "*" {
		report = c.addClientCertificates(ctx, report, cluster, options)
	}
	return report, nil
}

func (s *LogStatuses) hasOnlyDefault() bool {
	return len(s.Logs) == 1 && s.Logs[0].LogID == ids.DefaultLog && len(s.findings) == 0
}

// maxConcurrentBackupChecks bounds the calls of CheckOptions.CheckBackups, which wait for the store.
const maxConcurrentBackupChecks = 16

func checkLogs(statuses *LogStatuses, options CheckOptions) CheckReport {
	merger := newFindingMerger(statuses)
	reports := make([]CheckReport, len(statuses.Logs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentBackupChecks)
	for index, status := range statuses.Logs {
		group.Go(func() error {
			reports[index] = CheckStatus(status, options)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	var names []string
	for index, status := range statuses.Logs {
		merger.addFindings(status, reports[index].Findings)
		names = append(names, status.Log)
	}
	return gradeFindings(merger.listFindings(), statuses.Logs[0].addReleases("writes are accepted by "+describeLogs(names)))
}

func buildOverview(cluster *Status, statuses *LogStatuses) *Overview {
	overview, merger := &Overview{LogCount: len(statuses.Logs), MayLackLogs: !statuses.isComplete}, newFindingMerger(statuses)
	for _, status := range statuses.Logs {
		findings := findingList(slices.Clone(status.Findings))
		findings.checkLog(status, 0)
		merger.addFindings(status, findings)
		overview.addLog(status, sortFindings(findings))
	}
	slices.SortFunc(overview.Logs, func(left, right LogHealth) int {
		return cmp.Or(cmp.Compare(left.rank(), right.rank()), cmp.Compare(left.Name, right.Name))
	})
	overview.Nodes, overview.Findings = summarizeNodes(cluster.Configuration, statuses.Logs), merger.listFindings()
	return overview
}

func (o *Overview) addLog(status *Status, sortedFindings []Finding) {
	health := LogHealth{Name: status.Log, Severity: SeverityOK, Writable: status.Writable, Primary: status.Primary}
	for _, finding := range sortedFindings {
		if finding.Severity == SeverityOK || isClusterFinding(finding) || slices.Contains(health.Codes, finding.Code) {
			continue
		}
		if health.Severity == SeverityOK {
			health.Severity = finding.Severity
		}
		health.Codes, health.hasOwnFinding = append(health.Codes, finding.Code), health.hasOwnFinding || !isNodeOutage(status, finding)
	}
	o.Logs = append(o.Logs, health)
	switch health.Severity {
	case SeverityCritical:
		o.CriticalCount++
	case SeverityWarning:
		o.WarningCount++
	}
	if status.Writable {
		o.WritableCount++
		o.WriteBytesPerSecond += *status.WriteBytesPerSecond
	}
}

// rank keeps the many logs of a dead node from hiding one with another fault.
func (h LogHealth) rank() int {
	if h.hasOwnFinding {
		return 2 * rankSeverity(h.Severity)
	}
	return 2*rankSeverity(h.Severity) + 1
}

func summarizeNodes(cluster *topology.View, logs []*Status) []NodeSummary {
	nodes, byName := make([]NodeSummary, len(cluster.Nodes)), map[string]*NodeSummary{}
	for index, node := range cluster.Nodes {
		nodes[index], byName[node.Name] = NodeSummary{Name: node.Name, Site: node.Site, Retiring: node.IsLeaving}, &nodes[index]
	}
	for _, status := range logs {
		for index := range status.Members {
			if node := byName[status.Members[index].Name]; node != nil {
				node.Joining = node.Joining || status.LogID == ids.DefaultLog && status.Members[index].Role == topology.RoleJoining
				node.addReplica(&status.Members[index])
			}
		}
	}
	slices.SortStableFunc(nodes, func(left, right NodeSummary) int { return cmp.Compare(left.Site, right.Site) })
	return nodes
}

func (n *NodeSummary) addReplica(member *MemberStatus) {
	n.ReplicaCount++
	n.Drain = cmp.Or(n.Drain, member.Drain)
	n.HeldBytes += getHeldBytes(member)
	if member.Role == topology.RolePrimary {
		n.PrimaryCount++
	}
	if !member.Readable {
		n.UnreadableCount++
	}
	if !member.Reachable {
		return
	}
	if !n.Reachable {
		n.Reachable, n.RetainedBytes, n.FreeBytes = true, new(int64), member.FreeBytes
	}
	*n.RetainedBytes += *member.RetainedBytes
}
