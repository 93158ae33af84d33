package replication

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const otherLog ids.LogID = 7

func countNoContacts(time.Time) int { return 0 }

// hostFixture is the host of n1, the appointed primary of otherLog. n2 is its synchronous standby, n3 another member, and n4 only a node.
type hostFixture struct {
	now  time.Time
	log  *wal.Log
	view topology.View
	*Node
}

func newHostFixture(t *testing.T) *hostFixture {
	var members []topology.Member
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		members = append(members, topology.Member{Name: name, Site: "main", Address: name + ":1", SyncEligible: true})
	}
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys = 1
	genesis, err := topology.NewGenesis("cluster", members, []topology.Witness{{Name: "witness", Site: "main", Address: "witness:1"}}, policy)
	require.NoError(t, err)
	store, err := wal.OpenStore(wal.Options{FS: vfs.NewMemory(0), Directory: "/data"})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	f := &hostFixture{now: time.Unix(1, 0), view: *genesis}
	f.log, err = store.CreateLog(otherLog)
	require.NoError(t, err)
	f.view.Log, f.view.Epoch, f.view.Term, f.view.Members = otherLog, 2, 2, f.view.Members[:3]
	f.view.CommitSet = []topology.Process{{Member: 1, Boot: "boot"}, {Member: 2, Boot: "standby"}}
	f.openReplica(0, &genesis.Cluster)
	return f
}

func (f *hostFixture) openReplica(incarnation ids.Incarnation, cluster *topology.Cluster) {
	f.Node = NewNode(Options{
		Self: wire.Endpoint{Name: "n1", Address: "n1:1"}, Boot: "boot", Incarnation: incarnation, Cluster: cluster,
		Identity: Identity{Cluster: "cluster", Name: "n1"}, CountContacts: countNoContacts,
		Log: f.log, Logger: slog.New(slog.DiscardHandler),
	}, f.now)
}

// answerPoll passes the node the result of a linearizable read.
func (f *hostFixture) answerPoll(views ...*topology.View) {
	for _, view := range views {
		f.HandleAnnouncement(f.now, Announcement{Cluster: &view.Cluster, Configuration: &view.Configuration, ReadTime: f.now})
	}
}

func TestOnlyAnEpochOfTheLogEndsAProposal(t *testing.T) {
	f := newHostFixture(t)
	f.answerPoll(new(f.view))
	p, candidate := f.primary, topology.Process{Member: 3, Boot: "candidate"}
	p.setWaitSet([]topology.Process{candidate})
	p.proposal = p.proposeChange(topology.Change{Kind: topology.KindSetCommitSet, CommitSet: []topology.Process{f.view.Primary(), candidate}})
	require.Equal(t, "the log of the proposal", p.proposal.Log, otherLog)
	isAwaited := func() bool {
		f.Tick(f.now)
		return slices.ContainsFunc(p.waitSet, func(entry waitEntry) bool { return entry.process == candidate })
	}

	cluster := f.view.Cluster
	cluster.ClusterEpoch, cluster.FailureTimeout = 900, time.Minute
	f.HandleCluster(&cluster)
	f.SetExclusion(f.now, "") // The host repeats this with each record of the cluster.
	f.answerPoll(new(f.view))
	require.Equal(t, "failure_timeout in the location", f.GetLocation().FailureTimeout, time.Minute)
	require.Equal(t, "whether writes wait for the candidate after a cluster epoch", isAwaited(), true)

	f.view.Epoch++
	f.answerPoll(new(f.view))
	require.Equal(t, "whether writes wait for the candidate after a log epoch", isAwaited(), false)
}

func TestBlockedPrimaryHasOnlyDeferrableWorkUntilAnAppendWaits(t *testing.T) {
	f := newHostFixture(t)
	require.Equal(t, "the result before it leads", f.HasOnlyDeferrableWork(), false)
	f.answerPoll(new(f.view))
	require.Equal(t, "the result while it waits for its standby", f.HasOnlyDeferrableWork(), true)
	f.Submit(f.now, &Request{})
	require.Equal(t, "the result with a deferred append", f.HasOnlyDeferrableWork(), false)
}

func TestReopenedReplicaDoesNotResumeItsTerm(t *testing.T) {
	f := newHostFixture(t)
	f.answerPoll(new(f.view))
	require.Equal(t, "whether the first incarnation leads", f.GetLocation().IsPrimary, true)
	f.openReplica(1, &f.view.Cluster)
	f.answerPoll(new(f.view))
	report := f.getReport(f.now)
	require.Equal(t, "whether the second is confirmed", report.Confirmed, true)
	require.Equal(t, "whether the second leads", f.GetLocation().IsPrimary, false)
	require.Equal(t, "whether the second passes for the first", report.Process.IsSameOpening(f.view.Primary()), false)
}

func TestReplicaTakesOnlyItsOwnLogsPartOfAMessage(t *testing.T) {
	f := newHostFixture(t)
	later := f.view
	later.Log, later.Epoch, later.ClusterEpoch = ids.DefaultLog, 900, 900
	f.answerPoll(&later)
	require.Equal(t, "the configuration after a read of another log", f.GetConfiguration(), nil)

	f.answerPoll(&later, new(f.view))
	f.answerPoll(&later) // Absence is no removal.
	f.HandleMessage(f.now, f.Accept("n2", nil), &wire.Attach{Configuration: &later.Configuration, Cluster: &later.Cluster})
	require.Equal(t, "the records", *f.GetView(), f.view)
	require.Equal(t, "whether the replica leads", f.GetLocation().IsPrimary, true)
	require.Equal(t, "the log of its location", f.GetLocation().Log, otherLog)
}

func TestReplicaWaitsForTheClustersRecordFromItsHost(t *testing.T) {
	f := newHostFixture(t)
	f.openReplica(0, nil)
	f.answerPoll(new(f.view))
	require.Equal(t, "the view without the cluster's record", f.GetView(), nil)
	f.HandleCluster(&f.view.Cluster)
	f.answerPoll(new(f.view))
	require.Equal(t, "whether the replica leads", f.GetLocation().IsPrimary, true)
}

func TestNodeThatIsNoMemberOfTheLogCannotAnnounceIt(t *testing.T) {
	f := newHostFixture(t)
	f.answerPoll(new(f.view))
	later := f.view
	later.Epoch++
	f.HandleMessage(f.now, f.Accept("n4", nil), wire.NewAnnounce(&later))
	require.Equal(t, "the epoch after a message of another node", f.getEpoch(), f.view.Epoch)
	f.HandleMessage(f.now, f.Accept("n3", nil), wire.NewAnnounce(&later))
	require.Equal(t, "the epoch after a message of a member", f.getEpoch(), later.Epoch)
}
