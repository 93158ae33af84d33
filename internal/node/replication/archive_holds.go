package replication

import (
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// movedSegmentCount is how many segments a hold must pin before moving it is worth two epochs.
const movedSegmentCount = 2

// findArchiveHold returns the position from which every node keeps log for the archive.
func (p *primary) findArchiveHold() ids.Position {
	configuration := p.node.GetConfiguration()
	if configuration.Policy.Archive.URL == "" {
		return math.MaxUint64
	}
	hold := p.node.log.FindReleaseLimit(configuration.Archive.StartOffset)
	if extent := p.archive.extent; extent != nil && p.archive.generation == configuration.Archive.Generation {
		hold = max(hold, extent.End.Position)
	}
	return hold
}

// isHeldInArchive reports whether the nodes may release archived log that the standby lacks.
func (s *standby) isHeldInArchive() bool {
	return s.member.ArchiveHold != nil && !s.isAwaited && s.returnEpoch != s.node.getEpoch()
}

// findArchiveKeepPosition protects every hold, since any may move to the archive
// while an uploader acts on this result, and the primary's own window.
func (p *primary) findArchiveKeepPosition() ids.Position {
	position := p.node.log.GetState().First.Position
	for _, s := range p.standbys {
		if hold := s.member.ArchiveHold; hold != nil {
			position = min(position, *hold)
		} else if s.member.State == topology.StateActive && s.attached && s.ack.Durable.Position > 0 {
			position = min(position, s.ack.Durable.Position)
		}
	}
	return position
}

// findArchivedEnd returns the end of the archive if the standby can catch up to there from it, and otherwise 0.
func (p *primary) findArchivedEnd(s *standby) ids.Position {
	configuration, extent := p.node.GetConfiguration(), p.archive.extent
	from := s.getHold()
	if s.attached {
		from = s.ack.Durable.Position
	}
	if !p.archive.isExtentCurrent || p.archive.generation != configuration.Archive.Generation || s.archiveID != configuration.Archive.ID ||
		extent.End.Offset < configuration.Archive.StartOffset || // A gap may yet open before that.
		s.attached && from == 0 || from < extent.GetContiguousStart().Position || from >= extent.End.Position {
		return 0
	}
	return extent.End.Position
}

func (p *primary) newHoldMove(s *standby, reason string) (topology.Change, bool) {
	isMovable := s.member.State == topology.StateActive && s.member.ArchiveHold == nil && !s.isAwaited && !p.node.GetConfiguration().IsInCommitSet(s.member.ID)
	position := s.getHold()
	if s.attached {
		position = s.ack.Durable.Position
	}
	return topology.Change{Kind: topology.KindMoveHold, Name: s.member.Name, Position: position, Reason: reason}, isMovable && p.findArchivedEnd(s) > 0
}

// findArchiveChange returns the most urgent change that concerns the archive. It comes
// before any dropped hold, which it often makes unnecessary.
func (p *primary) findArchiveChange(now time.Time) (topology.Change, bool) {
	node, configuration := p.node, p.node.GetConfiguration()
	if configuration.Policy.Archive.URL == "" {
		return topology.Change{}, false
	}
	if change, found := p.findArchiveConfirmation(now); found {
		return change, true
	}
	windowStart := node.log.FindSegmentStart(node.findWindowStart(now, node.saved.Position).Position)
	if name, isFilling := p.findFillingDisk(nil, p.findArchiveHold()); isFilling && configuration.Policy.Archive.AllowsGap &&
		p.findArchiveHold() < windowStart.Position && windowStart.Offset > configuration.Archive.StartOffset {
		return topology.Change{Kind: topology.KindDropArchiveHold, Offset: windowStart.Offset, Reason: "the archive's hold would fill the disk of " + name}, true
	}
	if s, reason := p.findExcessiveHold(now); s != nil {
		if change, isMovable := p.newHoldMove(s, reason); isMovable {
			return change, true
		}
	}
	for _, s := range p.standbys {
		if change, found := p.findHoldChange(s, windowStart.Position); found {
			return change, true
		}
	}
	return topology.Change{}, false
}

func (p *primary) findHoldChange(s *standby, windowStart ids.Position) (topology.Change, bool) {
	if s.member.ArchiveHold == nil {
		pinnedBytes := measureDistance(s.getHold(), min(windowStart, p.findArchivedEnd(s)))
		if s.attached && s.hasLogGap || pinnedBytes >= movedSegmentCount*p.node.getPolicy().SegmentBytes && !p.isCaughtUp(s) {
			return p.newHoldMove(s, "the archive has the log that it lacks")
		}
		return topology.Change{}, false
	}
	if !s.attached || !p.archive.isExtentCurrent || s.archiveReport.Generation != p.archive.generation {
		return topology.Change{}, false
	}
	// No node has released log beyond the archive's hold, so every node has what it still lacks.
	if !s.hasLogGap && s.ack.Durable.Position >= p.findArchiveHold() {
		s.returnEpoch = p.node.getEpoch()
		return topology.Change{Kind: topology.KindReturnHold, Name: s.member.Name, Reason: "it has caught up with the archive"}, true
	}
	if received := s.ack.Received.Position; s.hasLogGap && (received == 0 || received < p.archive.extent.GetContiguousStart().Position) {
		return topology.Change{Kind: topology.KindDropHold, Name: s.member.Name, Reason: "the archive lacks the log after its end"}, true
	}
	return topology.Change{}, false
}

// mayAwaitArchive reports whether a standby that lacks released log may yet turn out to find it in the archive.
func (s *standby) mayAwaitArchive() bool {
	p, configuration := s.node.primary, s.node.GetConfiguration()
	return configuration.Archive.ID != "" && s.archiveID == configuration.Archive.ID && p.archive.uploader != 0 && !p.archive.isExtentCurrent && p.archive.failure.Fault == ""
}
