package hostcore

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type pendingRemoval struct {
	wire.Removal
	sender wire.Endpoint
}

// handleRemovals takes those of one message. isAnswer is true if that follows a linearizable read by this process.
func (c *Core) handleRemovals(now time.Time, from wire.Endpoint, removals []wire.Removal, isAnswer bool) {
	var finished []wire.Removal
	for _, removal := range removals {
		s := c.slots[removal.Log]
		isConfirmed := s != nil && s.phase == phaseRunning && s.replica.Node.IsConfirmed()
		switch {
		case removal.Log == ids.DefaultLog || c.exclusion != "":
		case s == nil || c.isObsolete(s, removal):
			finished = append(finished, removal)
		case !c.isMember && isConfirmed: // It must not serve, and its next read repeats the removal.
			c.startEvent(s.replica).RequireConfirmation(now)
		case !c.isMember:
		case isConfirmed || isAnswer || removal.IsDeleted || s.removal != nil:
			c.removeReplica(now, s, &pendingRemoval{removal, from})
		default: // The message may be old, and the disk may have lost the record that added this node again.
			s.isUnknown = false
			c.setReadReason(now, s, max(s.readReason, authority.ReadMembership))
		}
	}
	if c.isMember { // Another process may have this name.
		c.sendAcknowledgement(from, finished)
	}
}

// isObsolete reports whether the node was added to the log again after removal.
func (c *Core) isObsolete(s *slot, removal wire.Removal) bool {
	record := s.getRecord()
	return !removal.IsDeleted && record != nil && record.Epoch >= removal.Epoch && record.FindMemberByName(c.getName()) != nil
}

// cancelObsoleteRemoval keeps the files, unless their deletion has begun. The primary decides whether they continue its log.
func (c *Core) cancelObsoleteRemoval(s *slot) {
	if s.removal != nil && c.isObsolete(s, s.removal.Removal) {
		s.removal = nil
	}
}

func (c *Core) removeReplica(now time.Time, s *slot, removal *pendingRemoval) {
	isNew := s.removal == nil
	if isNew || removal.IsDeleted || !s.removal.IsDeleted && removal.Epoch >= s.removal.Epoch {
		s.removal = removal
	}
	c.setReadReason(now, s, authority.ReadNone)
	if s.phase != phaseRunning {
		if isNew {
			c.enqueueSlot(s)
		}
		return
	}
	refusal := wire.NewError(wire.CodeNoReplica, "%s no longer has a replica of the log %q", c.getName(), s.getName())
	if removal.IsDeleted {
		refusal = wire.NewError(wire.CodeLogDeleted, "the log %q was deleted", s.getName())
	}
	refusal.Log = s.log
	c.startEvent(s.replica).Stop(now, refusal)
	c.stopReplica(now, s.replica)
}

func (c *Core) finishDeletions(now time.Time, deletions []deletion) {
	var senders []wire.Endpoint
	finished := map[wire.Endpoint][]wire.Removal{}
	for _, deleted := range deletions {
		s := c.slots[deleted.log]
		s.phase = phaseClosed
		if deleted.err != nil {
			c.recordFailure(now, s, deleted.err)
			continue
		}
		c.logger.Info("deleted a replica", "log", s.getName(), "log_id", s.log)
		if c.clearFailure(s); s.removal == nil { // The node was added again meanwhile.
			c.enqueueSlot(s)
			continue
		}
		delete(c.slots, s.log)
		c.inventory.Delete(s.log)
		c.setReadReason(now, s, authority.ReadNone)
		sender := s.removal.sender
		if finished[sender] = append(finished[sender], s.removal.Removal); len(finished[sender]) == 1 {
			senders = append(senders, sender)
		}
	}
	for _, sender := range senders {
		c.sendAcknowledgement(sender, finished[sender])
	}
}

func (c *Core) sendAcknowledgement(to wire.Endpoint, removals []wire.Removal) {
	for page := range slices.Chunk(removals, wire.MaxRemovals) {
		c.send(to, &wire.Control{Acknowledge: page})
	}
}
