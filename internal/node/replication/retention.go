package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// diskPressureLead is how long before a disk would fill that a hold is dropped.
const diskPressureLead = 2 * time.Second

// releaseLog releases the log that no member needs and that is outside the
// history window. Every node keeps the log from the primary's floor, so any new
// primary can supply every member.
func (n *Node) releaseLog(now time.Time) {
	if n.primary != nil {
		n.floor = n.primary.findFloor()
	}
	n.log.Release(min(n.floor, n.saved.Position, n.findWindowStart(now)))
}

func (p *primary) findFloor() ids.Position {
	floor := p.node.saved.Position
	for _, s := range p.standbys {
		if s.member.State != topology.StateNeedsResync {
			floor = min(floor, s.getHold())
		}
	}
	return floor
}

// getHold returns the position from which the log is kept for the standby.
func (s *standby) getHold() ids.Position { return max(s.hold, s.node.log.GetState().First.Position) }

// getHeldBytes returns the saved log that the standby lacks and is kept for it.
func (s *standby) getHeldBytes() int64 {
	if s.member.State == topology.StateNeedsResync {
		return 0
	}
	return measureDistance(s.getHold(), s.node.saved.Position)
}

// findWindowStart returns the position at which this node's history begins.
func (n *Node) findWindowStart(now time.Time) ids.Position {
	if n.GetConfiguration().LogKind == topology.LogKindUnknown {
		return n.log.GetState().First.Position // It may be WAL, to which no window applies.
	}
	trimLimit := n.log.FindReleaseLimit(n.GetConfiguration().TrimOffset)
	findLimit := func(window topology.HistoryWindow) ids.Position {
		switch {
		case window.Bytes > 0:
			return n.saved.Position - min(n.saved.Position, ids.Position(window.Bytes))
		case window.Age > 0:
			return n.log.FindAgeLimit(now.Add(-window.Age))
		default:
			return trimLimit
		}
	}
	start := max(trimLimit, findLimit(n.getPolicy().History))
	if n.member.History != nil {
		start = min(start, findLimit(*n.member.History))
	}
	return start
}

// findExcessiveHold returns the standby whose hold should be dropped, and why.
// Time alone never drops a hold.
func (p *primary) findExcessiveHold(now time.Time) (*standby, string) {
	policy := p.node.getPolicy()
	var slowest *standby
	for _, s := range p.standbys {
		isDroppable := s.member.State != topology.StateNeedsResync && !p.node.GetConfiguration().IsInCommitSet(s.member.ID)
		if isDroppable && !p.isCaughtUp(s) && (slowest == nil || s.getHold() < slowest.getHold()) {
			slowest = s
		}
	}
	if slowest == nil {
		return nil, ""
	}
	// Dropping a hold frees no log that the window or the commit set still needs.
	releaseLimit := p.node.findWindowStart(now)
	for _, process := range p.node.GetConfiguration().CommitSet[1:] {
		releaseLimit = min(releaseLimit, p.findStandby(process.Member).getHold())
	}
	heldBytes := slowest.getHeldBytes()
	releasableBytes := measureDistance(slowest.getHold(), p.node.log.FindSegmentStart(releaseLimit))
	if slowest.member.State == topology.StateJoining {
		heldBytes = releasableBytes // It starts out lacking the whole window.
	}
	if policy.MaxHoldBytes > 0 && heldBytes > policy.MaxHoldBytes {
		return slowest, "its hold passed max_hold_bytes"
	}
	if name, found := p.findFillingDisk(slowest); found && releasableBytes > 0 {
		return slowest, "its hold would fill the disk of " + name
	}
	return nil, ""
}

// findFillingDisk returns a member, other than excluded, that is about to run
// out of space.
func (p *primary) findFillingDisk(excluded *standby) (name string, found bool) {
	minFreeBytes := p.node.getPolicy().SegmentBytes + p.writeRate.bytesPerSecond*int64(diskPressureLead/time.Second)
	if p.node.log.GetFreeBytes() < minFreeBytes {
		return p.node.self.Name, true
	}
	for _, s := range p.standbys {
		if s != excluded && s.attached && s.ack.FreeBytes < minFreeBytes && s.ack.First.Position <= excluded.getHold() {
			return s.member.Name, true
		}
	}
	return "", false
}
