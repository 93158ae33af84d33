package client

import (
	"slices"
	"time"
)

const (
	// ownLinkCount is the number of links that a Client may always have: one to
	// the primary and one to its successor.
	ownLinkCount = 2
	// maxExtraLinks bounds all further links of a Client and its clones. What
	// one of them finds through such a link, the others read from the view.
	maxExtraLinks = 6144
	// linkRetryDelay is how often a Client that may not dial reads that view.
	linkRetryDelay = 50 * time.Millisecond
	// extraLinkLifetime replaces watcherLifetime while extra links are scarce.
	extraLinkLifetime = time.Second
)

// admitLink reports whether the Client may dial endpoint. With no extra link
// left it closes one to a less likely successor, but not for a node that keeps
// failing: each redial would then cost a handshake elsewhere.
func (c *Client) admitLink(endpoint Endpoint, current *view) bool {
	if len(c.search.links) < ownLinkCount || c.cluster.acquireExtraLink(len(c.search.links)-ownLinkCount) {
		return true
	}
	if _, hasFailed := c.search.failures[endpoint.Name]; hasFailed && !current.isPrimary(endpoint.Name) {
		return false
	}
	var worst *link
	worstRank := current.getRank(endpoint.Name)
	for _, l := range c.search.links {
		if rank := current.getRank(l.endpoint.Name); l != c.active && rank > worstRank {
			worst, worstRank = l, rank
		}
	}
	if worst == nil {
		return false
	}
	// The new link takes over the count, which no clone may acquire in between.
	if len(c.search.links) > ownLinkCount {
		c.cluster.extraLinkCount.Add(1)
	}
	c.closeLinks(func(l *link) bool { return l == worst })
	return true
}

// acquireExtraLink keeps a share back for the Clients that already hold more
// than heldCount, so that some search always reaches every node.
func (c *cluster) acquireExtraLink(heldCount int) bool {
	isAcquired := c.extraLinkCount.Add(1) <= c.extraLinkLimit-c.extraLinkLimit>>(heldCount+2)
	if !isAcquired {
		c.extraLinkCount.Add(-1)
	}
	return isAcquired
}

// releaseExtraLinks follows the closing of links, of which there were previousCount.
func (c *Client) releaseExtraLinks(previousCount int) {
	if count := max(previousCount, ownLinkCount) - max(len(c.search.links), ownLinkCount); count > 0 {
		c.cluster.extraLinkCount.Add(-int64(count))
	}
}

// getSurplusLifetime returns about how long an unneeded link outlives a search.
// Idle Clients thus hold at most half of the extra links for long.
func (c *Client) getSurplusLifetime() time.Duration {
	if len(c.search.links) > ownLinkCount && c.cluster.extraLinkCount.Load() > c.cluster.extraLinkLimit/2 {
		return extraLinkLifetime
	}
	return watcherLifetime
}

// getRank returns the index of a node in candidates, or their count.
func (v *view) getRank(name string) int {
	if index := slices.IndexFunc(v.candidates, func(candidate Endpoint) bool { return candidate.Name == name }); index >= 0 {
		return index
	}
	return len(v.candidates)
}
