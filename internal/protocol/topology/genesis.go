package topology

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// NewGenesis returns the records of the cluster and of ids.DefaultLog at epoch 1, and assigns every ID. The
// first sync-eligible member is the intended primary. Its synchronous standbys are the
// earliest sync-eligible members, those in its own site first as far as sync_sites allows.
func NewGenesis(cluster ids.ClusterID, members []Member, witnesses []Witness, policy Policy) (*View, error) {
	if cluster == "" || len(members) == 0 || len(witnesses) == 0 {
		return nil, Refuse("a cluster needs an ID, at least one data node and at least one witness")
	}
	if err := policy.Validate(); err != nil {
		return nil, err
	}
	genesis := &View{
		Cluster{ClusterID: cluster, ClusterEpoch: 1, FailureTimeout: DefaultFailureTimeout, ActiveVersion: version.Newest},
		Configuration{Cluster: cluster, Epoch: 1, Policy: policy, LogKind: LogKindRecords, NextID: 1},
	}
	for _, member := range members {
		if err := genesis.insertMember(member, StateActive); err != nil {
			return nil, err
		}
	}
	for _, witness := range witnesses {
		witness.Learner = false
		if err := genesis.insertWitness(witness); err != nil {
			return nil, err
		}
	}
	genesis.initializeBaseline()
	primary := findElement(genesis.Members, func(member Member) bool { return member.SyncEligible })
	if primary == nil {
		return nil, Refuse("no data node is sync_eligible, so none can be the primary")
	}
	candidates := slices.DeleteFunc(slices.Clone(genesis.Members), func(member Member) bool {
		return !member.SyncEligible || member.ID == primary.ID
	})
	if len(candidates) < policy.SyncStandbys {
		return nil, Refuse("sync_standbys is %d, but only %d standbys are sync_eligible", policy.SyncStandbys, len(candidates))
	}
	slices.SortStableFunc(candidates, func(left, right Member) int {
		return compareBools(left.Site != primary.Site, right.Site != primary.Site)
	})
	getSite := func(member Member) string { return member.Site }
	standbys, isComplete := SelectAcrossSites(candidates, getSite, policy.SyncStandbys, SiteSet{primary.Site}, policy.GetSyncSites())
	if !isComplete {
		return nil, Refuse("sync_sites is %d, but the sync_eligible data nodes span only %d",
			policy.SyncSites, len(genesis.ListMemberSites((*Member).CanEnterCommitSet)))
	}
	genesis.CommitSet = []Process{{Member: primary.ID}}
	for _, member := range standbys {
		genesis.CommitSet = append(genesis.CommitSet, Process{Member: member.ID})
	}
	return genesis, nil
}

// initializeBaseline makes every window of a new log owed all that it covers.
func (c *Configuration) initializeBaseline() {
	for _, window := range c.ListWindows() {
		c.Baseline.Windows = append(c.Baseline.Windows, BaselineWindow{ScopedWindow: window})
	}
}

// InitializeEpochSkips prepares c, a genesis that is created at now, for a first epoch above 1. That of a restored cluster can even exceed the clock.
func (c *Configuration) InitializeEpochSkips(now time.Time) {
	c.SkippedEpochCount, c.EpochClockOffset = c.Epoch-1, ids.Epoch(max(0, int64(c.Epoch)-now.UnixMilli()))
}
