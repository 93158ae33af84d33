package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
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
