package history

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// voteLifetime is how long after a pause or a partition has ended a failover
// that it caused may still be committed.
const voteLifetime = 3 * time.Second

// Epoch is one committed change, with the configurations on both sides of it.
type Epoch struct {
	Change            topology.Change
	Previous, Current *topology.View
}

func (e Epoch) startsTerm() bool { return e.Current.Term != e.Previous.Term }

// RecordEpoch records the next epoch of the cluster's history.
func (c *Checker) RecordEpoch(epoch Epoch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Epochs++
	c.cluster.epochs = append(c.cluster.epochs, epoch)
}

func (c *Checker) checkEpochs() {
	var termStart time.Time
	removed := map[ids.MemberID]bool{}
	for _, epoch := range c.cluster.epochs {
		if epoch.startsTerm() {
			c.checkAppointment(epoch, termStart)
			termStart = epoch.Change.Time
		}
		c.checkCommitSetSize(epoch)
		c.checkCommitSetSites(epoch)
		c.checkResyncs(epoch)
		for _, member := range epoch.Current.Members {
			if epoch.Previous.FindMember(member.ID) == nil {
				c.report.check(PromiseRemovedNodeRefused, !removed[member.ID],
					"epoch %d readmits %s under its removed ID %d", epoch.Current.Epoch, member.Name, member.ID)
			}
		}
		for _, member := range epoch.Previous.Members {
			removed[member.ID] = removed[member.ID] || epoch.Current.FindMember(member.ID) == nil
		}
	}
}

func (c *Checker) checkAppointment(epoch Epoch, termStart time.Time) {
	change, previous, number := epoch.Change, epoch.Previous, epoch.Current.Epoch
	c.report.check(PromiseSurvivesFailover, change.Kind == topology.KindAllowDataLoss || previous.IsInCommitSet(epoch.Current.Primary().Member),
		"epoch %d appoints member %d from outside the commit set", number, epoch.Current.Primary().Member)
	if change.Kind == topology.KindSwitchover {
		c.report.check(PromiseFailoverByMajority, change.Proposer == previous.Primary(), "epoch %d is a switchover without the primary's consent", number)
		return
	}
	c.report.Failovers++
	voteCount, voterCount := countVotes(previous, change.Evidence)
	c.report.check(PromiseFailoverByMajority, 2*voteCount > voterCount,
		"epoch %d deposes the primary with %d of %d votes of epoch %d", number, voteCount, voterCount, previous.Epoch)
	if c.options.ExternalFaults {
		return
	}
	// A process can be appointed just after it was killed.
	primary := previous.FindMember(previous.Primary().Member).Name
	unreachable := c.options.Faults.hasFault(primary, Interval{Start: termStart.Add(-voteLifetime), End: change.Time}, EffectStopped) ||
		c.options.Faults.hasFault(primary, Interval{Start: change.Time.Add(-voteLifetime), End: change.Time}, EffectPaused, EffectPartitioned)
	c.report.check(PromiseFailoverByMajority, unreachable, "epoch %d deposes %s at %s, when it had no fault", number, primary, formatTime(change.Time))
}

// countVotes repeats the count of topology.Apply on purpose: it is the check.
func countVotes(configuration *topology.View, evidence *topology.Evidence) (voteCount, voterCount int) {
	voted := map[ids.WitnessID]bool{}
	if evidence != nil {
		for _, vote := range evidence.Votes {
			voted[vote.Witness] = voted[vote.Witness] || vote.Epoch == configuration.Epoch
		}
	}
	for _, witness := range configuration.Witnesses {
		if !witness.Learner {
			voterCount++
			if voted[witness.ID] {
				voteCount++
			}
		}
	}
	return voteCount, voterCount
}

func (c *Checker) checkCommitSetSize(epoch Epoch) {
	members := map[ids.MemberID]bool{}
	for _, process := range epoch.Current.CommitSet {
		members[process.Member] = true
	}
	// A larger policy takes effect when the primary has a candidate.
	required := min(len(epoch.Previous.CommitSet), epoch.Current.Policy.SyncStandbys+1)
	byOperator := epoch.Change.Kind == topology.KindSetPolicy || epoch.Current.Policy.SyncStandbys == epoch.Previous.Policy.SyncStandbys
	c.report.check(PromiseNeverWeakened, len(members) >= required && byOperator,
		"epoch %d (%s) has %d members in its commit set and sync_standbys = %d, expected %d members",
		epoch.Current.Epoch, epoch.Change.Kind, len(members), epoch.Current.Policy.SyncStandbys, required)
}

func (c *Checker) checkCommitSetSites(epoch Epoch) {
	required := epoch.Previous.Policy.SyncSites
	if required <= 1 || epoch.Change.Kind == topology.KindSetPolicy || epoch.Change.Kind == topology.KindAllowDataLoss {
		return
	}
	countSites := func(view *topology.View) int {
		return len(view.ListMemberSites(func(member *topology.Member) bool { return view.IsInCommitSet(member.ID) }))
	}
	// A larger sync_sites takes effect with the next swap.
	isKept := countSites(epoch.Current) >= min(required, countSites(epoch.Previous)) && epoch.Current.Policy.SyncSites == required
	c.report.check(PromiseSurvivesSiteLoss, isKept, "epoch %d (%s) has its commit set in %d sites and sync_sites = %d, expected %d",
		epoch.Current.Epoch, epoch.Change.Kind, countSites(epoch.Current), epoch.Current.Policy.GetSyncSites(), required)
}

// checkResyncs assumes that no disk fills during a run.
func (c *Checker) checkResyncs(epoch Epoch) {
	if c.options.ExternalFaults || epoch.Current.Policy.MaxHoldBytes > 0 {
		return
	}
	for _, member := range epoch.Current.Members {
		before := epoch.Previous.FindMember(member.ID)
		isDeactivated := before != nil && before.State == topology.StateActive && member.State != topology.StateActive
		c.report.check(PromiseNoResyncAfterPause,
			!isDeactivated || c.options.Faults.hasFault(member.Name, Interval{Start: epoch.Change.Time, End: epoch.Change.Time}, EffectDiskReplaced),
			"epoch %d makes %s resync although its disk is intact", epoch.Current.Epoch, member.Name)
	}
}

func isRemoved(configuration *topology.View, member ids.MemberID) bool {
	return member != 0 && uint64(member) < configuration.NextID &&
		!slices.ContainsFunc(configuration.Members, func(candidate topology.Member) bool { return candidate.ID == member })
}
