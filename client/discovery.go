package client

import (
	"context"
	"errors"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// fetchConfiguration adds what a node or witness knows of the log's members to the view.
func (c *Client) fetchConfiguration(ctx context.Context, source Endpoint) {
	configuration := c.readConfiguration(ctx, source, false)
	if configuration == nil {
		return
	}
	if view := c.log.GetView(); view.MayBeAbandonedBy(configuration) {
		c.checkAbandonment(ctx, view)
	}
	c.mutex.Lock()
	defer c.unlock()
	c.session.HandleConfiguration(configuration)
}

// readConfiguration returns the record of the Client's log that source has, or nil. If the witnesses
// confirm that the log is gone, it closes the Client.
func (c *Client) readConfiguration(ctx context.Context, source Endpoint, isLinearizable bool) *topology.View {
	switch {
	case c.log.isDefault() && isLinearizable: // That record has the cluster's revocations, and cannot be deleted.
		return c.cluster.revocations.fetchConfiguration(ctx, source, "?linearizable=true")
	case c.log.isDefault():
		return c.cluster.revocations.fetchConfiguration(ctx, source, "")
	}
	configuration, err := c.cluster.fetchLog(ctx, c.log, source, isLinearizable)
	switch {
	case err == nil && configuration.Log == c.log.getID():
		return configuration
	case err != nil && !errors.Is(err, ErrUnknownLog):
	case !isLinearizable: // The source may only be stale.
		return c.readConfiguration(ctx, source, true)
	default:
		c.handleDeletion()
	}
	return nil
}

func (c *Client) handleDeletion() {
	c.mutex.Lock()
	defer c.unlock()
	c.session.HandleDeletion()
}

// checkAbandonment asks the witnesses of view which override they follow.
func (c *Client) checkAbandonment(ctx context.Context, view *session.View) {
	results := make([]*topology.View, len(view.Witnesses))
	var requests sync.WaitGroup
	for index, witness := range view.Witnesses {
		requests.Go(func() { results[index] = c.readConfiguration(ctx, witness, true) })
	}
	requests.Wait()
	c.mutex.Lock()
	defer c.unlock()
	c.session.HandleLinearizableReads(view, results)
}

// refreshWitnesses asks source for the cluster's record, since the witnesses may have been replaced.
func (c *Client) refreshWitnesses(ctx context.Context, source Endpoint) {
	handle := c.Log(DefaultLog)
	defer handle.Close()
	handle.fetchConfiguration(ctx, source)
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
