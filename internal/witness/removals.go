package witness

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// acknowledgement says that Node durably has no replica that Removals apply to.
type acknowledgement struct {
	Node     string         `json:"node"`
	Removals []wire.Removal `json:"removals"`
}

// findRemoval returns the tombstone of the replica of log on the node name, which knows knownEpoch. After its
// acknowledgement, the log's record or its deletion still proves one, for a host that has returned on an old disk.
func (c *Core) findRemoval(name string, log ids.LogID, knownEpoch ids.Epoch) (removal wire.Removal, isFound bool) {
	if log == ids.DefaultLog || c.getCluster().FindNode(name) == nil || c.isHalted(log) {
		return removal, false
	}
	if removal, isFound = c.replica.Removals[name][log]; isFound && (removal.IsDeleted || removal.Epoch >= knownEpoch) {
		return removal, true
	}
	if deleted := c.replica.deleted[log]; deleted != nil {
		return wire.Removal{Log: log, Epoch: deleted.Entry.Epoch, IsDeleted: true}, true
	}
	current := c.replica.findConfiguration(log)
	if current == nil || current.Epoch < knownEpoch {
		return wire.Removal{}, false
	}
	// Absence from the members proves nothing, since a lost epoch may have added the node.
	tombstone := current.FindTombstone(name)
	if tombstone == nil || current.FindMemberByName(name) != nil {
		return wire.Removal{}, false
	}
	if tombstone.Removed < knownEpoch && knownEpoch < ids.Epoch(current.ForcedTerm) { // A skipped epoch may have added it again.
		return wire.Removal{}, false
	}
	return wire.Removal{Log: log, Member: tombstone.Member.ID, Epoch: current.Epoch}, true
}

// listRemovals returns, in order, the tombstones of the logs in knownEpochs.
func (c *Core) listRemovals(name string, knownEpochs wire.Epochs) (removals []wire.Removal) {
	for log, knownEpoch := range knownEpochs {
		if removal, isFound := c.findRemoval(name, log, knownEpoch); isFound {
			removals = append(removals, removal)
		}
	}
	slices.SortFunc(removals, func(left, right wire.Removal) int { return cmp.Compare(left.Log, right.Log) })
	return removals
}

// repeatRemovals sends a host the tombstones that it has not acknowledged, and those of the replicas in knownEpochs.
// It reads first, because a witness that is cut off may have tombstones that the others have given up.
func (c *Core) repeatRemovals(to wire.Endpoint, knownEpochs wire.Epochs) {
	if len(c.replica.Removals[to.Name]) == 0 && len(c.listRemovals(to.Name, knownEpochs)) == 0 {
		return
	}
	c.startRead(func(err error) {
		if err != nil {
			return
		}
		pending, epochs := slices.Sorted(maps.Keys(c.replica.Removals[to.Name])), wire.Epochs{}
		for _, log := range pending[:min(len(pending), wire.MaxRemovals)] {
			epochs[log] = 0
		}
		maps.Copy(epochs, knownEpochs)
		c.sendRecords(to, nil, wire.Announce{Removals: c.listRemovals(to.Name, epochs)})
	})
}

// queueAcknowledgement keeps only what is still pending. The rest needs no entry.
func (c *Core) queueAcknowledgement(received *acknowledgement) {
	if !c.isLeader() {
		return
	}
	pending := c.replica.Removals[received.Node]
	removals := slices.DeleteFunc(slices.Clone(received.Removals), func(removal wire.Removal) bool {
		expected, isPending := pending[removal.Log]
		return !isPending || expected != removal
	})
	if len(removals) > 0 {
		c.leadership.acknowledgements = append(c.leadership.acknowledgements, acknowledgement{received.Node, removals})
	}
}

// proposeAcknowledgements runs once in each tick, so that hosts share an entry. A host repeats one that is lost.
func (c *Core) proposeAcknowledgements() {
	for part := range iterateParts(c.leadership.acknowledgements, func(queued acknowledgement) int { return len(encodeJSON(queued)) }) {
		c.proposeCommand(command{Acknowledgements: part})
	}
	c.leadership.acknowledgements = nil
}
