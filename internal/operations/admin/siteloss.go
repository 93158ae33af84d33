package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// SiteLossReport is the result of PredictSiteLoss.
type SiteLossReport struct {
	Site     string   `json:"site"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	// Logs has the worst outcome first.
	Logs []LogPrediction `json:"logs"`
}

// LogPrediction is what the loss of a site does to one log.
type LogPrediction struct {
	Name string `json:"name"`
	topology.SiteLossPrediction
	// LossSeconds is the lag of the best surviving replica. It is nil if that is unknown, if the log needs no override, or if older records are missing too.
	LossSeconds *float64 `json:"loss_seconds,omitempty"`
}

// outcomeGrades has the worst outcome first.
var outcomeGrades = []struct {
	outcome     topology.SiteLossOutcome
	severity    Severity
	description string
}{
	{topology.OutcomeNoWrites, SeverityCritical, "could take no writes"},
	{topology.OutcomeNeedsOverride, SeverityWarning, "would need an override"},
	{topology.OutcomeLosesHistory, SeverityWarning, "would lose older records"},
	{topology.OutcomeNeedsOperator, SeverityWarning, "would wait for an operator"},
	{topology.OutcomeContinues, SeverityOK, "would continue"},
}

// PredictSiteLoss says what would become of the logs that match pattern if site were lost now. A process that is down stays down.
func (c *Client) PredictSiteLoss(ctx context.Context, pattern, site string) (*SiteLossReport, error) {
	cluster, statuses, err := c.getAllLogStatuses(ctx, pattern)
	if err != nil {
		return nil, err
	}
	if sites := listSites(cluster.Configuration); !slices.Contains(sites, site) {
		return nil, fmt.Errorf("the cluster has no site %q; its sites are %s", site, formatNames(sites))
	}
	byOutcome := map[topology.SiteLossOutcome][]LogPrediction{}
	for _, status := range statuses {
		prediction := predictLog(status, site)
		byOutcome[prediction.Outcome] = append(byOutcome[prediction.Outcome], prediction)
	}
	report := &SiteLossReport{Site: site}
	var counts []string
	for _, grade := range outcomeGrades {
		if logs := byOutcome[grade.outcome]; len(logs) > 0 {
			report.Severity, report.Logs = cmp.Or(report.Severity, grade.severity), append(report.Logs, logs...)
			counts = append(counts, fmt.Sprintf("%d %s", len(logs), grade.description))
		}
	}
	report.Summary = fmt.Sprintf("without site %s, of %d log(s), %s", site, len(statuses), strings.Join(counts, ", "))
	return report, nil
}

// getAllLogStatuses is GetLogStatuses for a caller that must not overlook a log.
func (c *Client) getAllLogStatuses(ctx context.Context, pattern string) (cluster *Status, logs []*Status, err error) {
	cluster, statuses, err := c.GetLogStatuses(ctx, pattern)
	switch {
	case err != nil:
		return nil, nil, err
	case cluster.findRefusal() != nil:
		return nil, nil, cluster.findRefusal()
	case !statuses.isComplete:
		return cluster, nil, errLogsUnlisted
	case len(statuses.Logs) == 0:
		return nil, nil, fmt.Errorf("no log matches the pattern %q; 'epochlog log list' shows the logs", pattern)
	}
	return cluster, statuses.Logs, nil
}

func predictLog(status *Status, site string) LogPrediction {
	isRunning := func(name string) bool {
		if witness := status.FindWitness(name); witness != nil {
			return witness.Voting
		}
		return isMemberRunning(status.FindMember(name))
	}
	view := status.Configuration
	prediction := LogPrediction{Name: status.Log}
	missing := status.getCoverage().FindMissing(func(member *topology.Member) bool { return member.Site != site })
	prediction.SiteLossPrediction = view.PredictSiteLoss(site, isRunning, status.listMemberFaults(), view.IsFailoverPaused(status.Time), missing)
	if prediction.Outcome != topology.OutcomeNeedsOverride {
		return prediction
	}
	if planned := predictMissingAfterOverride(status, site); len(planned) > 0 {
		prediction.MissingRanges = planned
	}
	if len(prediction.MissingRanges) > 0 {
		return prediction
	}
	for _, member := range status.Members {
		isKnown := member.Site != site && member.Reachable && member.LagSeconds != nil
		if isKnown && (prediction.LossSeconds == nil || *member.LagSeconds < *prediction.LossSeconds) {
			prediction.LossSeconds = member.LagSeconds
		}
	}
	return prediction
}

// predictMissingAfterOverride returns the MissingRanges of the recovery plan that the loss of site would need.
// The override undoes the trims and the consumers' commits that the longest surviving log lacks.
func predictMissingAfterOverride(status *Status, site string) []topology.OffsetRange {
	remaining := *status
	remaining.primary = nil
	remaining.Members = slices.DeleteFunc(slices.Clone(status.Members), func(member MemberStatus) bool { return member.Site == site || member.node == nil })
	if len(remaining.Members) == 0 {
		return nil
	}
	appointee := slices.MaxFunc(remaining.Members, func(left, right MemberStatus) int {
		return cmp.Or(cmp.Compare(left.node.Report.LastTerm, right.node.Report.LastTerm), cmp.Compare(left.node.Report.End.Position, right.node.Report.End.Position))
	})
	return remaining.findMissingAfterOverride(appointee.ID)
}

// isMemberRunning also trusts the primary's connection, since a busy node may miss one status request.
func isMemberRunning(member *MemberStatus) bool { return member.Reachable || member.Connected }

// listSites returns the sites of the nodes and witnesses, sorted.
func listSites(view *topology.View) (sites topology.SiteSet) {
	for _, node := range view.Nodes {
		sites = sites.With(node.Site)
	}
	for _, witness := range view.Witnesses {
		sites = sites.With(witness.Site)
	}
	slices.Sort(sites)
	return sites
}

// CheckSiteRecovery reports a log of which no copy outlives one of several sites. The other loss that no runbook
// can recover from, that of the witnesses' majority, is left to CheckWitnessPlacement.
func CheckSiteRecovery(view *topology.View) []Finding {
	sites := view.ListMemberSites(func(*topology.Member) bool { return true })
	if len(sites) > 1 || len(listSites(view)) == 1 || view.Policy.Archive.URL != "" {
		return nil
	}
	severity := SeverityWarning
	if view.Log != ids.DefaultLog { // Its placement is an operator's explicit choice, or `default` has the warning.
		severity = SeverityOK
	}
	var findings findingList
	findings.add(severity, "single_site", suggestReplica(view, "SITE"),
		"every replica is in site %s and there is no archive, so nothing can recover the log after the loss of that site", sites[0])
	return findings
}
