package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// relayState is a standby's part in relaying; package routing has the primary's.
//
// A relay link exists only while both of its ends are attached to the primary
// of one term. Both logs are then prefixes of that primary's, and only grow.
type relayState struct {
	// targets are the standbys that this node feeds.
	targets   []*relayTarget
	savedRate rateMeter
	// source is the link on which a relay feeds this node, or nil.
	source *Link
	// assignment identifies the order behind the latest source.
	assignment wire.Stamp
}

// relayTarget is the relay's end of one link. A failed link is not dialed again
// without a new order, because the primary takes over meanwhile.
type relayTarget struct {
	member   ids.MemberID
	link     *Link
	attached bool
}

// handleRelayOrder dials the address in the configuration, so that, as with the
// primary, no process gets log by asking for it.
func (f *follower) handleRelayOrder(order *wire.RelayOrder) {
	f.dropTargets(func(t *relayTarget) bool { return t.member == order.Target })
	member := f.node.GetConfiguration().FindMember(order.Target)
	if member == nil || order.Assignment == 0 {
		return
	}
	target := &relayTarget{member: member.ID, link: f.node.dialMember(member)}
	target.link.target = target
	target.link.send(&wire.RelayAttach{Term: f.term, RelayOrder: *order})
	f.targets = append(f.targets, target)
}

func (f *follower) dropTargets(isDropped func(*relayTarget) bool) {
	f.targets = slices.DeleteFunc(f.targets, func(t *relayTarget) bool {
		if isDropped(t) {
			t.link.close()
		}
		return t.link.isClosed
	})
}

// fenceRelayLinks closes the links that the configuration, or the loss of the
// link to the primary, no longer allows.
func (f *follower) fenceRelayLinks() {
	configuration := f.node.GetConfiguration()
	f.dropTargets(func(t *relayTarget) bool { return f.link == nil || configuration.FindMember(t.member) == nil })
	if f.source != nil && (f.link == nil || configuration.FindMemberByName(f.source.Peer.Name) == nil) {
		f.closeSource()
	}
}

func (t *relayTarget) handleMessage(message wire.Message) {
	if ack, ok := message.(*wire.Ack); ok && t.attached {
		t.link.extendCredit(ack.Durable.Position)
		return
	}
	attached, ok := message.(*wire.Attached)
	if !ok || t.attached || attached.Process.Member != t.member {
		t.link.close()
		return
	}
	t.attached, t.link.cursor = true, attached.Ack.Received.Position
	t.link.openCredit(&attached.Ack)
	t.link.wake()
}

func (t *relayTarget) fillShip(now time.Time, saved ids.Point) bool {
	frame := &t.link.frame
	if t.attached && t.link.Window.Allows(t.link.cursor) {
		frame.GrantedBytes, frame.Ship.Saved, frame.Limit = t.link.takeGrant(now, saved.Position, nil), saved, saved.Position
	}
	return frame.GrantedBytes > 0
}

func (f *follower) wakeTargets() {
	for _, t := range f.targets {
		if t.attached && t.link.cursor < f.node.saved.Position {
			t.link.wake()
		}
	}
}

func (f *follower) handleRelayAttach(now time.Time, link *Link, attach *wire.RelayAttach) {
	node := f.node
	// Only the primary knows where an empty log starts.
	if f.link == nil || attach.Term != f.term || attach.Target != f.member || node.log.GetState().End.Position == 0 || node.log.GetFreeBytes() <= 0 ||
		(f.source != nil && attach.Assignment <= f.assignment) || node.GetConfiguration().FindMemberByName(link.Peer.Name) == nil {
		link.close()
		return
	}
	f.closeSource()
	f.source, f.assignment = link, attach.Assignment
	link.send(&wire.Attached{Process: node.getProcess(), Ack: f.makeAck(now)})
	node.logger.Info("fed by a relay", "relay", link.Peer.Name)
}

// closeSource tells the primary at once that it has to ship the log itself.
func (f *follower) closeSource() {
	if f.source != nil {
		f.source.close()
	}
	f.source, f.assignment = nil, 0
	f.acknowledge()
}

// handleRelayedShip draws no conclusion from log that does not fit: only the
// primary may make this node discard its log or halt.
func (f *follower) handleRelayedShip(now time.Time, ship *wire.Ship) {
	node := f.node
	if batches := f.skipStoredBatches(ship.Batches); len(batches) > 0 {
		if err := node.log.Append(batches); err != nil {
			node.HandleClosed(now, f.source, fmt.Errorf("append relayed log: %w", err))
			return
		}
	}
	state := node.log.GetState()
	node.raiseSaved(findEarliestPoint(ship.Saved, state.End))
	if f.requestFlushIfDue(&state); node.log.GetFreeBytes() <= 0 {
		f.closeSource() // Only the primary knows what a full standby may still be sent.
	}
}

// skipStoredBatches drops what the other sender has already delivered. Each
// starts at a position that this node has reported, so neither leaves a gap.
func (f *follower) skipStoredBatches(batches []byte) []byte {
	end := f.node.log.GetState().End.Position
	for batch, err := range record.Batches(batches) {
		if err != nil || batch.End().Position > end {
			break
		}
		batches = batches[batch.Length:]
	}
	return batches
}
