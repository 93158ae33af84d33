package client

import "net/http"

// GetFetchClient returns the client that sends the HTTP requests for server.
func (c *Client) GetFetchClient(server Endpoint) *http.Client {
	return c.cluster.getFetchClient(server)
}
