package admin

import (
	"context"
	"net/http"

	"github.com/epochlog/epochlog/internal/network/pki"
)

// statusRequestKey marks the context of a request for a process's status. Its reply is checked only after its
// revocations are merged, so a revoked server that answers first cannot keep the others from being heard.
type statusRequestKey struct{}

func (c *Client) checkRevocation(ctx context.Context, server pki.Identity) error {
	if ctx.Value(statusRequestKey{}) != nil {
		return nil
	}
	return c.revocations.CheckServer(server)
}

// identifyResponder returns nil if the response has no certificate. The handshake has verified it.
func identifyResponder(response *http.Response) *pki.Identity {
	server, err := pki.IdentifyPeer(response.TLS)
	if err != nil {
		return nil
	}
	return &server
}

// checkSource returns an error if source, which may be nil, is revoked.
func (c *Client) checkSource(source *pki.Identity) error {
	if source == nil {
		return nil
	}
	return c.revocations.CheckServer(*source)
}

// hasRevokedSource reports whether the client's configuration came from a server that has turned out to be revoked.
func (c *Client) hasRevokedSource() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkSource(c.source) != nil
}

// rejectRevokedServers also withdraws the replies that arrived before the news of their server's revocation.
func (r *statusRound) rejectRevokedServers() {
	for endpoint, reply := range r.replies {
		if reply.process == nil {
			continue
		}
		if err := r.client.checkSource(reply.process.server); err != nil {
			r.replies[endpoint] = processReply{err: err}
		}
	}
}

// countAnswers returns the number of servers that have reported their status, and are not revoked.
func (r *statusRound) countAnswers() (count int) {
	for _, reply := range r.replies {
		if reply.process != nil {
			count++
		}
	}
	return count
}
