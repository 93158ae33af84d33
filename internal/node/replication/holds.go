package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// diskPressureLead is how long before a disk would fill that a hold is dropped.
const diskPressureLead = 2 * time.Second

// holdState is the log that the primary keeps for one standby. Until the standby
// answers in this term, its end is known only to lie between the two positions.
type holdState struct {
	// hold is the position from which the log is kept for it.
	hold ids.Position
	// missingFrom is the position from which it counts as lacking the log.
	missingFrom ids.Position
	// archiveID is the archive that it has read, in this term or an earlier one.
	archiveID topology.ArchiveID
	// isFinishProposed is true if it may have become active in the next epoch.
	isFinishProposed bool
	// publishedHolds is what its current link was last sent.
	publishedHolds []wire.Hold
}

// inheritHold continues the hold that the previous primary published. Log that
// was saved between that publication and this term does not count as missing.
func (p *primary) inheritHold(member *topology.Member) holdState {
	node := p.node
	state := holdState{hold: node.minRetainedPosition, missingFrom: p.markerEnd}
	if published := findHold(node.holds, member.ID); published != nil {
		state.hold, state.archiveID = max(state.hold, published.Position), published.Archive
		state.missingFrom -= min(state.missingFrom, ids.Position(published.MissingBytes))
	}
	if member.ArchiveHold != nil {
		state.hold = *member.ArchiveHold
	}
	isHolder := func(process topology.Process) bool { return process.Member == member.ID && process.Boot != "" }
	if slices.ContainsFunc(node.GetConfiguration().CommitSet, isHolder) {
		state.hold = node.saved.Position // By the invariant.
	}
	return state
}

func findHold(holds []wire.Hold, member ids.MemberID) *wire.Hold {
	if index := slices.IndexFunc(holds, func(hold wire.Hold) bool { return hold.Member == member }); index >= 0 {
		return &holds[index]
	}
	return nil
}

// publishHolds derives the holds from the current members. Only the wait set
// receives them, because the next primary comes from it.
func (p *primary) publishHolds() {
	node, saved := p.node, p.node.saved.Position
	holds := []wire.Hold{{Member: node.member.ID, Position: min(saved, node.log.GetState().Durable.Position), Archive: node.archive.report.ID}}
	node.minRetainedPosition = min(saved, p.findArchiveHold())
	for _, s := range p.standbys {
		s.hold = s.getHold() // A backfill must not move it back.
		if s.member.State == topology.StateJoining && !s.attached && !s.isFinishProposed {
			s.hold, s.missingFrom = p.findStart().Position, saved // It can start at any checkpoint.
		}
		if s.isHeld() {
			holds = append(holds, wire.Hold{Member: s.member.ID, Position: min(s.getHold(), saved), MissingBytes: s.getMissingBytes(), Archive: s.archiveID})
		}
		if s.isHeld() && !s.isHeldInArchive() {
			node.minRetainedPosition = min(node.minRetainedPosition, s.getHold())
		}
	}
	node.holds = holds
	for _, s := range p.standbys {
		s.sendHolds()
	}
}

func (s *standby) sendHolds() {
	if holds := s.node.holds; s.attached && s.isAwaited && !slices.Equal(holds, s.publishedHolds) {
		s.publishedHolds = holds
		s.link.send(&wire.Holds{Holds: holds})
	}
}

func (s *standby) isHeld() bool { return s.member.State != topology.StateNeedsResync }

// getHold returns the position from which the log is kept for the standby.
func (s *standby) getHold() ids.Position { return max(s.hold, s.node.getSharedFirst().Position) }

// getHeldBytes returns the saved log that is kept for the standby.
func (s *standby) getHeldBytes() int64 {
	if !s.isHeld() || s.isHeldInArchive() {
		return 0
	}
	return measureDistance(s.getHold(), s.node.saved.Position)
}

// getMissingBytes returns the part of the hold that the standby is known to lack.
func (s *standby) getMissingBytes() int64 {
	return measureDistance(max(s.getHold(), s.missingFrom), s.node.saved.Position)
}

// findExcessiveHold returns the standby whose hold should be dropped, and why.
// Time alone never drops a hold.
func (p *primary) findExcessiveHold(now time.Time) (*standby, string) {
	node, maxHoldBytes := p.node, p.node.getPolicy().MaxHoldBytes
	// Dropping a hold frees no log that the window or the commit set still needs.
	releaseLimit := min(node.findWindowStart(now, node.saved.Position).Position, p.findArchiveHold())
	for _, process := range node.GetConfiguration().CommitSet[1:] {
		releaseLimit = min(releaseLimit, p.findStandby(process.Member).getHold())
	}
	releaseLimit = node.log.FindSegmentStart(releaseLimit).Position
	var slowest *standby
	for _, s := range p.standbys {
		if s.member.State == topology.StateNeedsResync || node.GetConfiguration().IsInCommitSet(s.member.ID) || p.isCaughtUp(s) || s.member.ArchiveHold != nil {
			continue
		}
		if maxHoldBytes > 0 && s.getMissingBytes() > maxHoldBytes {
			return s, "its hold passed max_hold_bytes"
		}
		if slowest == nil || s.getHold() < slowest.getHold() {
			slowest = s
		}
	}
	if slowest != nil && slowest.getHold() < releaseLimit {
		if name, found := p.findFillingDisk(slowest, slowest.getHold()); found {
			return slowest, "its hold would fill the disk of " + name
		}
	}
	return nil, ""
}

// findFillingDisk returns a member, other than excluded, that is about to run
// out of space while it keeps the log from hold.
func (p *primary) findFillingDisk(excluded *standby, hold ids.Position) (name string, found bool) {
	minFreeBytes := p.node.getPolicy().SegmentBytes + p.writeRate.bytesPerSecond*int64(diskPressureLead/time.Second)
	if p.node.log.GetFreeBytes() < minFreeBytes {
		return p.node.self.Name, true
	}
	for _, s := range p.standbys {
		if s != excluded && s.attached && s.ack.FreeBytes < minFreeBytes && s.ack.First.Position <= hold {
			return s.member.Name, true
		}
	}
	return "", false
}
