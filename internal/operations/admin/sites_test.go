package admin

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newSitesStatus has sync_sites = 2, a complete member in each of three sites, and the commit set main-1, east-1.
func newSitesStatus() *Status {
	configuration := &topology.View{Configuration: topology.Configuration{
		CommitSet: []topology.Process{{Member: 1, Boot: "a"}, {Member: 2, Boot: "b"}}, Policy: topology.Policy{SyncStandbys: 1, SyncSites: 2},
	}}
	status := &Status{Configuration: configuration, Writable: true, primary: &wire.NodeStatus{}}
	for index, site := range []string{"main", "east", "west"} {
		member := topology.Member{ID: ids.MemberID(index + 1), Name: site + "-1", Site: site, State: topology.StateActive, SyncEligible: true}
		configuration.Members = append(configuration.Members, member)
		configuration.Nodes = append(configuration.Nodes, topology.Node{Name: member.Name, Site: site, SyncEligible: true})
		configuration.Witnesses = append(configuration.Witnesses, topology.Witness{Site: site})
		node := &wire.NodeStatus{Copy: topology.Copy{Member: member.ID, IsCurrent: index < 2}}
		if node.Copy.IsCurrent {
			node.Report.Process = configuration.CommitSet[index]
		}
		status.Members = append(status.Members, MemberStatus{ID: member.ID, Name: member.Name, Reachable: true, Connected: true, Complete: true, node: node})
		setStoredRange(node, 0, 1000)
	}
	return status
}

func setStoredRange(node *wire.NodeStatus, first, end ids.Offset) {
	stored := newRange(first, end)
	node.Copy.Ranges, node.Copy.Saved = ids.RangeSet{stored}, stored.End
	node.Report.First, node.Report.End, node.Report.Saved = stored.First, stored.End, stored.End
}

// startRemoteCopies leaves east-1 and west-1 only the end of the log.
func startRemoteCopies(status *Status) {
	setStoredRange(status.Members[1].node, 900, 1000)
	setStoredRange(status.Members[2].node, 900, 1000)
}

func TestStatusShowsWhereALogFallsShortOfSyncSites(t *testing.T) {
	for expected, alterStatus := range map[string]func(*Status){
		"":                       func(*Status) {},
		"sync_sites_pending":     startRemoteCopies,
		"site_loss_stops_writes": func(status *Status) { status.Configuration.Nodes[2].SyncEligible = false },
		"witness_placement":      func(status *Status) { status.Configuration.Witnesses[2].Site = "main" },
	} {
		status := newSitesStatus()
		alterStatus(status)
		var codes []string
		for _, finding := range diagnoseSites(status) {
			codes = append(codes, finding.Code)
		}
		expectEqual(t, "the findings", expected, strings.Join(codes, " "))
	}
}

func TestRaisedSyncSitesIsDoneOnceTwoSitesHaveTheHistory(t *testing.T) {
	status, change := newSitesStatus(), topology.Change{Kind: topology.KindSetPolicy, Key: "sync_sites", Value: "2"}
	startRemoteCopies(status)
	expectEqual(t, "whether it is done with one site", false, assessProgress(status, change, status.Configuration).Done)
	setStoredRange(status.Members[2].node, 0, 100)
	expectContains(t, assessProgress(status, change, status.Configuration).Message, "members in 2 sites to have offsets 100 to 899")
	setStoredRange(status.Members[2].node, 0, 900)
	expectEqual(t, "whether it is done with two sites", true, assessProgress(status, change, status.Configuration).Done)
	status.Configuration.Members[1].Site = "main"
	expectEqual(t, "whether it is done before the swap", false, assessProgress(status, change, status.Configuration).Done)
}

func TestSyncSitesCoversTheConsumersHold(t *testing.T) {
	status := newSitesStatus()
	startRemoteCopies(status)
	status.Configuration.TrimOffset, status.Configuration.HasConsumers = 950, true
	status.primary.Primary = &wire.PrimaryStatus{SavedKnown: true}
	expectEqual(t, "the wait without a hold", "", findUnprotectedLog(status))
	status.primary.Primary.Consumers = &wire.ConsumerSummary{Slowest: []wire.ConsumerStatus{{NextOffset: 40}}}
	expectContains(t, findUnprotectedLog(status), "offsets 40 to 899")
}

func TestSyncSitesIsNotRaisedWhileOnlyOneSiteAnswers(t *testing.T) {
	status := newSitesStatus()
	status.Members[1].Reachable, status.Members[2].Reachable = false, false
	previous := *status.Configuration
	previous.Policy.SyncSites = 0
	if obstacle := findSitesObstacle(status, &previous, status.Configuration); !strings.Contains(obstacle, "members in 2 sites") {
		t.Errorf("the obstacle is %q, expected one that names the sites", obstacle)
	}
	expectEqual(t, "the obstacle to lowering it", "", findSitesObstacle(status, status.Configuration, &previous))
}
