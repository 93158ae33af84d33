package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func newTestCreation() Change {
	return Change{Kind: KindCreateLog, Log: 7, Name: "orders", Time: testTime, Replicas: []InitialReplica{
		{"main-2", "b", "disk-2"}, {"main-3", "c", "disk-3"}, {"main-1", "a", "disk-1"}, {Node: "east-1"},
	}}
}

func createTestLog(t testing.TB, change Change) (*View, error) {
	cluster := newRunningConfiguration(t)
	return CreateLog(&cluster.Cluster, &cluster.Configuration, change)
}

// newTestLog returns the log orders, with members 1 to 4 on main-2, main-3, main-1 and east-1.
func newTestLog(t testing.TB) *View {
	created, err := createTestLog(t, newTestCreation())
	require.NoError(t, err)
	return created
}

func applyChanges(t *testing.T, current *View, changes ...Change) *View {
	t.Helper()
	for _, change := range changes {
		change.Log = current.Log
		next, err := Apply(current, completeChange(current, change))
		require.NoError(t, err)
		current = next
	}
	return current
}

func TestLogNamesAndPatterns(t *testing.T) {
	for _, name := range []string{"a", "0", "lab-1.x_y", strings.Repeat("a", 63)} {
		require.NoError(t, ValidateLogName(name))
	}
	for _, name := range []string{"", "Lab", "-a", ".", "a/b", "a b", "a*", "a\n", "é", strings.Repeat("a", 64)} {
		require.ErrorContains(t, ValidateLogName(name), "must be 1 to 63 lowercase letters")
	}
	for _, pattern := range []string{"", "lab-[", `lab\`} {
		require.ErrorContains(t, ValidateLogPattern(pattern), "is malformed")
	}
	require.Equal(t, "the matches",
		[]bool{MatchLogPattern("lab-*", "lab-1"), MatchLogPattern("lab-*", "lab"), MatchLogPattern("lab-[", "lab-[")}, []bool{true, false, false})
}

func TestReplicasHaveATextForm(t *testing.T) {
	for _, text := range []string{"all", "auto", "east=1,main=4"} {
		parsed, err := ParseReplicas(text)
		require.NoError(t, err)
		require.Equal(t, "the text", parsed.String(), text)
	}
	for text, expected := range map[string]string{
		"4": "SITE=COUNT", "main=": "SITE=COUNT", "=1": "SITE=COUNT", "main=1,": "SITE=COUNT", "main=99999999999999999999": "SITE=COUNT",
		"main=0": "at least 1", "main=-1": "at least 1", "main=1,main=2": "twice",
	} {
		_, err := ParseReplicas(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestBadCreationIsRefusedWithItsCause(t *testing.T) {
	for expected, edit := range map[string]func(*Change){
		"always exists":                   func(c *Change) { c.Name = DefaultLogName },
		"lowercase":                       func(c *Change) { c.Name = "Orders" },
		"reason has":                      func(c *Change) { c.Reason = strings.Repeat("x", MaxTextBytes+1) },
		"belongs to the whole cluster":    func(c *Change) { c.Settings = []Setting{{"failure_timeout", "1s"}} },
		"unknown key":                     func(c *Change) { c.Settings = []Setting{{"colour", "red"}} },
		"must be from 0 to 8":             func(c *Change) { c.Settings = []Setting{{"sync_standbys", "9"}} },
		"give only one":                   func(c *Change) { c.Settings = []Setting{{"history_age", "1d"}, {"history_bytes", "1GiB"}} },
		"replicas auto allows only 4":     func(c *Change) { c.Settings = []Setting{{"sync_standbys", "4"}} },
		"the sites are east, main, west":  func(c *Change) { c.Placement.Replicas = map[string]int{"north": 1} },
		`site "south" has no data node`:   func(c *Change) { c.Placement.HomeSite = "south" },
		"has only 3 data nodes":           func(c *Change) { c.Placement.Replicas = map[string]int{"main": 4} },
		"at least 1":                      func(c *Change) { c.Placement.Replicas = map[string]int{"main": 3, "east": 0} },
		"main=2,west=1 allows only 2":     func(c *Change) { c.Placement.Replicas = map[string]int{"main": 2, "west": 1} },
		"not both":                        func(c *Change) { c.Placement = Placement{IsAll: true, Replicas: map[string]int{"main": 3}} },
		"home site east has no replica":   func(c *Change) { c.Placement = Placement{Replicas: map[string]int{"main": 3}, HomeSite: "east"} },
		"west has no sync_eligible":       func(c *Change) { c.Placement.HomeSite = "west" },
		"needs a node of the cluster":     func(c *Change) { c.Replicas[3].Node = "spare" },
		"main-2 already has a replica":    func(c *Change) { c.Replicas[3].Node = "main-2" },
		"cannot be in the first commit":   func(c *Change) { c.Replicas[1].Node = "west-1" },
		"needs an ID, and replicas for i": func(c *Change) { c.Log = ids.DefaultLog },
	} {
		change := newTestCreation()
		edit(&change)
		_, err := createTestLog(t, change)
		require.ErrorContains(t, err, expected)
	}
	change := newTestCreation()
	change.Settings = []Setting{{"archive_url", "s3://key:secret@bucket"}}
	if _, err := createTestLog(t, change); err == nil || strings.Contains(err.Error(), "secret") {
		t.Fatalf("the error is %v, expected one without the credential", err)
	}
}

func TestNewLogTakesOnlyThePolicyOfTheDefaultLog(t *testing.T) {
	cluster := newRunningConfiguration(t)
	cluster.Policy.Archive.URL, cluster.Archive.ID = "s3://bucket", "archive"
	cluster.LogKind, cluster.TrimOffset, cluster.Database = LogKindPostgres, 5, &Database{}
	cluster.Members[0].History = &HistoryWindow{Bytes: 1}
	change := newTestCreation()
	change.Settings = []Setting{{"history_age", "1h"}}
	created, err := CreateLog(&cluster.Cluster, &cluster.Configuration, change)
	require.NoError(t, err)
	expected := cluster.Policy
	expected.History = HistoryWindow{Age: time.Hour}
	require.Equal(t, "the policy", created.Policy, expected)
	require.Equal(t, "the kind, trim, database, archive and window of main-1",
		[]any{created.LogKind, created.TrimOffset, created.Database, created.Archive, created.FindMemberByName("main-1").History},
		[]any{LogKindRecords, ids.Offset(0), (*Database)(nil), Archive{}, (*HistoryWindow)(nil)})
	require.Equal(t, "whether its windows are owed their log", created.HasCompleteBaseline(), true)
}

// The replicas of a new log are as empty as those on replaced disks, which may have lost saved records.
func TestNewReplicasAreToldFromEmptiedOnes(t *testing.T) {
	created := newTestLog(t)
	require.Equal(t, "the primary", created.Primary(), Process{Member: 1, Boot: "b", Disk: "disk-2"})
	recoverWith := func(getDisk func(Process) ids.DiskID) error {
		evidence := &Evidence{}
		for _, process := range created.CommitSet {
			restarted := Process{Member: process.Member, Boot: "restarted", Disk: getDisk(process)}
			evidence.Reports = append(evidence.Reports, Report{Process: restarted, Confirmed: true, Healthy: true})
		}
		_, err := Apply(created, completeChange(created, Change{Kind: KindRecover, Log: created.Log, Evidence: evidence}))
		return err
	}
	require.NoError(t, recoverWith(func(process Process) ids.DiskID { return process.Disk }))
	require.ErrorContains(t, recoverWith(func(Process) ids.DiskID { return "replaced" }), "restarted with an empty data_directory")
}

func TestLogWithoutAKnownPrimaryProcessAwaitsAnAppointment(t *testing.T) {
	change := newTestCreation()
	change.Replicas[0].Boot = ""
	created, err := createTestLog(t, change)
	require.NoError(t, err)
	require.Equal(t, "the term and a standby",
		[]any{created.Term, created.CommitSet[1]}, []any{ids.Term(0), Process{Member: 2, Disk: ids.AnyDisk}})
}

func TestRepeatedCreationMustAskForTheSameLog(t *testing.T) {
	created, change := newTestLog(t), newTestCreation()
	require.ErrorIs(t, created.CheckRepeatedCreation(change), ErrAlreadyDone)
	change.Placement.HomeSite = "east"
	require.ErrorContains(t, created.CheckRepeatedCreation(change), "with another placement")
	change.Settings = []Setting{{"sync_standbys", "1"}}
	require.ErrorContains(t, created.CheckRepeatedCreation(change), "with another policy")
}

func TestDeletedLogTakesNoFurtherChange(t *testing.T) {
	requireRefusal(t, newRunningConfiguration(t), Change{Kind: KindDeleteLog}, "cannot be deleted")
	attached := newTestLog(t)
	attached.Database = &Database{}
	requireRefusal(t, attached, Change{Kind: KindDeleteLog, Log: attached.Log}, "postgres detach --log orders")

	deleted := applyChanges(t, newTestLog(t), Change{Kind: KindDeleteLog})
	require.Equal(t, "the members that must learn of it", len(deleted.Members), 4)
	for _, kind := range listKinds() {
		if kind != KindDeleteLog {
			requireRefusal(t, deleted, Change{Kind: kind, Log: deleted.Log}, "log orders was deleted")
		}
	}
}

func TestViewOfAnotherLogKeepsTheNodesInJSON(t *testing.T) {
	created := newTestLog(t)
	created.ClusterEpoch = 9
	var decoded View
	encoded, err := json.Marshal(created)
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &decoded)))
	require.Equal(t, "the decoded view", &decoded, created)
}

func TestSyncEligibilityBelongsToTheNode(t *testing.T) {
	created, change := newTestLog(t), Change{Kind: KindSetMember, Log: 7, Name: "east-1", Key: "sync_eligible", Value: "false"}
	requireRefusal(t, created, change, "belongs to the node")
	created.Cluster = applyChanges(t, newRunningConfiguration(t), change).Cluster
	require.Equal(t, "sync_eligible", applyChanges(t, created, change).FindMemberByName("east-1").SyncEligible, false)
}

func TestSyncStandbysCannotCountOnALeavingNode(t *testing.T) {
	created, change := newTestLog(t), Change{Kind: KindSetPolicy, Log: 7, Key: "sync_standbys", Value: "3"}
	applyChanges(t, created, change)
	created.Cluster = applyChanges(t, newRunningConfiguration(t), Change{Kind: KindRemoveStandby, Name: "east-1", HasOtherLogs: true}).Cluster
	requireRefusal(t, created, change, "and there are 3")
}

func TestNodeStaysUntilItHasDrained(t *testing.T) {
	running := newRunningConfiguration(t)
	leaving := applyChanges(t, running, Change{Kind: KindRemoveStandby, Name: "west-1", HasOtherLogs: true})
	require.Equal(t, "whether the intent is a cluster epoch",
		leaving.FindNode("west-1").IsLeaving && leaving.ClusterEpoch > running.ClusterEpoch, true)
	requireRefusal(t, NewView(&leaving.Cluster, &newTestLog(t).Configuration),
		Change{Kind: KindAddStandby, Log: 7, Member: Member{Name: "west-1"}}, "is being removed from the cluster")

	requireRefusal(t, leaving, Change{Kind: KindFinishRemoval, Name: "west-1"}, "is not a retiring member")
	drained := applyChanges(t, leaving, Change{Kind: KindSetCommitSet, CommitSet: leaving.CommitSet},
		Change{Kind: KindFinishDrain, Name: "west-1"})
	require.Equal(t, "the cluster after the drain", drained.Cluster, leaving.Cluster)
	require.Equal(t, "the node", applyChanges(t, drained, Change{Kind: KindFinishRemoval, Name: "west-1"}).FindNode("west-1"), nil)
}

// Absence is not deletion: a node deletes the files of a replica only on its tombstone.
func TestTombstoneOfAReplicaLastsWhileItsNodeIsInTheCluster(t *testing.T) {
	current := newTestLog(t)
	moveThrough := func(name string) {
		current = applyChanges(t, current, Change{Kind: KindAddStandby, Member: Member{Name: name}},
			Change{Kind: KindRemoveStandby, Name: name}, Change{Kind: KindFinishRemoval, Name: name})
	}
	for index := range MaxTombstones + 1 {
		current.Nodes = append(current.Nodes, Node{Name: fmt.Sprint("node-", index), Site: "main"})
		moveThrough(fmt.Sprint("node-", index))
	}
	require.Equal(t, "the member ID in the oldest tombstone", current.FindTombstone("node-0").Member.ID, 5)
	current.Nodes = current.Nodes[:6]
	moveThrough("west-1")
	require.Equal(t, "the count of tombstones", len(current.Tombstones), maxFormerNodeTombstones+2)
	require.Equal(t, "the oldest tombstone", current.Tombstones[0].Member.Name, "node-0")
}

// The witnesses pass the permission on while the node is unreachable, and it may return before the removal completes.
func TestPermissionFromTheWitnessesLapsesWhileAMoveCanKeepTheWindow(t *testing.T) {
	current := applyChanges(t, newTestLog(t), Change{Kind: KindSetPolicy, Key: "history_bytes", Value: "1MiB"},
		Change{Kind: KindSetMember, Name: "east-1", Key: "history", Value: "7d"},
		Change{Kind: KindSetMember, Name: "main-2", Key: "history", Value: "7d"},
		Change{Kind: KindRemoveStandby, Name: "east-1", AllowHistoryLoss: true})
	listCopies := func(isSilent bool) (copies []Copy) {
		for _, member := range current.Members {
			described := makeCopy(member.ID, 900, 1000)
			if member.Name == "east-1" {
				described.Ranges, described.IsSilent = makeRanges(0, 1000), isSilent
			}
			described.Epoch, described.IsCurrent = current.Epoch, !described.IsSilent
			copies = append(copies, described)
		}
		return copies
	}
	mayLeave := func(isSilent bool) bool {
		return current.MayLeave(current.FindMemberByName("east-1"), listCopies(isSilent), ids.UnboundedPoint, 3)
	}
	require.Equal(t, "whether it may leave while it is silent, and once it answers", []bool{mayLeave(true), mayLeave(false)}, []bool{true, false})

	current = applyChanges(t, current, Change{Kind: KindRemoveStandby, Name: "east-1", AllowHistoryLoss: true, Copies: listCopies(false)})
	require.Equal(t, "whether it may leave with an operator's permission for this log", mayLeave(false), true)
}

func TestPrimaryGuardsARemovalThatHadNoEvidence(t *testing.T) {
	newPoint := func(offset int) ids.Point {
		return ids.Point{Position: ids.Position(offset), Offset: ids.Offset(offset)}
	}
	current := applyChanges(t, newTestLog(t), Change{Kind: KindSetPolicy, Key: "history_bytes", Value: "1MiB"},
		Change{Kind: KindSetMember, Name: "east-1", Key: "history", Value: "7d"}, Change{Kind: KindRemoveStandby, Name: "east-1"})
	// Only east-1 has the log before offset 100, for its own window.
	listCopies := func() (copies []Copy) {
		for _, member := range current.Members {
			first := map[bool]int{true: 0, false: 100}[member.Name == "east-1"]
			copies = append(copies, Copy{
				Member: member.ID, Epoch: current.Epoch, Ranges: ids.NewRangeSet(ids.Range{First: newPoint(first), End: newPoint(200)}),
				Saved: newPoint(200), IsCurrent: true, PolicyStart: newPoint(100),
			})
		}
		return copies
	}
	require.Equal(t, "whether it may leave", current.MayLeave(current.FindMemberByName("east-1"), listCopies(), ids.UnboundedPoint, 3), false)

	current = applyChanges(t, current, Change{Kind: KindRemoveStandby, Name: "east-1", AllowHistoryLoss: true},
		Change{Kind: KindSetCommitSet, CommitSet: current.CommitSet})
	require.Equal(t, "whether it may leave with permission", current.MayLeave(current.FindMemberByName("east-1"), listCopies(), ids.UnboundedPoint, 3), true)
	current = applyChanges(t, current, Change{Kind: KindFinishRemoval, Name: "east-1", AllowHistoryLoss: true, Copies: listCopies()})
	require.Equal(t, "the recorded loss", current.GetLostRanges(), ids.NewRangeSet(ids.Range{End: newPoint(100)}))
}

func TestEmptyPlacementEncodesAsNone(t *testing.T) {
	t.Parallel()
	encoded, err := json.Marshal(Change{Placement: Placement{Replicas: map[string]int{}}})
	require.NoError(t, err)
	require.Equal(t, "whether the change has a placement", strings.Contains(string(encoded), "placement"), false)
}
