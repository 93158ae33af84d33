package witness

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// suspicionTimeout ends a round once no witness repeats its suspicion.
	suspicionTimeout = 500 * time.Millisecond
	// successorTimeout is how long a silent standby keeps its rank in the order
	// of succession. Clients wait at the first one.
	successorTimeout = 100 * time.Millisecond
)

// blocker is something that the cluster waits for, and the command that would end the wait.
type blocker struct {
	description string
	command     string
}

func (c *Core) handleSuspicion(term ids.Term) {
	if c.isLeader() && term == c.getConfiguration().Term {
		c.leadership.suspectedAt, c.leadership.suspectedTerm = c.now, term
	}
}

func (c *Core) isPrimarySuspected() bool {
	return c.leadership.suspectedTerm == c.getConfiguration().Term && !c.hasElapsed(c.leadership.suspectedAt, suspicionTimeout)
}

// mustYieldToRound gives each epoch's round a head start on operators. Their
// changes end the round, so a stream of them could put off a failover forever.
func (c *Core) mustYieldToRound(change topology.Change) bool {
	active := c.leadership.round
	return change.Kind.GetOrigin() == topology.OriginOperator && !change.Kind.IsOverride() && c.isPrimarySuspected() &&
		(active == nil || !c.isRoundComplete(active))
}

// advanceFailover keeps a round going while any witness suspects the primary,
// and proposes an appointment as soon as its evidence supports one.
func (c *Core) advanceFailover() {
	leading := c.leadership
	if !c.isPrimarySuspected() || c.replica.Halt != nil {
		leading.round, leading.blocker = nil, blocker{}
		return
	}
	if !c.canProposeChange(ids.DefaultLog) {
		return
	}
	leading.round = c.renewRound(leading.round)
	found := c.attemptAppointment(leading.round)
	if c.hasElapsed(leading.round.since, roundTimeout) && found != leading.blocker {
		if leading.blocker = found; found.description != "" {
			c.logger.Warn("cannot appoint a primary", "reason", found.description, "command", found.command)
		}
	}
}

func (c *Core) attemptAppointment(active *round) blocker {
	current, evidence := c.getConfiguration(), c.collectEvidence(active)
	if current.CountVotes(evidence.Votes) < current.GetMajority() {
		return blocker{}
	}
	if current.IsFailoverPaused(c.now) {
		until := current.FailoverPausedUntil.Format(time.RFC3339)
		description := fmt.Sprintf("primary %s is unreachable, but failover is paused until %s", c.getPrimaryMember().Name, until)
		if c.mustAwaitPrimary(topology.KindPauseFailover) {
			return blocker{description, commandTrustDisks}
		}
		return blocker{description, commandResumeFailover}
	}
	change := c.newOwnChange(topology.KindFailover)
	if change.Evidence = evidence; current.Term != 0 {
		change.Reason = c.getPrimaryMember().Name + " is unreachable: " + evidence.Votes[0].Reason
	}
	successor, isDecided := c.chooseSuccessor(active)
	if !isDecided {
		return blocker{}
	}
	if change.Successor = successor; successor == (topology.Process{}) {
		return c.attemptRecovery(active, change)
	}
	c.proposeChanges(change)
	return blocker{}
}

// chooseSuccessor returns the first synchronous standby whose process still runs
// and is fit to lead, or the zero Process if there is none. One that is
// no longer sync_eligible comes last, and hands over as soon as it can.
func (c *Core) chooseSuccessor(active *round) (successor topology.Process, isDecided bool) {
	current := c.getConfiguration()
	for _, process := range current.CommitSet[1:] {
		name := current.FindMember(process.Member).Name
		report, hasReported := active.reports[name]
		switch {
		case process.Boot == "":
		case !hasReported && !active.refused[name] && !c.hasElapsed(active.since, successorTimeout):
			return topology.Process{}, false
		case report.Process == process && report.CanLead() && report.End.Offset >= c.replica.getDefaultLog().RecordedSaved:
			if current.FindMember(process.Member).SyncEligible {
				return process, true
			}
			successor = cmp.Or(successor, process)
		}
	}
	return successor, true
}

// attemptRecovery compares the disks of the whole commit set. It first gives the
// other members time to report the saved offsets that they know.
func (c *Core) attemptRecovery(active *round, change topology.Change) blocker {
	current := c.getConfiguration()
	c.widenRound(active)
	change.Kind = topology.KindRecover
	if _, err := current.ChooseBestLog(change.Kind, change.Evidence); err != nil {
		found := blocker{description: "no primary can be appointed: " + err.Error()}
		if _, err := current.ChooseBestLog(topology.KindTrustDisks, change.Evidence); err == nil {
			found.command = commandTrustDisks
		} else if _, err := current.ChooseBestLog(topology.KindAllowDataLoss, change.Evidence); err == nil {
			found.command = commandAllowDataLoss
		}
		return found
	}
	if c.hasAllReports(active) || c.hasElapsed(active.widenedAt, lateReplyTimeout) {
		c.proposeChanges(change)
	}
	return blocker{}
}
