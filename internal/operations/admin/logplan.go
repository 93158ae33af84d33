package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

// maxListedLogs bounds the names of logs in one message.
const maxListedLogs = 5

// FormatLogNames lists the first few of names, and counts the rest.
func FormatLogNames(names []string) string {
	if len(names) <= maxListedLogs {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedLogs], ", "), len(names)-maxListedLogs)
}

// describeLogs returns a subject such as "2 logs (a, b)".
func describeLogs(names []string) string {
	if len(names) == 1 {
		return "the log " + names[0]
	}
	return fmt.Sprintf("%d logs (%s)", len(names), FormatLogNames(slices.Sorted(slices.Values(names))))
}

func (p planner) describeDeletion() {
	name, archive := p.previous.GetName(), p.previous.Policy.Archive
	records := "all records of " + name
	if saved := p.status.SavedOffset; saved != nil {
		p.FreeBytes = new(getRetainedBytes(p.status.primary))
		records = fmt.Sprintf("all records of %s, up to offset %d,", name, *saved)
	}
	p.addRisk("%s are deleted from %s, and this cannot be undone", records, formatNames(NewLogRecord(&p.previous.Configuration).Replicas))
	if rate := p.status.WriteBytesPerSecond; rate != nil && *rate > 0 {
		p.addRisk("the log is being written, at %s; its writers and readers will fail", FormatRate(*rate))
	}
	if p.previous.LogKind == topology.LogKindPostgres {
		p.addRisk("the database's base backups lose their WAL; if it still runs, its commits wait until you remove this log's receiver " +
			"from synchronous_standby_names, and that receiver's slot retains WAL until you drop it")
	}
	if archive.URL == "" {
		p.addNote("the log has no archive, so no copy remains")
		return
	}
	p.addNote("the archive keeps the log's objects under %s/%s/log-%d; nothing extends or expires them any more; "+
		"to delete them when they are due, run 'epochlog archive purge %[1]s --archive-log-id %[3]d'",
		strings.TrimSuffix(archive.URL, "/"), p.previous.ClusterID, p.previous.Log)
	if view := p.status.Archive; view != nil && view.EndOffset != nil {
		p.addRisk("the archive ends at offset %d, and gets no later record", *view.EndOffset)
	} else {
		p.addRisk("the archive may lack the latest records, and does not get them")
	}
}

func (p planner) describePlacement() {
	if weakness := placement.FindWeakness(p.next); weakness != "" {
		p.addRisk("%s", weakness)
	}
	if p.status.primary != nil {
		p.addNote("each new replica copies about %s, and joins before an old one leaves",
			units.FormatBytes(p.status.estimateCopyBytes(nil)))
	}
	if site := p.next.Placement.HomeSite; site != p.previous.Placement.HomeSite {
		p.addNote("the primary switches over to site %s", site)
	}
}

// listOtherLogs returns the logs other than `default` under cluster, which may be the record that a change would commit.
func listOtherLogs(committer Committer, cluster *topology.Cluster) (logs []*topology.View) {
	for _, log := range committer.ListLogs() {
		if log.Log != ids.DefaultLog {
			logs = append(logs, topology.NewView(cluster, &log.Configuration))
		}
	}
	return logs
}

// checkOtherLogs refuses the removal of a node without which some log could never meet its synchronous set.
func checkOtherLogs(committer Committer, change topology.Change, next *topology.View) error {
	if change.Kind != topology.KindRemoveStandby || next.Log != ids.DefaultLog {
		return nil
	}
	eligibleCount := 0
	for _, capacity := range next.CountNodesBySite() {
		eligibleCount += capacity.EligibleCount
	}
	var names []string
	for _, log := range listOtherLogs(committer, &next.Cluster) {
		if log.FindMemberByName(change.Name) != nil && log.Policy.SyncStandbys >= eligibleCount {
			names = append(names, log.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return topology.Refuse("the synchronous set of %s could not be met on the %d sync-eligible nodes that would remain; "+
		"first add a standby, or run 'epochlog policy set --log %s sync_standbys %d'",
		describeLogs(names), eligibleCount, names[0], max(eligibleCount-1, 0))
}

// describeOtherLogs adds what a change of the cluster means for the logs other than `default`.
func (p planner) describeOtherLogs(ctx context.Context, client *Client, committer Committer) {
	if p.AlreadyDone || p.next.Log != ids.DefaultLog {
		return
	}
	switch p.change.Kind {
	case topology.KindAddStandby, topology.KindResyncStandby:
		p.describeNodeAddition(ctx, client, listOtherLogs(committer, &p.next.Cluster))
	case topology.KindRemoveStandby:
		p.describeNodeRemoval(listOtherLogs(committer, &p.next.Cluster))
	case topology.KindTrustDisks, topology.KindAllowDataLoss:
		p.describeOverrideScope(listOtherLogs(committer, &p.next.Cluster))
	case topology.KindRebalance:
		p.describeRebalance(committer)
	}
}

// describeOverrideScope leaves a recovery of the witnesses, which has no Evidence, to its summary: that names the logs.
func (p planner) describeOverrideScope(logs []*topology.View) {
	if len(logs) == 0 {
		return
	}
	if p.Evidence == nil {
		p.addRisk("this concerns the other logs too: each continues from the newest record that a witness or a reachable node has")
		return
	}
	p.addNote("this appoints the primary of `default` alone, and changes no other log")
	var names []string
	for _, log := range logs {
		if primary := p.status.FindMember(log.FindMember(log.Primary().Member).Name); primary == nil || !primary.Reachable {
			names = append(names, log.Name)
		}
	}
	if len(names) > 0 {
		p.addNote("the primary of %s is unreachable too; each that cannot fail over needs its own override, "+
			"as in 'epochlog failover --log %s --%s', or pass the pattern '*' for all of them",
			describeLogs(names), slices.Min(names), strings.ReplaceAll(string(p.change.Kind), "_", "-"))
	}
}

// logSizeTimeout keeps a silent node from using up the timeout of a change for the sizes in its plan.
const logSizeTimeout = 3 * time.Second

// describeOtherCopies adds the logs with the given names to what node copies.
func (p planner) describeOtherCopies(ctx context.Context, client *Client, node string, names []string) {
	ctx, cancel := context.WithTimeout(ctx, logSizeTimeout)
	defer cancel()
	unmeasured := map[string]bool{}
	for _, name := range names {
		unmeasured[name] = true
	}
	var copyBytes, rate int64
	if list, err := client.ListLogs(ctx, "*"); err == nil {
		for _, log := range list.Logs {
			if unmeasured[log.Name] && log.RetainedBytes != nil && log.WriteBytesPerSecond != nil {
				copyBytes, rate = copyBytes+*log.RetainedBytes, rate+*log.WriteBytesPerSecond
				delete(unmeasured, log.Name)
			}
		}
	}
	p.CopyBytes = new(*cmp.Or(p.CopyBytes, new(int64)) + copyBytes)
	p.addNote("%s also copies %s, whose placement needs it", node, describeLogs(names))
	if rate > 0 {
		p.addNote("the writes to the other logs that it copies add %s to what it must receive", FormatRate(rate))
	}
	if len(unmeasured) > 0 {
		p.addNote("the size of the copy omits %s, whose primary has not answered", describeLogs(slices.Collect(maps.Keys(unmeasured))))
	}
}

func (p planner) describeNodeAddition(ctx context.Context, client *Client, logs []*topology.View) {
	if len(logs) == 0 {
		return
	}
	name, hosts := getJoiningName(p.change), placement.Hosts{}
	for _, node := range p.next.Nodes {
		hosts[node.Name] = placement.Host{}
	}
	var names []string
	layout := placement.NewPlanner(&p.next.Cluster, hosts, placement.NewLoad())
	for _, log := range logs {
		if slices.Contains(layout.PlanLog(&log.Configuration).MissingNodes, name) {
			names = append(names, log.Name)
		}
	}
	if len(names) > 0 {
		p.describeOtherCopies(ctx, client, name, names)
	}
	if p.change.Member.History != nil {
		p.addNote("the history window applies to the log default only; for another log, run 'epochlog standby set %s history WINDOW --log NAME'", name)
	}
	if len(names) < len(logs) {
		p.addNote("no primary and no other replica moves to %s until 'epochlog rebalance'", name)
	}
}

func (p planner) describeNodeRemoval(logs []*topology.View) {
	var replicas, primaries, windows, weakened []string
	for _, log := range logs {
		member := log.FindMemberByName(p.change.Name)
		if member == nil {
			continue
		}
		replicas = append(replicas, log.Name)
		if log.GetRole(member) == topology.RolePrimary {
			primaries = append(primaries, log.Name)
		}
		if member.History != nil {
			windows = append(windows, log.Name)
		}
		if placement.FindWeakness(log) != "" && placement.FindWeakness(topology.NewView(&p.previous.Cluster, &log.Configuration)) == "" {
			weakened = append(weakened, log.Name)
		}
	}
	// A partial status may only lack the reply of a node that is connected.
	node := p.status.FindMember(p.change.Name)
	isSilent := node != nil && !node.Reachable && !node.Connected
	if len(replicas) > 0 && isSilent {
		p.addNote("it does not answer, so its replicas of %s are dropped at once, and other nodes copy those logs afterwards",
			describeLogs(replicas))
		p.addNote("a log whose last copy of some records it has delays the removal, until it runs again or you use --allow-history-loss")
	} else if len(replicas) > 0 {
		p.addNote("its replicas of %s move to other nodes first, as far as their placements allow", describeLogs(replicas))
	}
	if len(primaries) > 0 && isSilent {
		p.addNote("it is still the primary of %s, and stays until each has failed over; 'epochlog check' says what those wait for",
			describeLogs(primaries))
	} else if len(primaries) > 0 {
		p.addNote("it hands over the primary of %s", describeLogs(primaries))
	}
	if len(windows) > 0 && p.change.AllowHistoryLoss {
		p.addRisk("it has a history window of its own for %s, whose older records may be lost", describeLogs(windows))
	} else if len(windows) > 0 {
		p.addNote("it has a history window of its own for %s, and stays until other replicas keep those records", describeLogs(windows))
	}
	if len(weakened) > 0 {
		p.addRisk("afterwards the loss of one more node stops the writes of %s", describeLogs(weakened))
	}
}

func (p planner) describeRebalance(committer Committer) {
	if !p.next.IsRebalancing {
		p.addNote("the moves that have started go on")
		return
	}
	var logs []*topology.Configuration
	for _, log := range committer.ListLogs() {
		logs = append(logs, &log.Configuration)
	}
	p.Moves = committer.NewPlanner().PlanRebalance(logs)
	if len(p.Moves) == 0 {
		p.addNote("no move would even the load further")
	} else {
		p.addNote("%d moves are due; the witnesses make a few at a time, and plan again as the load changes", len(p.Moves))
	}
}
