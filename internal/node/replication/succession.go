package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// idleLinkInterval is the period at which the successor replaces the idle links that have closed.
	idleLinkInterval = time.Second
	// It replays the log at each replayStepBytes, and otherwise at each idleLinkInterval.
	replayStepBytes = 64 << 10
)

// successionState is what the node that would lead next prepares.
type successionState struct {
	// idleLinks are connected to the members that may enter its commit set, and carry
	// nothing. They save its term the two round trips of TCP and TLS.
	idleLinks     []*Link
	idleLinkCheck timer
	// wasSwitchoverTarget is true if the previous configuration named this member as the target of a switchover.
	wasSwitchoverTarget bool
}

// prepareSuccession keeps the deduplication table and the idle links current on the successor.
func (f *follower) prepareSuccession(now time.Time) {
	node := f.node
	if f.link == nil && node.member != nil {
		return // A failover may be under way.
	}
	configuration := node.GetConfiguration()
	isNext := node.member != nil && !node.isDamaged() &&
		(len(configuration.CommitSet) > 1 && configuration.CommitSet[1] == node.getProcess() || configuration.SwitchoverTarget == f.member)
	if !isNext {
		node.replay = replayState{}
		closeLinks(&f.idleLinks)
		return
	}
	isDue := f.idleLinkCheck.fire(now, idleLinkInterval)
	if isDue || node.countUnreplayedBytes() >= replayStepBytes {
		node.advanceReplay()
	}
	if !isDue {
		return
	}
	previous := f.idleLinks
	f.idleLinks = nil
	for index := range configuration.Members {
		if member := &configuration.Members[index]; member.SyncEligible && member.ID != f.member {
			link := takeLink(&previous, member)
			if link == nil {
				link = node.dialMember(member)
			}
			f.idleLinks = append(f.idleLinks, link)
		}
	}
	closeLinks(&previous)
}

// takeIdleLink returns nil unless a link to member is connected. One that is still dialing
// may be in TCP's backoff.
func (f *follower) takeIdleLink(member *topology.Member) *Link {
	link := takeLink(&f.idleLinks, member)
	if link != nil && !link.isWritable {
		link.close()
		return nil
	}
	return link
}

// takeLink removes the open link to member from links, and returns it or nil.
func takeLink(links *[]*Link, member *topology.Member) *Link {
	for index, link := range *links {
		if !link.isClosed && link.Peer == (wire.Endpoint{Name: member.Name, Address: member.Address}) {
			*links = slices.Delete(*links, index, index+1)
			return link
		}
	}
	return nil
}

func closeLinks(links *[]*Link) {
	for _, link := range *links {
		link.close()
	}
	*links = nil
}
