package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	fetchTimeout      = 10 * time.Second
	linearizableQuery = "?linearizable=true"
	// maxConfigurationBytes exceeds a configuration at all of topology's limits.
	maxConfigurationBytes = 4 << 20
)

// fetchLog returns the record that server has for the name of log, which may be that of another ID. The error
// matches ErrUnknownLog if it has none, which holds for the cluster only if isLinearizable.
func (c *cluster) fetchLog(ctx context.Context, log *boundLog, server Endpoint, isLinearizable bool) (*topology.View, error) {
	if isLinearizable {
		return c.fetchLogWithQuery(ctx, log, server, linearizableQuery)
	}
	return c.fetchLogWithQuery(ctx, log, server, "")
}

func (c *cluster) fetchLogWithQuery(ctx context.Context, log *boundLog, server Endpoint, query string) (*topology.View, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	url := "https://" + server.Address + log.getPath("configuration") + query
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.getFetchClient(server).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	peer, err := pki.IdentifyPeer(response.TLS)
	if err != nil {
		return nil, err
	}
	if err := c.revocations.checkPeer(&peer); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxConfigurationBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		reply := errorReply{Message: "status " + response.Status}
		_ = json.Unmarshal(body, &reply) // The status remains as the message.
		if reply.Code == wire.CodeNoReplica.String() && query != linearizableQuery {
			return nil, wire.NewError(wire.CodeUnknownLog, "%s", reply.Message)
		}
		return nil, reply.convertToError(response.StatusCode)
	}
	configuration := new(topology.View)
	if err := json.Unmarshal(body, configuration); err != nil {
		return nil, err
	}
	if configuration.IsDeleted {
		return nil, ErrUnknownLog
	}
	if configuration.GetName() != log.GetLogName() || len(configuration.Members) == 0 {
		return nil, fmt.Errorf("the answer is a record of log %q with %d members, expected log %q",
			configuration.GetName(), len(configuration.Members), log.GetLogName())
	}
	return configuration, nil
}

// getFetchClient returns a client that keeps its connections briefly, so that many logs share their handshakes.
func (c *cluster) getFetchClient(server Endpoint) *http.Client {
	value, isCached := c.fetchClients.Load(server)
	if !isCached {
		created := c.newHTTPClient(server)
		pool, _ := created.Transport.(*http.Transport)
		pool.MaxConnsPerHost, pool.IdleConnTimeout = maxConcurrentLookups, idleStreamLifetime
		value, _ = c.fetchClients.LoadOrStore(server, created)
	}
	httpClient, _ := value.(*http.Client)
	return httpClient
}

// errorReply is the body of an HTTP refusal.
type errorReply struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// convertToError keeps the codes that a caller acts on. The status 404 alone could be that of an unknown path.
func (r errorReply) convertToError(status int) error {
	switch {
	case status == http.StatusForbidden:
		return wire.NewError(wire.CodeForbidden, "%s", r.Message)
	case r.Code == wire.CodeUnknownLog.String():
		return wire.NewError(wire.CodeUnknownLog, "%s", r.Message)
	case r.Code == wire.CodeLogDeleted.String():
		return wire.NewError(wire.CodeLogDeleted, "%s", r.Message)
	case r.Code == wire.CodeWriterFenced.String():
		return wire.NewError(wire.CodeWriterFenced, "%s", r.Message)
	case r.Code == wire.CodeNoReplica.String():
		return wire.NewError(wire.CodeNoReplica, "%s", r.Message)
	default:
		return errors.New(r.Message)
	}
}
