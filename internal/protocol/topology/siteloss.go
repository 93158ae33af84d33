package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// SiteLossOutcome is what the loss of a site does to one log.
type SiteLossOutcome string

// The outcomes, from the best to the worst.
const (
	// OutcomeContinues means that writes go on or resume without an operator, and that nothing is lost.
	OutcomeContinues SiteLossOutcome = "continues"
	// OutcomeNeedsOperator means that nothing is lost, but that writes wait for a lower policy or the end of a pause.
	OutcomeNeedsOperator SiteLossOutcome = "needs_operator"
	// OutcomeLosesHistory replaces the two above if only the site has older records that must be kept.
	OutcomeLosesHistory SiteLossOutcome = "loses_history"
	// OutcomeNeedsOverride means that only KindAllowDataLoss can appoint a primary.
	OutcomeNeedsOverride SiteLossOutcome = "needs_override"
	// OutcomeNoWrites means that no change can restore writes.
	OutcomeNoWrites SiteLossOutcome = "no_writes"
)

// SiteLossPrediction is the result of PredictSiteLoss.
type SiteLossPrediction struct {
	Outcome SiteLossOutcome `json:"outcome"`
	Reason  string          `json:"reason"`
	// SyncStandbys and SyncSites are set if writes need that key lowered to this value.
	SyncStandbys *int `json:"sync_standbys,omitempty"`
	SyncSites    *int `json:"sync_sites,omitempty"`
	// MissingRanges holds the records that must be kept, and that only the site has, up to where the survivors' logs end.
	MissingRanges []OffsetRange `json:"missing_ranges,omitempty"`
}

// FitPolicy returns the highest sync_standbys and sync_sites that the available members can meet under primary.
// Each is nil if the policy's value can be met.
func (c *Configuration) FitPolicy(primary *Member, isAvailable func(*Member) bool) (syncStandbys, syncSites *int) {
	standbyCount := 0
	sites := c.ListMemberSites(func(member *Member) bool {
		isStandby := member.ID != primary.ID && isAvailable(member) && (member.CanEnterCommitSet() || c.IsInCommitSet(member.ID))
		if isStandby {
			standbyCount++
		}
		return isStandby || member.ID == primary.ID
	})
	if standbyCount < c.Policy.SyncStandbys {
		syncStandbys = new(standbyCount)
	}
	if len(sites) < c.Policy.GetSyncSites() {
		syncSites = new(len(sites))
	}
	return syncStandbys, syncSites
}

// MemberFault is what a running member cannot do without an operator.
type MemberFault struct {
	// HasRestarted is true if the commit set names an earlier process of it.
	HasRestarted bool
	// SyncObstacle and LeadObstacle, if set, complete a sentence that starts with its name.
	SyncObstacle, LeadObstacle string
}

// MemberFaults is indexed by name.
type MemberFaults map[string]MemberFault

// PredictSiteLoss says what becomes of the log if site is lost now. isRunning reports on a node or witness by name.
// missing is the log that must be kept, and that no holder outside site has.
func (c *View) PredictSiteLoss(site string, isRunning func(name string) bool, faults MemberFaults, isFailoverPaused bool, missing ids.RangeSet) SiteLossPrediction {
	prediction := c.predictWrites(site, isRunning, faults, isFailoverPaused)
	prediction.MissingRanges = ListOffsetRanges(missing)
	if len(prediction.MissingRanges) > 0 && (prediction.Outcome == OutcomeContinues || prediction.Outcome == OutcomeNeedsOperator) {
		prediction.Outcome = OutcomeLosesHistory
	}
	return prediction
}

func (c *View) predictWrites(site string, isRunning func(name string) bool, faults MemberFaults, isFailoverPaused bool) SiteLossPrediction {
	survives := func(member *Member) bool { return member.Site != site && isRunning(member.Name) }
	survivors := slices.DeleteFunc(c.ListMembersInOrder(), func(member *Member) bool { return !survives(member) })
	holders := slices.DeleteFunc(slices.Clone(c.CommitSet), func(process Process) bool {
		member := c.FindMember(process.Member)
		return process.Boot == "" || !survives(member) || faults[member.Name].HasRestarted
	})
	canServe := func(member *Member) bool { return survives(member) && faults[member.Name].SyncObstacle == "" }
	isObstructed := slices.ContainsFunc(holders, func(process Process) bool { return !canServe(c.FindMember(process.Member)) })
	voters := slices.DeleteFunc(slices.Clone(c.Witnesses), func(witness Witness) bool {
		return witness.Learner || witness.Site == site || !isRunning(witness.Name)
	})
	switch {
	case len(survivors) == 0:
		return SiteLossPrediction{Outcome: OutcomeNoWrites, Reason: "no running replica is in another site"}
	case len(holders) == len(c.CommitSet) && len(holders) > c.Policy.SyncStandbys && !c.LacksSyncSites() && !isObstructed:
		return SiteLossPrediction{Outcome: OutcomeContinues, Reason: "its commit set is in other sites"}
	case len(voters) < c.GetMajority():
		return SiteLossPrediction{Outcome: OutcomeNoWrites, Reason: "the witnesses have no majority, so its commit set cannot change"}
	}
	prediction := SiteLossPrediction{Outcome: OutcomeContinues, Reason: "other standbys replace the lost ones"}
	primary := survivors[0]
	switch {
	case len(holders) == 0:
		prediction = SiteLossPrediction{Outcome: OutcomeNeedsOverride, Reason: "its whole commit set is lost"}
		// Any survivor may have the best log. One that could also be a standby leaves the fewest standbys.
		primary = survivors[max(0, slices.IndexFunc(survivors, (*Member).CanEnterCommitSet))]
	case holders[0] != c.Primary() && isFailoverPaused:
		prediction = SiteLossPrediction{Outcome: OutcomeNeedsOperator, Reason: "failover is paused"}
	case holders[0] != c.Primary():
		prediction.Reason = "a synchronous standby takes over"
	}
	if len(holders) > 0 {
		primary = c.FindMember(holders[0].Member)
	}
	prediction.SyncStandbys, prediction.SyncSites = c.FitPolicy(primary, canServe)
	switch obstacle := faults[primary.Name].LeadObstacle; {
	case prediction.Outcome != OutcomeContinues:
	case prediction.SyncStandbys != nil || prediction.SyncSites != nil:
		prediction.Outcome, prediction.Reason = OutcomeNeedsOperator, "too few sync_eligible replicas remain"
		for _, member := range survivors {
			if !canServe(member) {
				prediction.Reason += "; " + member.Name + " " + faults[member.Name].SyncObstacle
			}
		}
	case obstacle != "":
		prediction.Outcome, prediction.Reason = OutcomeNeedsOperator, primary.Name+" would lead, and "+obstacle
	}
	return prediction
}
