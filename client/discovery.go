package client

import (
	"context"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// fetchConfiguration adds what a node or witness knows of the members to the view.
func (c *Client) fetchConfiguration(ctx context.Context, source Endpoint) {
	configuration := c.cluster.revocations.fetchConfiguration(ctx, source, "")
	if configuration == nil {
		return
	}
	if view := c.cluster.GetView(); view.MayBeAbandonedBy(configuration) {
		c.checkAbandonment(ctx, view)
	}
	c.mutex.Lock()
	defer c.unlock()
	c.session.HandleConfiguration(configuration)
}

// checkAbandonment asks the witnesses of view which override they follow.
func (c *Client) checkAbandonment(ctx context.Context, view *session.View) {
	results := make([]*topology.View, len(view.Witnesses))
	var requests sync.WaitGroup
	for index, witness := range view.Witnesses {
		requests.Go(func() { results[index] = c.cluster.revocations.fetchConfiguration(ctx, witness, "?linearizable=true") })
	}
	requests.Wait()
	c.mutex.Lock()
	defer c.unlock()
	c.session.HandleLinearizableReads(view, results)
}

// refreshMembers asks the primary for the membership, if one is reachable.
func (c *Client) refreshMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, minReadTimeout/2)
	defer cancel()
	probe := c.Clone()
	defer probe.Close()
	_, _ = probe.runQuery(ctx, session.QueryConnection) // Without a primary, the known members must do.
}

// startSearch looks for a primary that answers, in the background, until stop is called.
func (c *Client) startSearch() (stop func()) {
	query := &session.Query{Kind: session.QueryBounds, Done: func(Bounds, error) {}}
	c.mutex.Lock()
	defer c.unlock()
	c.session.StartQuery(query)
	return func() {
		c.mutex.Lock()
		defer c.unlock()
		c.session.CancelQuery(query, context.Canceled)
	}
}
