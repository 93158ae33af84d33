package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// fetchTimeout is that of a dial.
const fetchTimeout = 10 * time.Second

// fetchConfiguration adds what a node or witness knows of the members to the view.
func (c *Client) fetchConfiguration(ctx context.Context, source Endpoint) {
	configuration := c.requestConfiguration(ctx, source, "")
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
	results := make([]*topology.Configuration, len(view.Witnesses))
	var requests sync.WaitGroup
	for index, witness := range view.Witnesses {
		requests.Go(func() { results[index] = c.requestConfiguration(ctx, witness, "?linearizable=true") })
	}
	requests.Wait()
	c.mutex.Lock()
	defer c.unlock()
	c.session.HandleLinearizableReads(view, results)
}

// requestConfiguration returns nil if source gives no valid answer.
func (c *Client) requestConfiguration(ctx context.Context, source Endpoint, query string) *topology.Configuration {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	httpClient := c.cluster.newHTTPClient(source)
	defer httpClient.CloseIdleConnections()
	var configuration topology.Configuration
	status, err := exchangeJSON(ctx, httpClient, http.MethodGet, "https://"+source.Address+"/v1/configuration"+query, nil, &configuration)
	if err != nil || status != http.StatusOK || configuration.Validate() != nil {
		return nil
	}
	return &configuration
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
