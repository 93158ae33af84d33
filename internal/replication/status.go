package replication

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/wire"
)

// GetLocation tells a client where the primary is.
func (n *Node) GetLocation() wire.Location {
	configuration := n.GetConfiguration()
	if configuration == nil {
		return wire.Location{}
	}
	location := wire.Location{
		Epoch:          configuration.Epoch,
		Term:           configuration.Term,
		IsPrimary:      n.primary != nil,
		Members:        n.locations,
		SavedOffset:    n.saved.Offset,
		MaxRecordBytes: configuration.Policy.MaxRecordBytes,
		FailureTimeout: configuration.Policy.FailureTimeout,
	}
	if target := configuration.FindMember(configuration.SwitchoverTarget); target != nil {
		location.SwitchoverTarget = target.Name
	}
	return location
}

// listLocations returns the commit set in order, then the other members.
func listLocations(configuration *topology.Configuration) []wire.MemberLocation {
	var locations []wire.MemberLocation
	addMember := func(member *topology.Member) {
		locations = append(locations, wire.MemberLocation{
			Endpoint: wire.Endpoint{Name: member.Name, Address: member.Address},
			Site:     member.Site,
			Role:     configuration.GetRole(member),
		})
	}
	for _, process := range configuration.CommitSet {
		addMember(configuration.FindMember(process.Member))
	}
	for index := range configuration.Members {
		if member := &configuration.Members[index]; !configuration.IsInCommitSet(member.ID) {
			addMember(member)
		}
	}
	return locations
}

// GetStatus describes the node to an operator.
func (n *Node) GetStatus(now time.Time) wire.NodeStatus {
	view := n.GetReadView(now)
	status := wire.NodeStatus{
		Name:        n.self.Name,
		Report:      n.getReport(now),
		Removed:     n.isRemoved(),
		Readable:    view.refusal == nil,
		FirstOffset: view.FirstOffset,
		Durable:     n.log.GetState().Durable,
		Lag:         view.Lag,
		FreeBytes:   n.log.GetFreeBytes(),

		HasDamagedHistory: n.hasDamagedHistory(),
	}
	if view.refusal != nil {
		status.Reason = view.refusal.Message
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		status.Term = configuration.Term
		if n.member != nil {
			status.Role = configuration.GetRole(n.member)
		}
	}
	if n.primary != nil {
		status.Primary = n.primary.getStatus(now)
	}
	return status
}

func (p *primary) getStatus(now time.Time) *wire.PrimaryStatus {
	status := &wire.PrimaryStatus{
		Writable:            p.refusal == nil && p.isSavedKnown(),
		SavedKnown:          p.isSavedKnown(),
		WriteBytesPerSecond: p.writeRate.bytesPerSecond,
	}
	if p.refusal != nil {
		status.Reason = p.refusal.Message
	} else if !status.SavedKnown {
		status.Reason = fmt.Sprintf("the start of term %d is not saved yet", p.term)
	}
	for _, s := range p.standbys {
		staleness := s.ack.Staleness
		if staleness != wire.UnknownStaleness {
			staleness += now.Sub(s.ackedAt)
		}
		status.Standbys = append(status.Standbys, wire.StandbyStatus{
			Name:                  s.member.Name,
			Member:                s.member.ID,
			Connected:             s.attached,
			Relay:                 s.getRelayName(),
			InWaitSet:             s.isAwaited,
			First:                 s.ack.First,
			Durable:               s.ack.Durable,
			Lag:                   measureLag(s.ack.Received, p.node.saved, staleness),
			HeldBytes:             s.getHeldBytes(),
			ReceiveBytesPerSecond: s.receiveRate.bytesPerSecond,
			RoundTrip:             s.roundTrip,
		})
	}
	return status
}

func measureLag(local, saved ids.Point, staleness time.Duration) wire.Lag {
	local = findEarliestPoint(local, saved)
	return wire.Lag{Records: uint64(saved.Offset - local.Offset), Bytes: uint64(saved.Position - local.Position), Staleness: staleness}
}

// isRemoved reports whether the newest known configuration excludes this node.
func (n *Node) isRemoved() bool {
	configuration := n.GetConfiguration()
	if n.confirmed || configuration == nil {
		return n.confirmed && n.member == nil
	}
	return configuration.FindMember(n.identity.Member) == nil && n.identity.Member != 0
}

func (n *Node) explainNonMembership() string {
	configuration := n.GetConfiguration()
	if member := configuration.FindMemberByName(n.self.Name); member != nil {
		return fmt.Sprintf("this process at %s is not member %d, which epoch %d names %s at %s",
			n.self.Address, member.ID, configuration.Epoch, member.Name, member.Address)
	}
	if tombstone := configuration.FindTombstone(n.self.Name); tombstone != nil {
		return fmt.Sprintf("%s was removed in epoch %d; to rejoin, run `epochlog standby resync %s`",
			n.self.Name, tombstone.Removed, n.self.Name)
	}
	return fmt.Sprintf("%s is not a member in epoch %d; to join, run `epochlog standby add %s --site SITE --address %s`",
		n.self.Name, configuration.Epoch, n.self.Name, n.self.Address)
}

func (n *Node) newNotPrimaryError() *wire.Error {
	switch {
	case n.isRemoved():
		return wire.NewError(wire.CodeRemoved, "%s", n.explainNonMembership())
	case len(n.locations) == 0 || n.locations[0].Name == n.self.Name:
		return wire.NewError(wire.CodeNotPrimary, "%s is not the primary, and knows of no running one", n.self.Name)
	default:
		return wire.NewError(wire.CodeNotPrimary, "%s is not the primary; in term %d that is %s at %s",
			n.self.Name, n.GetConfiguration().Term, n.locations[0].Name, n.locations[0].Address)
	}
}
