package witness

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxInventoryAnswerBytes is the size of records after which the answer to a poll leaves the remaining buckets to the next one.
	maxInventoryAnswerBytes = 256 << 10
	// Above maxSmallBatchLogs records, encoding and decoding them takes longer than their delivery.
	maxSmallBatchLogs = 8
)

func (c *Core) handleNodeMessage(from wire.Peer, control *wire.Control) {
	switch {
	case control.Poll != nil:
		c.handlePoll(from.Endpoint, *control.Poll)
	case control.Propose != nil:
		c.handleProposals(from, control.Propose)
	case c.getCluster().FindNode(from.Name) == nil:
	case control.ProbeReply != nil && control.ProbeReply.Nonce.Boot == c.options.Boot:
		c.handleProbeReply(from.Endpoint, control.ProbeReply)
	case control.ProbeReply != nil:
		c.relayReports(from.Name, control.ProbeReply)
	case control.SurveyPage != nil:
		c.handleSurveyPage(from.Endpoint, control.SurveyPage)
	case control.Acknowledge != nil:
		c.sendToLeader(message{Acknowledgement: &acknowledgement{from.Name, control.Acknowledge}})
	case control.Announce != nil:
		c.recordNodeConfiguration(control.Announce.FindDefaultView())
	}
}

// handlePoll also answers nodes that are not members, so they learn that.
func (c *Core) handlePoll(from wire.Endpoint, poll wire.Poll) {
	isLinearizable := poll.Nonce != (wire.Nonce{})
	c.checkNodeEpochs(from.Name, poll.Epochs)
	if poll.Digests != nil && c.getCluster().FindNode(from.Name) != nil {
		c.compareInventory(from, &poll)
		c.repeatRemovals(from, poll.Epochs)
	}
	// A removed witness completes no read, but can name its successors.
	if !isLinearizable || c.findLeader() == nil || c.isKnownNonMember() {
		outsideBuckets := maps.Clone(poll.Epochs)
		maps.DeleteFunc(outsideBuckets, func(log ids.LogID, _ ids.Epoch) bool { return poll.Buckets&(1<<(log%wire.BucketCount)) != 0 })
		c.announceNewer(from, outsideBuckets)
	}
	c.announceOverrides(from, poll.Epochs)
	c.announceHalts(from, &poll)
	if !isLinearizable {
		return
	}
	c.startRead(func(err error) {
		if err == nil && c.replica.Halt == nil {
			c.answerPoll(from, &poll)
		}
	})
}

// answerPoll gives a verdict for each log of a linearizable poll, unless the node knows a later epoch.
func (c *Core) answerPoll(to wire.Endpoint, poll *wire.Poll) {
	answer := wire.Announce{Nonce: poll.Nonce, Removals: c.listRemovals(to.Name, poll.Epochs)}
	var logs []ids.LogID
	for _, id := range slices.Sorted(maps.Keys(poll.Epochs)) {
		current := c.replica.findConfiguration(id)
		_, isRemoved := c.findRemoval(to.Name, id, poll.Epochs[id])
		switch {
		case c.isHalted(id):
		case current != nil && current.Epoch >= poll.Epochs[id]:
			logs = append(logs, id)
		case current == nil && !isRemoved:
			answer.UnknownLogs = append(answer.UnknownLogs, id)
		}
	}
	c.sendRecords(to, logs, answer)
}

// compareInventory sends the records that a host lacks in the poll's buckets, and names the later buckets that differ too.
func (c *Core) compareInventory(to wire.Endpoint, poll *wire.Poll) {
	expected := c.replica.inventories[to.Name]
	differences := expected.FindDifferences(poll.Digests)
	var logs []ids.LogID
	size, answered := 0, wire.BucketSet(0)
	for bucket := range poll.Buckets.All() {
		if size >= maxInventoryAnswerBytes {
			break
		}
		answered |= 1 << bucket
		epochs := expected.GetBucket(bucket)
		for _, id := range slices.Sorted(maps.Keys(epochs)) {
			if epochs[id] > poll.Epochs[id] && c.replica.findHalt(id) == nil {
				logs, size = append(logs, id), size+c.replica.Logs[id].getRecordBytes()
			}
		}
	}
	earlierCount := bits.Len64(uint64(answered))
	c.sendRecords(to, logs, wire.Announce{Buckets: differences >> earlierCount << earlierCount})
}

// handleProposals checks the certificate and the kind. topology.Apply checks the process and the epoch.
func (c *Core) handleProposals(from wire.Peer, changes []topology.Change) {
	var accepted []topology.Change
	knownEpochs := wire.Epochs{}
	for _, change := range changes {
		knownEpochs[change.Log] = change.IfEpoch
		current := c.replica.findConfiguration(change.Log)
		if current == nil || change.IfEpoch != current.Epoch {
			continue
		}
		if change.Kind.GetOrigin() != topology.OriginPrimary || from.Name != getPrimaryMember(current).Name {
			c.logger.Warn("ignoring a proposal that its sender may not make", "from", from.Name, "log", current.GetName(), "kind", change.Kind)
			continue
		}
		change.Actor, change.Certificate, change.Time = from.Name, from.Certificate, c.now.UTC()
		change.Request, change.Evidence = "", nil
		accepted = append(accepted, change)
	}
	c.checkNodeEpochs(from.Name, knownEpochs)
	c.announceNewer(from.Endpoint, knownEpochs)
	c.forwardChanges(accepted, nil)
}

func (c *Core) handleProbeReply(from wire.Endpoint, reply *wire.ProbeReply) {
	knownEpochs, overridden := wire.Epochs{}, wire.Epochs{}
	for _, reported := range reply.Reports {
		c.updateRounds(reported.Log, reply.Nonce, func(active *round) {
			active.reports[from.Name], active.reached[from.Name] = reported.Report, true
		})
		current := c.replica.findConfiguration(reported.Log)
		if current == nil || reported.Report.Process.Boot == "" {
			continue
		}
		knownEpochs[reported.Log] = reported.Report.Epoch
		if reported.Report.ForcedTerm != current.ForcedTerm {
			overridden[reported.Log] = reported.Report.Epoch
		}
		c.checkNodeEpoch(newHalt(from.Name, reported.Log, reported.Report))
		if reported.Log == ids.DefaultLog {
			c.storedEpochs[current.FindMemberByName(from.Name).ID] = reported.StoredEpoch
		}
	}
	c.announceNewer(from, knownEpochs)
	c.announceOverrides(from, overridden)
	c.handleHostReply(from.Name, reply)
}

// selectLogs returns, in order, the logs in knownEpochs that exist and whose records satisfy isSelected.
func (c *Core) selectLogs(knownEpochs wire.Epochs, isSelected func(own *topology.Configuration, known ids.Epoch) bool) (logs []ids.LogID) {
	for id, known := range knownEpochs {
		if own := c.replica.findConfiguration(id); own != nil && isSelected(own, known) {
			logs = append(logs, id)
		}
	}
	slices.Sort(logs)
	return logs
}

func (c *Core) announceNewer(to wire.Endpoint, knownEpochs wire.Epochs) {
	isNewer := func(own *topology.Configuration, known ids.Epoch) bool { return own.Epoch > known }
	c.sendRecords(to, c.selectLogs(knownEpochs, isNewer), wire.Announce{})
}

// announceOverrides lets a node with a higher epoch stop its writes, if that lacks this witness's override.
func (c *Core) announceOverrides(to wire.Endpoint, knownEpochs wire.Epochs) {
	mayConflict := func(own *topology.Configuration, known ids.Epoch) bool {
		return own.ForcedTerm != 0 && own.Epoch < known
	}
	c.sendRecords(to, c.selectLogs(knownEpochs, mayConflict), wire.Announce{})
}

// sendRecords sends the records of logs in bounded messages with the Nonce and IsHalted of last. The other fields of last follow them.
func (c *Core) sendRecords(to wire.Endpoint, logs []ids.LogID, last wire.Announce) {
	for part := range iterateParts(logs, func(id ids.LogID) int { return c.replica.Logs[id].getRecordBytes() }) {
		announce := &wire.Announce{Nonce: last.Nonce, IsHalted: last.IsHalted}
		for _, id := range part {
			announce.Logs = append(announce.Logs, c.replica.findConfiguration(id))
			if id == ids.DefaultLog {
				announce.Cluster = c.getCluster()
			}
		}
		c.sendEndorsed(to, announce)
	}
	for part := range slices.Chunk(last.Removals, wire.MaxRemovals) {
		c.sendEndorsed(to, &wire.Announce{Nonce: last.Nonce, Removals: part})
	}
	if len(last.UnknownLogs) > 0 || last.Buckets != 0 {
		last.Removals = nil
		c.sendEndorsed(to, &last)
	}
}

// announceChanges pushes each changed log's record to its commit set, whose writes may be waiting for it. The leader tells
// all members, removed ones included, and sends the tombstones. Of a large batch a follower tells only each primary,
// which passes the record on. changes has the previous record of each log, or nil.
func (c *Core) announceChanges(changes map[ids.LogID]*topology.Configuration) {
	var logs map[wire.Endpoint][]ids.LogID
	var removals map[wire.Endpoint][]wire.Removal
	var recipients []wire.Endpoint
	isLeader := c.isLeader()
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		current := c.replica.findConfiguration(id)
		members := listRecipients(changes[id], current, isLeader)
		if !isLeader && len(changes) > maxSmallBatchLogs {
			members = members[:min(len(members), 1)]
		}
		for _, member := range members {
			to := getMemberEndpoint(member)
			if len(logs[to])+len(removals[to]) == 0 {
				recipients = append(recipients, to)
			}
			if current != nil {
				appendToGroup(&logs, to, id)
			}
			if removal, isRemoved := c.replica.Removals[to.Name][id]; isRemoved {
				appendToGroup(&removals, to, removal)
			}
		}
	}
	for _, to := range recipients {
		c.sendRecords(to, logs[to], wire.Announce{Removals: removals[to]})
	}
}

// listRecipients accepts nil for either record.
func listRecipients(previous, current *topology.Configuration, isLeader bool) (members []*topology.Member) {
	if current != nil {
		if members = current.ListMembersInOrder(); !isLeader {
			members = members[:len(current.CommitSet)]
		}
	}
	if isLeader && previous != nil {
		for _, member := range previous.ListMembersInOrder() {
			if current == nil || current.FindMemberByName(member.Name) == nil {
				members = append(members, member)
			}
		}
	}
	return members
}
