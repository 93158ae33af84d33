package admin

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newCoverageStatus has a commit set of east-1, which is incomplete, and east-2, which keeps a detached range.
func newCoverageStatus() *Status {
	status := &Status{MinSavedOffset: 1000, Configuration: &topology.View{Configuration: topology.Configuration{
		CommitSet: []topology.Process{{Member: 1}, {Member: 2}}, Policy: topology.Policy{SyncStandbys: 1},
	}}}
	for index, stored := range []topology.Copy{
		{Member: 1, Ranges: ids.RangeSet{newRange(900, 1000)}, Saved: newRange(0, 1000).End},
		{Member: 2, Ranges: ids.RangeSet{newRange(100, 300), newRange(600, 1000)}, Saved: newRange(0, 1000).End, PolicyStart: newRange(0, 600).End},
	} {
		member := topology.Member{ID: stored.Member, Name: []string{"east-1", "east-2"}[index]}
		status.Configuration.Members = append(status.Configuration.Members, member)
		status.Members = append(status.Members, MemberStatus{ID: member.ID, Name: member.Name, Reachable: true, Readable: true, node: &wire.NodeStatus{Copy: stored}})
	}
	return status
}

func TestOverrideShowsRangesAndGaps(t *testing.T) {
	plan := planner{Outcome: &Outcome{}, status: newCoverageStatus()}
	plan.next = plan.status.Configuration
	plan.status.primary = &wire.NodeStatus{Primary: &wire.PrimaryStatus{ArchiveCopy: &topology.Copy{Ranges: ids.RangeSet{newRange(100, 400)}}}}
	plan.describeSurvivingHistory(1000)
	expectEqual(t, "notes", "kept: offsets 100 to 299 (east-2, the archive); kept: offsets 300 to 399 (the archive); "+
		"kept: offsets 600 to 899 (east-2); kept: offsets 900 to 999 (east-1, east-2)", strings.Join(plan.Notes, "; "))
	if len(plan.Risks) != 1 || !strings.HasPrefix(plan.Risks[0], "no reachable node has offsets 400 to 599;") {
		t.Errorf("the risks are %q, expected the gap", plan.Risks)
	}
}

func TestOverrideCountsTheIntactSegmentsOfItsAppointee(t *testing.T) {
	for name, alterStatus := range map[string]func(*Status){
		"damaged":                    func(status *Status) { status.Members[0].node.Report.Damaged = true },
		"before an earlier override": func(status *Status) { status.Configuration.ForcedTerm = 9 },
	} {
		status := newCoverageStatus()
		status.Members = status.Members[:1]
		alterStatus(status)
		plan := planner{Outcome: &Outcome{}, status: status, next: status.Configuration}
		plan.describeSurvivingHistory(1000)
		expectEqual(t, "notes for a log that is "+name, "kept: offsets 900 to 999 (east-1)", strings.Join(plan.Notes, "; "))
	}
}

func TestOverrideCallsNoDamagedSegmentMissing(t *testing.T) {
	status := newCoverageStatus()
	status.Members[0].node.Copy.Damaged = ids.RangeSet{newRange(300, 900)}
	plan := planner{Outcome: &Outcome{}, status: status, next: status.Configuration}
	plan.describeSurvivingHistory(1000)
	expectEqual(t, "risks", "only the damaged segments of the new primary have offsets 300 to 599; their intact records are kept", strings.Join(plan.Risks, "; "))
}

func TestStatusNamesTheRangesWithTooFewCopies(t *testing.T) {
	var findings findingList
	findings.diagnoseHistory(newCoverageStatus())
	if len(findings) != 1 || !strings.HasSuffix(findings[0].Message, "fewer than 2 reachable nodes have offsets 600 to 899 (east-2)") {
		t.Errorf("the findings are %+v", findings)
	}
}

func newRange(first, end ids.Offset) ids.Range {
	return ids.Range{First: ids.Point{Position: ids.Position(10 * first), Offset: first}, End: ids.Point{Position: ids.Position(10 * end), Offset: end}}
}
