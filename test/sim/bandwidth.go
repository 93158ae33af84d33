package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
)

// egressQueue is a host's network interface: one first-in, first-out queue for all of its streams.
type egressQueue struct {
	// bytesPerSecond is the capacity, or 0 for no limit.
	bytesPerSecond int
	// emptyAt is when the queued bytes will have left.
	emptyAt time.Duration
	// commitsEmptyAt is emptyAt without the bytes that were sent while isLowerClass.
	commitsEmptyAt time.Duration
	isLowerClass   bool
	// enqueuedBytes of the message that is being sent have entered already.
	enqueuedBytes int
	sentBytes     int
}

// enqueue returns the time until byteCount more bytes have left.
func (q *egressQueue) enqueue(now time.Duration, byteCount int) time.Duration {
	byteCount -= q.enqueuedBytes
	if q.sentBytes += byteCount; q.bytesPerSecond == 0 {
		return 0
	}
	transferTime := time.Duration(byteCount) * time.Second / time.Duration(q.bytesPerSecond)
	if q.emptyAt = max(q.emptyAt, now) + transferTime; !q.isLowerClass {
		q.commitsEmptyAt = max(q.commitsEmptyAt, now) + transferTime
	}
	return min(q.emptyAt-now, maxTransferTime)
}

// sendCharged sends a frame of which the scheduler has granted grantedBytes, and then calls onSent.
// As on a host, a large excess over a grant enters the interface in further granted pieces.
func (n *nodeShell) sendCharged(output *socket, frame []byte, grantedBytes int, priority *traffic.Priority, onSent func()) {
	egress, unsentBytes := &n.host.egress, len(frame)
	var sendPiece func(byteCount int)
	sendPiece = func(byteCount int) {
		if output.isClosed {
			return
		}
		egress.isLowerClass = grantedBytes > 0 || !n.isCommitSetPeer(output)
		defer func() { egress.isLowerClass, egress.enqueuedBytes = false, 0 }()
		unsentBytes -= byteCount
		if _, isLink := output.handler.(*linkEnd); isLink {
			output.peer.process.host.ungrantedBytes = unsentBytes
		}
		if unsentBytes == 0 {
			egress.enqueuedBytes = len(frame) - byteCount
			output.send(frame, len(frame))
			onSent()
			return
		}
		egress.enqueue(n.sim.now, byteCount)
		class, isAwaited := priority.Get()
		if isAwaited {
			n.scheduler.Charge(n.readClock(), unsentBytes)
			sendPiece(unsentBytes)
			return
		}
		request := &traffic.Request{Class: class, Priority: priority, ByteCount: unsentBytes}
		request.OnGrant = func() { sendPiece(request.ByteCount) }
		n.scheduler.Submit(n.readClock(), request)
	}
	firstBytes := traffic.SelectFirstPiece(len(frame), grantedBytes)
	n.scheduler.Charge(n.readClock(), firstBytes-grantedBytes)
	sendPiece(firstBytes)
}

// isCommitSetPeer lets a test see log that is sent without the grant that it needs.
func (n *nodeShell) isCommitSetPeer(output *socket) bool {
	configuration := n.core.GetConfiguration()
	if configuration == nil {
		return false
	}
	member := configuration.FindMemberByName(output.peer.process.host.Name)
	return member != nil && configuration.IsInCommitSet(member.ID)
}

// networkScheduler runs a node's traffic.Scheduler, as a traffic.Limiter does.
type networkScheduler struct {
	scheduler *traffic.Scheduler
	// retryAt is the time of the earliest scheduled retry, or in the past.
	retryAt time.Duration
}

func (n *nodeShell) scheduleBandwidth(ready *replication.Ready) {
	now := n.readClock()
	for _, signal := range ready.NetworkSignals {
		if !n.sim.ignoresNetworkDelay {
			n.scheduler.ObserveCommit(now, signal.Signal)
		}
	}
	if ready.HasRaisedPriority {
		n.scheduler.PromoteRequests(now)
	}
	for _, request := range ready.BandwidthRequests {
		queued := &traffic.Request{Class: request.Class, Priority: request.Priority, ByteCount: request.ByteCount}
		queued.OnGrant = func() {
			request.ByteCount = queued.ByteCount
			n.core.HandleGrant(n.readClock(), request)
		}
		n.scheduler.Submit(now, queued)
	}
	granted, retryAt := n.scheduler.TakeGrant(now)
	for ; granted != nil; granted, retryAt = n.scheduler.TakeGrant(now) {
		n.process.scheduleSoon(granted.OnGrant)
	}
	if delay := max(retryAt.Sub(now), time.Microsecond); !retryAt.IsZero() && (n.retryAt <= n.sim.now || n.sim.now+delay < n.retryAt) {
		n.retryAt = n.sim.now + delay
		n.process.schedule(delay, func() {}) // Every step ends here.
	}
}
