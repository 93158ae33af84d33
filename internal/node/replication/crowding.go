package replication

import (
	"slices"
	"time"
)

// On a crowded host, the messages and ticks that no commit waits for would take most of the committer's time. There, a little
// saved log, or a new saved position, waits for the link's next heartbeat, and a node with only routine work ticks as an idle one.
// See journal/estate-throughput.md.

// maxWithheldBytes is the saved log that does not wait for a heartbeat.
const maxWithheldBytes = 16 << 10

func (n *Node) isCrowded() bool { return n.isHostCrowded != nil && n.isHostCrowded() }

// mayAwaitHeartbeat reports whether the slot of s, which has been sent nothing for silence, stays unused.
func (s *standby) mayAwaitHeartbeat(silence time.Duration) bool {
	node := s.node
	return silence < heartbeatInterval && measureDistance(s.shipped, node.saved.Position) < maxWithheldBytes && node.isCrowded() &&
		s.announcedSaved >= node.primary.markerEnd && !s.rejoin.IsTesting()
}

// getHeartbeatTimeout lets withheld log wait for its grant, so that one frame carries it and the heartbeat.
func (s *standby) getHeartbeatTimeout(hasLog bool) time.Duration {
	if hasLog && s.node.isCrowded() {
		return 2 * heartbeatInterval
	}
	return heartbeatInterval
}

// hasOnlyRoutineWork reports whether acknowledgements alone drive the primary. Its ticks then only send heartbeats and find stalls.
func (p *primary) hasOnlyRoutineWork() bool {
	return p.hasNoPendingChange() && !slices.ContainsFunc(p.standbys, func(s *standby) bool { return s.isWarm || s.isCandidate() })
}

// hasOnlyRoutineWork is false wherever there is a relay, since the primary then times a standby's silence closely.
func (f *follower) hasOnlyRoutineWork() bool {
	return f.node.backfill.IsComplete && !f.node.getPolicy().SiteRelay && f.source == nil && len(f.targets) == 0
}
