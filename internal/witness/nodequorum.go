package witness

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The witnesses of an earlier epoch may all have been removed, or have become a minority. With disks
// from that time they cannot tell their restart from a power cut, so they ask the data nodes:
//
//   - Without a leader, a witness joins only once a read quorum of the nodes has answered, and the
//     voters of the newest configuration on any of them have reported their disks.
//   - The voters change only once a write quorum of the nodes has stored the previous promotion. So
//     that configuration lacks at most one of the current voters.
//
// See journal/removed-witnesses.md.

const uninformedNodesReason = "the voting witnesses change only once most data nodes, one of the commit set among them, have stored the current ones"

// isReadQuorum is true for half of the members, or the whole commit set.
func isReadQuorum(configuration *topology.Configuration, includes func(*topology.Member) bool) bool {
	members := configuration.ListMembersInOrder()
	commitSet := members[:len(configuration.CommitSet)]
	return 2*countMembers(members, includes) >= len(members) || countMembers(commitSet, includes) == len(commitSet)
}

// isWriteQuorum is true for a set that intersects every read quorum.
func isWriteQuorum(configuration *topology.Configuration, includes func(*topology.Member) bool) bool {
	return !isReadQuorum(configuration, func(member *topology.Member) bool { return !includes(member) })
}

func countMembers(members []*topology.Member, includes func(*topology.Member) bool) (count int) {
	for _, member := range members {
		if includes(member) {
			count++
		}
	}
	return count
}

// listExcludedNames returns the names of the members that are not in a set.
func listExcludedNames(configuration *topology.Configuration, includes func(*topology.Member) bool) (names []string) {
	for _, member := range configuration.ListMembersInOrder() {
		if !includes(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

// nodeAnswers records which data nodes have answered the polls of one restart.
type nodeAnswers struct {
	answered map[string]bool
	// answeredAt is the time of the latest first answer.
	answeredAt time.Time
	// highest is the highest epoch in an answer. It halts the group if that turns out to lack it.
	highest halt
}

func (a *nodeAnswers) hasAnswered(member *topology.Member) bool { return a.answered[member.Name] }

func (c *Core) pollNodes() {
	newest := c.getNewestKnown()
	if newest == nil {
		return
	}
	for _, member := range newest.ListMembersInOrder() {
		if !c.restart.hasAnswered(member) {
			c.options.Send(getMemberEndpoint(member), newPoll(newest.Epoch, c.restart.nonce))
		}
	}
}

func (c *Core) handleNodeAnswer(name string, answer *wire.Announce) {
	if newest := c.getNewestKnown(); answer.Nonce != c.restart.nonce || newest == nil || !newest.HasProcess(name, false) {
		return
	}
	offered := answer.FindDefaultView()
	if offered != nil && offered.Epoch > c.restart.highest.Epoch {
		c.restart.highest = halt{Node: name, Epoch: offered.Epoch}
	}
	if c.recordReported(offered); !c.restart.answered[name] {
		c.restart.answered[name], c.restart.answeredAt = true, c.now
	}
	c.resolveWithoutLeader()
}

// listMissingNodes returns nil once a read quorum has answered.
func (c *Core) listMissingNodes() []string {
	if newest := c.getNewestKnown(); newest != nil && !isReadQuorum(&newest.Configuration, c.restart.hasAnswered) {
		return listExcludedNames(&newest.Configuration, c.restart.hasAnswered)
	}
	return nil
}

// awaitsLateNodes gives the nodes beyond the quorum time to answer, since those in it may have old disks too.
func (c *Core) awaitsLateNodes() bool {
	return !c.hasElapsed(c.restart.answeredAt, lateReplyTimeout) && len(listExcludedNames(&c.getNewestKnown().Configuration, c.restart.hasAnswered)) > 0
}

// findLastPromotion returns an epoch from which no configuration has further voters, or 0 for the first voters.
func (s *state) findLastPromotion() ids.Epoch {
	for _, entry := range slices.Backward(s.getDefaultLog().History) {
		if kind := entry.Change.Kind; kind == topology.KindPromoteWitness || kind == topology.KindAdopt {
			return entry.Epoch
		}
	}
	return s.getDefaultLog().History[0].Epoch - 1
}

// listUninformedNodes returns nil if the voters may change.
func (c *Core) listUninformedNodes() []string {
	promotion := c.replica.findLastPromotion()
	hasStored := func(member *topology.Member) bool { return c.storedEpochs[member.ID] >= promotion }
	if isWriteQuorum(&c.getConfiguration().Configuration, hasStored) {
		return nil
	}
	return listExcludedNames(&c.getConfiguration().Configuration, hasStored)
}

// probeNodes makes the named members report their stored epochs.
func (c *Core) probeNodes(names []string) {
	for _, name := range names {
		c.options.Send(getMemberEndpoint(c.getConfiguration().FindMemberByName(name)), newProbe(c.newNonce(), false))
	}
}
