package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// roundLifetime bounds the age of the votes and reports behind a decision.
	roundLifetime = 2 * time.Second
	// lateReplyTimeout is how long a decision waits for replies that it can do without.
	lateReplyTimeout = 250 * time.Millisecond
	// roundTimeout is the age at which a round treats a silent process as unreachable.
	roundTimeout = 2 * lateReplyTimeout
)

// round collects, for one log, votes from the witnesses and reports from the data nodes. Its nonce is fresh and it ends with the
// log's epoch and with the cluster's, so nothing older can count. It asks repeatedly, and keeps the latest answers.
// Rounds that begin together share their nonce, and so their messages (outbox.go).
type round struct {
	log          ids.LogID
	nonce        wire.Nonce
	epoch        ids.Epoch
	clusterEpoch ids.ClusterEpoch
	since        time.Time
	votes        map[ids.WitnessID]topology.Vote
	reports      map[string]topology.Report
	refused      map[string]bool
	// reached holds the members that answered this witness itself.
	reached map[string]bool
	// firstSince is the start of the first of the expired rounds that this one continues.
	firstSince time.Time
	// idleTicks counts the ticks since it last repeated its requests.
	idleTicks int
	// widenedAt is when it began to probe members outside the commit set too.
	widenedAt time.Time
	// nodeConfiguration is the newest one that a data node sent during a halt.
	nodeConfiguration *topology.View
}

// heldVoteRequest is answered again when this witness reaches the request's
// epochs or changes its verdict, so the round need not wait for its next tick.
type heldVoteRequest struct {
	from       destination
	epochs     epochPair
	receivedAt time.Time
}

type relayKey struct {
	nonce wire.Nonce
	log   ids.LogID
}

// epochPair identifies the records of one log and of the cluster.
type epochPair struct {
	cluster ids.ClusterEpoch
	log     ids.Epoch
}

// hasEpochs reports whether log exists, and epochs are its current ones.
func (s *state) hasEpochs(log ids.LogID, epochs epochPair) bool {
	current := s.findConfiguration(log)
	return current != nil && epochs == epochPair{s.Cluster.ClusterEpoch, current.Epoch}
}

// isRoundCurrent accepts a nil round.
func (c *Core) isRoundCurrent(active *round) bool {
	return active != nil && c.replica.hasEpochs(active.log, epochPair{active.clusterEpoch, active.epoch})
}

// renewRound returns previous if it is current, and otherwise starts a round for log. previous may be nil.
func (c *Core) renewRound(log ids.LogID, previous *round) *round {
	isSameEpoch := c.isRoundCurrent(previous) && previous.log == log
	if isSameEpoch && !c.hasElapsed(previous.since, roundLifetime) {
		return previous
	}
	started := &round{
		log: log, nonce: c.getRoundNonce(), epoch: c.replica.findConfiguration(log).Epoch, clusterEpoch: c.getCluster().ClusterEpoch,
		since: c.now, firstSince: c.now,
		votes: map[ids.WitnessID]topology.Vote{}, reports: map[string]topology.Report{}, refused: map[string]bool{}, reached: map[string]bool{},
	}
	if isSameEpoch {
		started.firstSince = previous.firstSince
	}
	c.sendRoundRequests(started)
	return started
}

func (c *Core) tickRound(active *round) {
	if active.idleTicks++; c.isRepetitionDue(active) {
		c.repeatRoundRequests(active)
	}
}

// isRepetitionDue applies a backoff. At a constant rate, the requests would keep slow processes too busy to answer in time.
func (c *Core) isRepetitionDue(active *round) bool { return c.getIdleShare(active) >= 1.0/8 }

// getIdleShare returns the time since the last requests of active, divided by its age up to roundLifetime.
func (c *Core) getIdleShare(active *round) float64 {
	age := min(max(c.now.Sub(active.firstSince), 1), roundLifetime)
	return float64(time.Duration(active.idleTicks)*TickInterval) / float64(age)
}

func (c *Core) repeatRoundRequests(active *round) {
	active.idleTicks = 0
	c.sendRoundRequests(active)
}

func (c *Core) widenRound(active *round) {
	if !active.widenedAt.IsZero() {
		return
	}
	active.widenedAt = c.now
	if c.isRoundCurrent(active) { // Only a repetition asks the other witnesses to probe these members too.
		current := c.replica.findConfiguration(active.log)
		for _, member := range current.ListMembersInOrder()[len(current.CommitSet):] {
			c.probeMember(active, member)
		}
	}
}

func (c *Core) sendRoundRequests(active *round) {
	if !c.isRoundCurrent(active) {
		return
	}
	request := requestedVote{Log: active.log, Epoch: active.epoch}
	for _, member := range c.listProbedMembers(active) {
		if !active.reached[member.Name] && c.now.After(active.since) {
			request.Unreached = append(request.Unreached, member.Name)
		}
		c.probeMember(active, member)
	}
	for _, witness := range c.getCluster().Witnesses {
		if witness.ID != c.group.id && !witness.Learner {
			appendToGroup(&c.outbox.voteRequests, destination{getWitnessEndpoint(witness), active.nonce}, request)
		}
	}
}

func (c *Core) probeMember(active *round, member *topology.Member) {
	report, hasReported := active.reports[member.Name]
	if active.log == ids.DefaultLog && c.replica.Halt != nil && (!hasReported || c.lacksRecordOf(active, report)) {
		c.options.Send(getMemberEndpoint(member), newPoll(min(active.epoch, c.replica.Halt.Epoch-1), wire.Nonce{}))
	}
	c.outbox.addProbe(getMemberEndpoint(member), active.nonce, active.log)
}

// lacksRecordOf reports whether the node of report has a lost epoch whose record has yet to arrive. Reports overtake records.
func (c *Core) lacksRecordOf(active *round, report topology.Report) bool {
	halted, received := c.replica.Halt, active.nodeConfiguration
	return active.log == ids.DefaultLog && halted != nil && report.Epoch >= halted.Epoch && (received == nil || received.Epoch < report.Epoch)
}

// lacksReportedRecord is lacksRecordOf for any node.
func (c *Core) lacksReportedRecord(active *round) bool {
	for _, report := range active.reports {
		if c.lacksRecordOf(active, report) {
			return true
		}
	}
	return false
}

func (c *Core) listProbedMembers(active *round) []*topology.Member {
	current := c.replica.findConfiguration(active.log)
	members := current.ListMembersInOrder()
	if active.widenedAt.IsZero() {
		return members[:len(current.CommitSet)]
	}
	return members
}

// listRounds returns the rounds of log.
func (c *Core) listRounds(log ids.LogID) (rounds []*round) {
	if c.leadership != nil {
		if suspected := c.leadership.suspects[log]; suspected != nil && suspected.round != nil {
			rounds = append(rounds, suspected.round)
		}
		if pending := c.leadership.switchovers[log]; pending != nil && pending.round != nil {
			rounds = append(rounds, pending.round)
		}
	}
	return append(rounds, c.operatorRounds[log]...)
}

// updateRounds calls update for the rounds of log that have nonce, and has the leader's evaluated again.
func (c *Core) updateRounds(log ids.LogID, nonce wire.Nonce, update func(*round)) {
	for _, active := range c.listRounds(log) {
		if active.nonce == nonce {
			update(active)
			c.markRoundChanged(log)
		}
	}
}

func (c *Core) recordRoundRefusal(name string) {
	logs := slices.Collect(maps.Keys(c.operatorRounds))
	if c.leadership != nil {
		logs = slices.AppendSeq(logs, maps.Keys(c.leadership.suspects))
		logs = slices.AppendSeq(logs, maps.Keys(c.leadership.switchovers))
	}
	for _, log := range logs {
		for _, active := range c.listRounds(log) {
			if !active.refused[name] {
				active.refused[name] = true
				c.markRoundChanged(log)
			}
		}
	}
}

func (c *Core) handleVoteRequest(from wire.Endpoint, request *voteRequest) {
	for _, requested := range request.Logs {
		held := heldVoteRequest{destination{from, request.Nonce}, epochPair{request.ClusterEpoch, requested.Epoch}, c.now}
		c.heldVotes[requested.Log] = held
		c.answerVoteRequest(requested.Log)
		for _, name := range requested.Unreached {
			if node := c.getCluster().FindNode(name); node != nil {
				c.relays[relayKey{request.Nonce, requested.Log}] = held
				c.outbox.addProbe(wire.Endpoint{Name: node.Name, Address: node.Address}, request.Nonce, requested.Log)
			}
		}
	}
}

func (c *Core) expireVoteRequests() {
	maps.DeleteFunc(c.heldVotes, func(_ ids.LogID, held heldVoteRequest) bool { return c.hasElapsed(held.receivedAt, roundLifetime) })
	maps.DeleteFunc(c.relays, func(_ relayKey, held heldVoteRequest) bool { return c.hasElapsed(held.receivedAt, roundLifetime) })
}

// relayReports passes on a member's answer to another witness's rounds. The votes alone judge a running primary.
func (c *Core) relayReports(name string, reply *wire.ProbeReply) {
	relayed, to := &voteReply{Nonce: reply.Nonce, Node: name}, wire.Endpoint{}
	for _, reported := range reply.Reports {
		held, isHeld := c.relays[relayKey{reply.Nonce, reported.Log}]
		if isHeld && c.replica.hasEpochs(reported.Log, held.epochs) && reported.Report.Process != c.replica.findConfiguration(reported.Log).Primary() {
			relayed.Votes = append(relayed.Votes, logVote{reported.Log, c.castVote(reported.Log), &reported.Report})
			to = held.from.endpoint
		}
	}
	if len(relayed.Votes) > 0 {
		c.sendMessage(to, message{VoteReply: relayed})
	}
}

// reconsiderVote follows a change of this witness's verdict on log.
func (c *Core) reconsiderVote(log ids.LogID) {
	c.answerVoteRequest(log)
	c.markRoundChanged(log)
}

func (c *Core) answerVoteRequest(log ids.LogID) {
	if held, isHeld := c.heldVotes[log]; isHeld && c.replica.hasEpochs(log, held.epochs) && !c.hasElapsed(held.receivedAt, roundLifetime) {
		appendToGroup(&c.outbox.votes, held.from, logVote{Log: log, Vote: c.castVote(log)})
	}
}

func (c *Core) castVote(log ids.LogID) topology.Vote {
	return topology.Vote{Witness: c.group.id, Epoch: c.replica.findConfiguration(log).Epoch, Reason: c.getUnreachableReason(log)}
}

func (c *Core) handleVoteReply(from wire.Endpoint, reply *voteReply) {
	voter := c.getCluster().FindWitnessByName(from.Name).ID
	for _, cast := range reply.Votes {
		if cast.Vote.Witness != voter {
			continue
		}
		c.updateRounds(cast.Log, reply.Nonce, func(active *round) {
			active.votes[voter] = cast.Vote
			if cast.Report != nil && !active.reached[reply.Node] {
				active.reports[reply.Node] = *cast.Report
			}
		})
	}
}

// collectEvidence returns the votes against the primary, and the reports.
func (c *Core) collectEvidence(active *round) *topology.Evidence {
	log := c.replica.Logs[active.log]
	evidence := &topology.Evidence{RecordedSaved: log.RecordedSaved, RecordedPosition: log.RecordedPosition, Configuration: active.nodeConfiguration}
	active.votes[c.group.id] = c.castVote(active.log)
	evidence.Votes, evidence.Reports = slices.Grow(evidence.Votes, len(active.votes)), slices.Grow(evidence.Reports, len(active.reports))
	for _, witness := range c.getCluster().Witnesses {
		if vote := active.votes[witness.ID]; vote.Reason != "" {
			evidence.Votes = append(evidence.Votes, vote)
		}
	}
	for _, member := range log.Configuration.ListMembersInOrder() {
		if report, found := active.reports[member.Name]; found {
			// A node speaks only for the member that its certificate names.
			report.Confirmed = report.Confirmed && report.Process.Member == member.ID
			report.Process.Member = member.ID
			evidence.Reports = append(evidence.Reports, report)
		}
	}
	return evidence
}

// isRoundComplete reports whether no further reply is to be expected.
func (c *Core) isRoundComplete(active *round) bool {
	return c.hasAllReports(active) && c.hasAllVotes(active) || c.hasElapsed(active.since, roundTimeout)
}

// hasAllReports reports whether every probed member replied or is known to be down.
func (c *Core) hasAllReports(active *round) bool {
	for _, member := range c.listProbedMembers(active) {
		if _, found := active.reports[member.Name]; !found && !active.refused[member.Name] {
			return false
		}
	}
	return true
}

// hasAllVotes is like hasAllReports, for the other voting witnesses.
func (c *Core) hasAllVotes(active *round) bool {
	for _, witness := range c.getCluster().Witnesses {
		if _, found := active.votes[witness.ID]; !found && !active.refused[witness.Name] && !witness.Learner && witness.ID != c.group.id {
			return false
		}
	}
	return true
}
