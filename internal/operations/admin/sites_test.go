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
		status.Members = append(status.Members, MemberStatus{Name: member.Name, Reachable: true, Connected: true, Complete: true})
	}
	return status
}

func TestStatusShowsWhereALogFallsShortOfSyncSites(t *testing.T) {
	for expected, alterStatus := range map[string]func(*Status){
		"":                       func(*Status) {},
		"sync_sites_pending":     func(status *Status) { status.Members[1].Complete, status.Members[2].Complete = false, false },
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
	status.Members[1].Complete, status.Members[2].Complete = false, false
	expectEqual(t, "whether it is done with one site", false, assessProgress(status, change, status.Configuration).Done)
	status.Members[2].Complete = true
	expectEqual(t, "whether it is done with two sites", true, assessProgress(status, change, status.Configuration).Done)
	status.Configuration.Members[1].Site = "main"
	expectEqual(t, "whether it is done before the swap", false, assessProgress(status, change, status.Configuration).Done)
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
