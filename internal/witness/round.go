package witness

import (
	"maps"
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

// round collects votes from the witnesses and reports from the data nodes. Its
// nonce is fresh and it ends with its epoch, so nothing older can count. It asks
// repeatedly, and keeps the latest answers.
type round struct {
	nonce   wire.Nonce
	epoch   ids.Epoch
	since   time.Time
	votes   map[ids.WitnessID]topology.Vote
	reports map[string]topology.Report
	refused map[string]bool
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
// epoch or changes its verdict, so the round need not wait for its next tick.
type heldVoteRequest struct {
	voteRequest
	from       wire.Endpoint
	receivedAt time.Time
}

// renewRound returns previous if it is current, and otherwise starts a round. previous may be nil.
func (c *Core) renewRound(previous *round) *round {
	isSameEpoch := previous != nil && previous.epoch == c.getConfiguration().Epoch
	if isSameEpoch && !c.hasElapsed(previous.since, roundLifetime) {
		return previous
	}
	started := &round{
		nonce: c.newNonce(), epoch: c.getConfiguration().Epoch, since: c.now, firstSince: c.now,
		votes: map[ids.WitnessID]topology.Vote{}, reports: map[string]topology.Report{}, refused: map[string]bool{}, reached: map[string]bool{},
	}
	if isSameEpoch {
		started.firstSince = previous.firstSince
	}
	c.sendRoundRequests(started)
	return started
}

// tickRound repeats the requests with a backoff. At a constant rate, they would keep slow processes too busy to answer in time.
func (c *Core) tickRound(active *round) {
	if active.idleTicks++; time.Duration(active.idleTicks)*TickInterval >= min(c.now.Sub(active.firstSince)/8, lateReplyTimeout) {
		active.idleTicks = 0
		c.sendRoundRequests(active)
	}
}

func (c *Core) widenRound(active *round) {
	if active.widenedAt.IsZero() {
		active.widenedAt = c.now
		c.sendRoundRequests(active)
	}
}

func (c *Core) sendRoundRequests(active *round) {
	request := &voteRequest{Nonce: active.nonce, Epoch: active.epoch}
	for _, member := range c.listProbedMembers(active) {
		if !active.reached[member.Name] && c.now.After(active.since) {
			request.Unreached = append(request.Unreached, member.Name)
		}
	}
	for _, witness := range c.getCluster().Witnesses {
		if witness.ID != c.group.id && !witness.Learner {
			c.sendMessage(getWitnessEndpoint(witness), message{VoteRequest: request})
		}
	}
	for _, member := range c.listProbedMembers(active) {
		if c.replica.Halt != nil && active.reports[member.Name].Process.Boot == "" {
			c.options.Send(getMemberEndpoint(member), newPoll(min(active.epoch, c.replica.Halt.Epoch-1), wire.Nonce{}))
		}
		c.options.Send(getMemberEndpoint(member), newProbe(active.nonce, false))
	}
}

func (c *Core) listProbedMembers(active *round) []*topology.Member {
	members := c.getConfiguration().ListMembersInOrder()
	if active.widenedAt.IsZero() {
		return members[:len(c.getConfiguration().CommitSet)]
	}
	return members
}

func (c *Core) listRounds() []*round {
	var rounds []*round
	if c.leadership != nil && c.leadership.round != nil {
		rounds = append(rounds, c.leadership.round)
	}
	for _, pending := range c.submissions {
		if pending.round != nil {
			rounds = append(rounds, pending.round)
		}
	}
	return rounds
}

func (c *Core) handleVoteRequest(from wire.Endpoint, request voteRequest) {
	c.heldVote = &heldVoteRequest{voteRequest: request, from: from, receivedAt: c.now}
	c.answerVoteRequest()
	maps.DeleteFunc(c.relays, func(_ wire.Nonce, held *heldVoteRequest) bool { return c.hasElapsed(held.receivedAt, roundLifetime) })
	for _, name := range request.Unreached {
		if member := c.getConfiguration().FindMemberByName(name); member != nil {
			c.relays[request.Nonce] = c.heldVote
			c.options.Send(getMemberEndpoint(member), newProbe(request.Nonce, false))
		}
	}
}

// relayReport passes on a member's answer to another witness's round. The votes alone judge a running primary.
func (c *Core) relayReport(name string, nonce wire.Nonce, report topology.Report) {
	current := c.getConfiguration()
	if held := c.relays[nonce]; held != nil && held.Epoch == current.Epoch && report.Process != current.Primary() {
		c.sendMessage(held.from, message{VoteReply: &voteReply{Nonce: held.Nonce, Vote: c.castVote(), Reports: map[string]topology.Report{name: report}}})
	}
}

func (c *Core) answerVoteRequest() {
	if held := c.heldVote; held != nil && held.Epoch == c.getConfiguration().Epoch && !c.hasElapsed(held.receivedAt, roundLifetime) {
		c.sendMessage(held.from, message{VoteReply: &voteReply{Nonce: held.Nonce, Vote: c.castVote()}})
	}
}

func (c *Core) castVote() topology.Vote {
	return topology.Vote{Witness: c.group.id, Epoch: c.getConfiguration().Epoch, Reason: c.detector.getUnreachableReason()}
}

func (c *Core) handleVoteReply(from wire.Endpoint, reply *voteReply) {
	if c.getCluster().FindWitnessByName(from.Name).ID != reply.Vote.Witness {
		return
	}
	for _, active := range c.listRounds() {
		if active.nonce == reply.Nonce {
			active.votes[reply.Vote.Witness] = reply.Vote
			for name, report := range reply.Reports {
				if !active.reached[name] {
					active.reports[name] = report
				}
			}
		}
	}
}

// collectEvidence returns the votes against the primary, and the reports.
func (c *Core) collectEvidence(active *round) *topology.Evidence {
	current := c.getConfiguration()
	evidence := &topology.Evidence{RecordedSaved: c.replica.getDefaultLog().RecordedSaved, Configuration: active.nodeConfiguration}
	active.votes[c.group.id] = c.castVote()
	for _, witness := range current.Witnesses {
		if vote := active.votes[witness.ID]; vote.Reason != "" {
			evidence.Votes = append(evidence.Votes, vote)
		}
	}
	for _, member := range current.ListMembersInOrder() {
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
