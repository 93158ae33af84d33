package witness

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxVoteLogs bounds the logs of a voteRequest or a voteReply.
const maxVoteLogs = 256

// outbox merges what one event sends about many logs into a few bounded messages for each process.
// It sorts them, so that the order in which the event visited the logs does not matter.
type outbox struct {
	// roundNonce is shared by the rounds that begin before the next flush. No message has carried it yet.
	roundNonce   wire.Nonce
	probes       map[destination][]ids.LogID
	voteRequests map[destination][]requestedVote
	votes        map[destination][]logVote
	forwards     []topology.Change
}

type destination struct {
	endpoint wire.Endpoint
	nonce    wire.Nonce
}

func appendToGroup[K comparable, V any](groups *map[K][]V, key K, value V) {
	if *groups == nil {
		*groups = map[K][]V{}
	}
	(*groups)[key] = append((*groups)[key], value)
}

func (o *outbox) addProbe(to wire.Endpoint, nonce wire.Nonce, log ids.LogID) {
	appendToGroup(&o.probes, destination{to, nonce}, log)
}

func (c *Core) getRoundNonce() wire.Nonce {
	if c.outbox.roundNonce == (wire.Nonce{}) {
		c.outbox.roundNonce = c.newNonce()
	}
	return c.outbox.roundNonce
}

// iterateMessages yields each group in parts of up to maxCount values, ordered by log. It keeps only the last value of each log.
func iterateMessages[V any](groups map[destination][]V, maxCount int, getLog func(V) ids.LogID) iter.Seq2[destination, []V] {
	return func(yield func(destination, []V) bool) {
		for _, to := range slices.SortedFunc(maps.Keys(groups), compareDestinations) {
			values := groups[to]
			slices.Reverse(values)
			slices.SortStableFunc(values, func(left, right V) int { return cmp.Compare(getLog(left), getLog(right)) })
			values = slices.CompactFunc(values, func(left, right V) bool { return getLog(left) == getLog(right) })
			for part := range slices.Chunk(values, maxCount) {
				if !yield(to, part) {
					return
				}
			}
		}
	}
}

func compareDestinations(left, right destination) int {
	return cmp.Or(cmp.Compare(left.endpoint.Name, right.endpoint.Name), cmp.Compare(left.endpoint.Address, right.endpoint.Address),
		cmp.Compare(left.nonce.Boot, right.nonce.Boot), cmp.Compare(left.nonce.Count, right.nonce.Count))
}

// iterateParts divides values into parts whose sizes add up to about wire.MaxControlBytes.
func iterateParts[V any](values []V, getSize func(V) int) iter.Seq[[]V] {
	return func(yield func([]V) bool) {
		start, size := 0, 0
		for index, value := range values {
			size += getSize(value)
			if size < wire.MaxControlBytes && index < len(values)-1 {
				continue
			}
			if !yield(values[start : index+1]) {
				return
			}
			start, size = index+1, 0
		}
	}
}

// flushOutbox runs before the state that its messages were computed from changes.
func (c *Core) flushOutbox() {
	flushed := c.outbox
	c.outbox = outbox{}
	if c.group == nil {
		return
	}
	for to, logs := range iterateMessages(flushed.voteRequests, maxVoteLogs, func(vote requestedVote) ids.LogID { return vote.Log }) {
		c.sendMessage(to.endpoint, message{VoteRequest: &voteRequest{Nonce: to.nonce, ClusterEpoch: c.getCluster().ClusterEpoch, Logs: logs}})
	}
	for to, votes := range iterateMessages(flushed.votes, maxVoteLogs, func(vote logVote) ids.LogID { return vote.Log }) {
		c.sendMessage(to.endpoint, message{VoteReply: &voteReply{Nonce: to.nonce, Votes: votes}})
	}
	for to, logs := range iterateMessages(flushed.probes, wire.MaxProbeLogs, func(log ids.LogID) ids.LogID { return log }) {
		c.options.Send(to.endpoint, &wire.Control{Probe: &wire.Probe{Nonce: to.nonce, Logs: logs}})
	}
	c.forwardChanges(flushed.forwards, new(c.getBasis()))
}

// forwardChanges sends changes to the leader. decidedOn is nil for the proposals of primaries, which hold under any cluster epoch.
func (c *Core) forwardChanges(changes []topology.Change, decidedOn *basis) {
	for part := range iterateParts(changes, func(change topology.Change) int { return len(encodeJSON(change)) }) {
		c.sendToLeader(message{Forward: part, ForwardBasis: decidedOn})
	}
}
