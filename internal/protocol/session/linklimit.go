package session

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// OwnLinkCount is the number of links that a Session may always have: one to
	// the primary and one to its successor.
	OwnLinkCount = 2
	// maxExtraLinks bounds all further links of the Sessions of one Cluster. What
	// one of them finds through such a link, the others read from the view.
	maxExtraLinks = 6144
	// linkRetryDelay is how often a Session that may not dial reads that view.
	linkRetryDelay = 50 * time.Millisecond
	// extraLinkLifetime replaces watcherLifetime while extra links are scarce.
	extraLinkLifetime = time.Second
)

// admitLink reports whether the Session may dial endpoint. With no extra link
// left it closes one to a less likely successor, but not for a node that keeps
// failing: each redial would then cost a handshake elsewhere.
func (s *Session) admitLink(endpoint wire.Endpoint, view *View) bool {
	if len(s.links) < OwnLinkCount || s.cluster.acquireExtraLink(len(s.links)-OwnLinkCount) {
		return true
	}
	if _, hasFailed := s.search.failures[endpoint.Name]; hasFailed && !view.HasPrimary(endpoint.Name) {
		return false
	}
	var worst *Link
	worstRank := view.getRank(endpoint.Name)
	for _, l := range s.links {
		if rank := view.getRank(l.Endpoint.Name); l != s.active && rank > worstRank {
			worst, worstRank = l, rank
		}
	}
	if worst == nil {
		return false
	}
	// The new link takes over the count, which no clone may acquire in between.
	if len(s.links) > OwnLinkCount {
		s.cluster.extraLinkCount.Add(1)
	}
	s.closeLink(worst)
	return true
}

// acquireExtraLink keeps a share back for the Sessions that already hold more
// than heldCount, so that some search always reaches every node.
func (c *Cluster) acquireExtraLink(heldCount int) bool {
	isAcquired := c.extraLinkCount.Add(1) <= c.ExtraLinkLimit-c.ExtraLinkLimit>>(heldCount+2)
	if !isAcquired {
		c.extraLinkCount.Add(-1)
	}
	return isAcquired
}

// releaseExtraLinks follows the closing of links, of which there were previousCount.
func (s *Session) releaseExtraLinks(previousCount int) {
	if count := max(previousCount, OwnLinkCount) - max(len(s.links), OwnLinkCount); count > 0 {
		s.cluster.extraLinkCount.Add(-int64(count))
	}
}

// getSurplusLifetime returns about how long an unneeded link outlives a search.
// Idle Sessions thus hold at most half of the extra links for long.
func (s *Session) getSurplusLifetime() time.Duration {
	if len(s.links) > OwnLinkCount && s.cluster.extraLinkCount.Load() > s.cluster.ExtraLinkLimit/2 {
		return extraLinkLifetime
	}
	return watcherLifetime
}
