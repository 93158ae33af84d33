package witness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// suspicionTimeout ends a round once no witness repeats its suspicion.
	suspicionTimeout = 500 * time.Millisecond
	// successorTimeout is how long a silent standby keeps its rank in the order
	// of succession. Clients wait at the first one.
	successorTimeout = 100 * time.Millisecond
	// maxRounds bounds the logs whose reports the leader collects at one time.
	maxRounds = 1024
	// maxRepeatedRounds bounds the rounds that repeat their requests in one tick. Otherwise the answers
	// to repetitions leave the leader no time to commit appointments. See journal/cold-start.md.
	maxRepeatedRounds = 64
)

// blocker is something that the cluster waits for, and the command that would end the wait.
type blocker struct {
	description string
	command     string
}

// suspect is a log whose primary some witness finds unreachable.
type suspect struct {
	term ids.Term
	// since is the first suspicion of term, and suspectedAt the latest.
	since, suspectedAt time.Time
	// suspectedBy holds the same for each witness.
	suspectedBy map[string]time.Time
	// round is nil while the log waits for its turn. triedAt is when its last turn in these epochs began, or zero.
	round   *round
	triedAt time.Time
	// blocker is why the last complete round appointed nobody.
	blocker blocker
}

func (c *Core) handleSuspicion(from wire.Endpoint, received *suspicion) {
	host := c.detector.hosts[received.Node]
	if !c.isLeader() || host == nil {
		return
	}
	for _, process := range host.processes {
		if slices.Contains(received.Boots, process.boot) {
			for _, monitor := range process.primaries {
				c.suspectPrimary(monitor, from.Name)
			}
		}
	}
	for _, log := range received.Logs {
		if monitor := c.detector.primaries[log]; monitor != nil && monitor.process.host == host {
			c.suspectPrimary(monitor, from.Name)
		}
	}
}

func (c *Core) suspectPrimary(monitor *primaryMonitor, witnessName string) {
	leading := c.leadership
	suspected := leading.suspects[monitor.log]
	if suspected == nil {
		suspected = &suspect{term: monitor.term, since: c.now, suspectedBy: map[string]time.Time{}}
		leading.suspects[monitor.log] = suspected
	}
	isNew := c.hasElapsed(suspected.suspectedBy[witnessName], suspicionTimeout)
	leading.mayStartRounds = leading.mayStartRounds || isNew && suspected.round == nil
	suspected.suspectedAt, suspected.suspectedBy[witnessName] = c.now, c.now
}

// needsRound is false once a log has had its turn, while only a minority suspects its primary.
// Otherwise one witness that is cut off from a host would make the leader collect the reports of all its logs for ever.
func (c *Core) needsRound(suspected *suspect) bool {
	if suspected.triedAt.IsZero() || !c.hasElapsed(suspected.triedAt, roundLifetime) {
		return true
	}
	witnessCount := 0
	for _, witness := range c.getCluster().Witnesses {
		if !c.hasElapsed(suspected.suspectedBy[witness.Name], roundLifetime) {
			witnessCount++
		}
	}
	return witnessCount >= c.getCluster().GetMajority()
}

// endRound follows a new epoch of log or of the cluster.
func (c *Core) endRound(log ids.LogID) {
	suspected := c.leadership.suspects[log]
	if suspected == nil {
		return
	}
	c.leadership.mayStartRounds = true
	if current := c.replica.findConfiguration(log); current == nil || current.Term != suspected.term {
		delete(c.leadership.suspects, log)
	} else {
		*suspected = suspect{term: suspected.term, since: suspected.since, suspectedAt: suspected.suspectedAt, suspectedBy: suspected.suspectedBy}
	}
}

func (c *Core) markRoundChanged(log ids.LogID) {
	if c.leadership != nil && c.leadership.suspects[log] != nil {
		c.leadership.changedRounds[log] = true
	}
}

// mustYieldToRound gives each epoch's round a head start on operators. Their changes end the round, so a stream
// of them could put off a failover forever. A change of the cluster ends the rounds of all logs, and voids their queued appointments.
func (c *Core) mustYieldToRound(change topology.Change) bool {
	if change.Kind.GetOrigin() != topology.OriginOperator || change.Kind.IsOverride() {
		return false
	}
	isUndecided := func(suspected *suspect) bool {
		if !c.isRoundCurrent(suspected.round) {
			return suspected.triedAt.IsZero()
		}
		return !c.isRoundComplete(suspected.round)
	}
	if mayChangeCluster(change) {
		for _, suspected := range c.leadership.suspects {
			active := suspected.round
			// The logs beyond maxRounds take turns, of which one is always recent.
			isRecent := !c.hasElapsed(suspected.since, roundLifetime) ||
				active != nil && !c.hasElapsed(active.firstSince, roundTimeout) && len(c.leadership.suspects) <= maxRounds
			if isRecent && (isUndecided(suspected) || active != nil && c.isAppointmentQueued(active)) {
				return true
			}
		}
	}
	suspected := c.leadership.suspects[change.Log]
	return suspected != nil && !c.isHalted(change.Log) && isUndecided(suspected)
}

func mayChangeCluster(change topology.Change) bool {
	nodeKinds := []topology.Kind{topology.KindAddStandby, topology.KindRemoveStandby, topology.KindResyncStandby, topology.KindSetMember}
	return change.IsClusterWide() || change.Log == ids.DefaultLog && slices.Contains(nodeKinds, change.Kind)
}

func (c *Core) tickFailover() {
	leading := c.leadership
	var due []*round
	for log, suspected := range leading.suspects {
		switch active := suspected.round; {
		case c.hasElapsed(suspected.suspectedAt, suspicionTimeout) || c.isHalted(log):
			delete(leading.suspects, log)
		case !c.needsRound(suspected):
			suspected.round, suspected.blocker = nil, blocker{}
		case active == nil:
			leading.mayStartRounds = true
		case c.isAppointmentQueued(active):
		default:
			if active.idleTicks++; c.isRepetitionDue(active) {
				due = append(due, active)
			}
			// A round that has lasted has no timeout left, and is evaluated only as often as it asks.
			if !c.hasElapsed(suspected.triedAt, 2*roundTimeout) {
				leading.changedRounds[log] = true
			}
		}
	}
	slices.SortFunc(due, func(left, right *round) int {
		return cmp.Or(cmp.Compare(c.getIdleShare(right), c.getIdleShare(left)), cmp.Compare(left.log, right.log))
	})
	for _, active := range due[:min(len(due), maxRepeatedRounds)] {
		c.repeatRoundRequests(active)
		leading.changedRounds[active.log] = true
	}
}

// isAppointmentQueued reports whether the result of active waits for the batch in flight.
func (c *Core) isAppointmentQueued(active *round) bool {
	queued := c.leadership.queued
	return queued[changeKey{log: active.log, epoch: active.epoch, kind: topology.KindFailover}] != nil ||
		queued[changeKey{log: active.log, epoch: active.epoch, kind: topology.KindRecover}] != nil
}

// startRounds gives waiting logs their turns: first those that have had none, the latest to save a record leading.
// Half of the rounds are reserved for them, so logs that stay blocked delay no new failover.
func (c *Core) startRounds() {
	leading := c.leadership
	var waiting, blocked []ids.LogID
	roundCount := 0
	for log, suspected := range leading.suspects {
		if suspected.round == nil {
			if c.needsRound(suspected) {
				waiting = append(waiting, log)
			}
			continue
		}
		if roundCount++; c.hasElapsed(suspected.triedAt, roundLifetime) {
			blocked = append(blocked, log)
		}
	}
	if len(waiting) > 0 && roundCount+len(waiting) > maxRounds/2 {
		for _, log := range blocked {
			leading.suspects[log].round = nil
		}
		roundCount -= len(blocked)
	}
	if roundCount >= maxRounds {
		return
	}
	slices.SortFunc(waiting, func(left, right ids.LogID) int {
		return cmp.Or(leading.suspects[left].triedAt.Compare(leading.suspects[right].triedAt),
			c.detector.primaries[right].savedAt.Compare(c.detector.primaries[left].savedAt), cmp.Compare(left, right))
	})
	for _, log := range waiting {
		suspected := leading.suspects[log]
		if roundCount >= maxRounds || roundCount >= maxRounds/2 && !suspected.triedAt.IsZero() {
			return
		}
		if c.canProposeChange(log) && !c.isHalted(log) {
			suspected.round, suspected.triedAt, leading.changedRounds[log] = c.renewRound(log, nil), c.now, true
			roundCount++
		}
	}
}

// advanceFailover keeps a round going for each log whose primary any witness suspects,
// and proposes an appointment as soon as its evidence supports one.
func (c *Core) advanceFailover() {
	leading := c.leadership
	if c.replica.term != c.group.term {
		return
	}
	if leading.mayStartRounds {
		leading.mayStartRounds = false
		c.startRounds()
	}
	for _, log := range slices.Sorted(maps.Keys(leading.changedRounds)) {
		delete(leading.changedRounds, log)
		suspected := leading.suspects[log]
		if suspected == nil || suspected.round == nil || !c.canProposeChange(log) || c.isHalted(log) {
			continue
		}
		suspected.round = c.renewRound(log, suspected.round)
		found := c.attemptAppointment(suspected.round)
		if !c.hasElapsed(suspected.round.since, roundTimeout) || found == suspected.blocker {
			continue
		}
		if suspected.blocker = found; found.description != "" {
			c.logger.Warn("cannot appoint a primary", "log", c.replica.findConfiguration(log).GetName(),
				"reason", found.description, "command", found.command)
		}
	}
}

func (c *Core) attemptAppointment(active *round) blocker {
	if len(active.votes)+1 < c.getCluster().GetMajority() { // It may still lack this witness's own.
		return blocker{}
	}
	current, evidence := c.replica.findView(active.log), c.collectEvidence(active)
	if current.CountVotes(evidence.Votes) < current.GetMajority() {
		return blocker{}
	}
	if current.IsFailoverPaused(c.now) {
		until := current.FailoverPausedUntil.Format(time.RFC3339)
		description := fmt.Sprintf("primary %s is unreachable, but failover is paused until %s", getPrimaryMember(&current.Configuration).Name, until)
		if c.mustAwaitPrimary(topology.Change{Kind: topology.KindPauseFailover}) {
			return blocker{description, commandTrustDisks}
		}
		return blocker{description, commandResumeFailover}
	}
	change := c.newLogChange(topology.KindFailover, active.log)
	if change.Evidence = evidence; current.Term != 0 {
		change.Reason = getPrimaryMember(&current.Configuration).Name + " is unreachable: " + evidence.Votes[0].Reason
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
	current := c.replica.findConfiguration(active.log)
	for _, process := range current.CommitSet[1:] {
		name := current.FindMember(process.Member).Name
		report, hasReported := active.reports[name]
		switch {
		case process.Boot == "":
		case !hasReported && !active.refused[name] && !c.hasElapsed(active.since, successorTimeout):
			return topology.Process{}, false
		case report.Process == process && report.CanLead() && report.End.Offset >= c.replica.Logs[active.log].RecordedSaved:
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
	current := c.replica.findConfiguration(active.log)
	c.widenRound(active)
	change.Kind = topology.KindRecover
	best, err := current.ChooseBestLog(change.Kind, change.Evidence)
	if err == nil {
		err = current.CheckEmptyLog(best, change.Evidence)
	}
	if err != nil {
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
