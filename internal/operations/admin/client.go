package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/fastjson"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The paths of the administration endpoints.
const (
	PathProcess       = "/v1/process"
	PathStatus        = "/v1/status"
	PathCheck         = "/v1/check"
	PathConfiguration = "/v1/configuration"
	PathHistory       = "/v1/history"
	PathChanges       = "/v1/changes"
	PathTrim          = "/v1/trim"
	PathTrustDisks    = "/v1/trust-disks"
	PathSegments      = "/v1/segments"
	PathDigests       = "/v1/digests"
)

const (
	// DefaultReplyTimeout covers the TCP and TLS handshakes on a link with a round
	// trip of 450 ms, and then the request.
	DefaultReplyTimeout = time.Second
	// maxResponseBytes exceeds the segment list of a 10 TB log of 4 MiB segments.
	maxResponseBytes = 256 << 20
)

// Client administers one log over HTTP: `default`, and with it the cluster, unless it comes from ForLog. It is safe for concurrent use.
type Client struct {
	// ReplyTimeout is how long a process may take to report its status before
	// it counts as unreachable. Set it before the first call.
	ReplyTimeout time.Duration

	cluster ids.ClusterID
	seeds   []wire.Endpoint
	http    *http.Client
	// revocations holds those of every configuration that the client was offered.
	revocations *pki.LearnedRevocations

	// root is the client on which ForLog was called with logName. Both are empty in that one.
	root    *Client
	logName string
	// log is the ids.LogID to which logName has resolved. It changes at most once.
	log atomic.Uint64

	// changeLocks has a channel with capacity 1 for each changeQueue. Only the root client uses it.
	changeLocks sync.Map

	mutex sync.Mutex
	// configuration is the newest one seen. Its addresses replace the seeds.
	configuration *topology.View
	// source is the certificate of the server that reported configuration, or nil.
	source *pki.Identity
	// abandonedTerms holds, by name, the forced term of each node that reports its configuration as abandoned.
	abandonedTerms map[string]ids.Term
}

// OpenClient is NewClient for the context file at contextPath.
func OpenClient(contextPath string) (*Client, error) {
	clientContext, err := config.LoadContext(contextPath)
	if err != nil {
		return nil, err
	}
	return NewClient(clientContext)
}

// NewClient returns a client for the cluster of a context file. It opens no
// connection.
func NewClient(clientContext *config.Context) (*Client, error) {
	credentials, err := pki.Load(clientContext.TLS)
	if err != nil {
		return nil, err
	}
	return NewClientWithCredentials(clientContext, credentials), nil
}

// NewClientWithCredentials is NewClient with other credentials than the context's.
func NewClientWithCredentials(clientContext *config.Context, credentials *pki.Credentials) *Client {
	credentials.SetRevocations(clientContext.Revocations)
	dialer := &transport.Dialer{Credentials: credentials, Cluster: clientContext.Cluster}
	client := NewClientWithHTTP(dialer.NewHTTPClient(), clientContext.Cluster, slices.Concat(clientContext.Witnesses, clientContext.Nodes))
	dialer.CheckServer = client.checkRevocation
	return client
}

// NewClientWithHTTP returns a client that sends its requests with httpClient.
// One live process among seeds is enough to find all the others.
func NewClientWithHTTP(httpClient *http.Client, cluster ids.ClusterID, seeds []wire.Endpoint) *Client {
	return &Client{
		ReplyTimeout: DefaultReplyTimeout, cluster: cluster, seeds: seeds, http: httpClient, revocations: new(pki.LearnedRevocations),
	}
}

// GetHTTPClient returns the authenticated client, for other endpoints.
func (c *Client) GetHTTPClient() *http.Client { return c.http }

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// LearnConfiguration offers the client a committed configuration, which may be
// nil, and returns the newest one that the client knows.
func (c *Client) LearnConfiguration(offered *topology.View) *topology.View {
	return c.learnConfigurationFrom(offered, nil)
}

// learnConfigurationFrom takes only the revocations from a revoked source, and replaces what such a source has reported.
func (c *Client) learnConfigurationFrom(offered *topology.View, source *pki.Identity) *topology.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if offered == nil || offered.ClusterID != c.cluster || offered.Log != c.getLogID() {
		return c.configuration
	}
	c.revocations.Merge(offered.Revocations)
	isAbandoned, wasAbandoned := c.isAbandonedLocked(offered), c.isAbandonedLocked(c.configuration)
	switch {
	case c.checkSource(source) != nil:
	case c.configuration == nil, c.checkSource(c.source) != nil, wasAbandoned && !isAbandoned,
		wasAbandoned == isAbandoned && isNewer(offered, c.configuration):
		c.configuration, c.source = offered, source
	}
	return c.configuration
}

// isNewer orders two configurations of one log. The cluster's record changes without an epoch of any log but `default`.
func isNewer(offered, known *topology.View) bool {
	return offered.Epoch > known.Epoch || offered.Epoch == known.Epoch && offered.Log != ids.DefaultLog && offered.ClusterEpoch > known.ClusterEpoch
}

// recordAbandonment notes whether the witnesses have told node that they follow another override.
func (c *Client) recordAbandonment(node *wire.NodeStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.abandonedTerms == nil {
		c.abandonedTerms = map[string]ids.Term{}
	}
	if node.IsAbandoned {
		c.abandonedTerms[node.Name] = node.Report.ForcedTerm
	} else if node.Report.Confirmed {
		delete(c.abandonedTerms, node.Name)
	}
}

// isAbandoned reports whether configuration, which may be nil, has the forced term of an abandoned node.
func (c *Client) isAbandoned(configuration *topology.View) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isAbandonedLocked(configuration)
}

func (c *Client) isAbandonedLocked(configuration *topology.View) bool {
	return configuration != nil && slices.Contains(slices.Collect(maps.Values(c.abandonedTerms)), configuration.ForcedTerm)
}

// ResponseError is an error response of the HTTP API.
type ResponseError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Outcome string `json:"outcome"`
	// Deleted tells a deleted log from one that is merely unknown.
	Deleted bool `json:"deleted"`
	// Queued marks ErrQueued and ErrStatusTimeout.
	Queued bool `json:"queued"`
}

func (e *ResponseError) Error() string { return e.Message }

func hasErrorCode(err error, code wire.Code) bool {
	failure, found := errors.AsType[*ResponseError](err)
	return found && failure.Code == code.String()
}

// callEndpoint sends a GET, or a POST if body is not nil, and decodes the JSON
// response into result. Connecting and the request each get timeout, so a distant
// process that answers is waited for longer than a silent one.
func (c *Client) callEndpoint(ctx context.Context, timeout time.Duration, address, path string, body, result any) error {
	return c.callProcess(ctx, timeout, wire.Endpoint{Address: address}, path, body, result)
}

// callProcess is callEndpoint, but rejects a response whose certificate lacks endpoint.Name, unless that is empty.
func (c *Client) callProcess(ctx context.Context, timeout time.Duration, endpoint wire.Endpoint, path string, body, result any) error {
	requestCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	var connection net.Conn
	requestCtx = httptrace.WithClientTrace(requestCtx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		connection = info.Conn
		timer.Reset(timeout)
	}})
	request, err := newRequest(requestCtx, "https://"+endpoint.Address+path, body)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err == nil {
		defer func() { _ = response.Body.Close() }()
		if _, isList := result.(*ProcessLogs); isList { // Its header shows that the process runs, and precedes the work.
			timeout = max(timeout, requestTimeout)
			timer.Reset(timeout)
		}
		if err = c.checkServer(ctx, response, endpoint); err == nil {
			err = decodeResponse(response, result)
		}
		if reported, isView := result.(*reportedView); isView {
			reported.server = identifyResponder(response)
		}
		if process, isProcess := result.(*ProcessStatus); isProcess {
			process.server = identifyResponder(response)
			if connection != nil && c.checkSource(process.server) != nil {
				_ = connection.Close() // Only a new handshake shows a renewed certificate.
			}
		}
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return syscall.ECONNREFUSED
	case err != nil && ctx.Err() == nil && requestCtx.Err() != nil:
		return fmt.Errorf("no reply within %s", timeout)
	}
	if wrapper, found := errors.AsType[*url.Error](err); found {
		return wrapper.Err
	}
	return err
}

// checkServer also covers a connection that was opened before its server's revocation was known.
func (c *Client) checkServer(ctx context.Context, response *http.Response, expected wire.Endpoint) error {
	server, err := pki.IdentifyPeer(response.TLS)
	switch {
	case err == nil && expected.Name != "" && server.Name != expected.Name:
		return fmt.Errorf("%s answers at %s", server.Name, expected.Address)
	case err == nil:
		return c.checkRevocation(ctx, server)
	case expected.Name != "":
		return err
	}
	return nil
}

func newRequest(ctx context.Context, target string, body any) (*http.Request, error) {
	if body == nil {
		return http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(encoded))
	if err == nil {
		request.Header.Set("Content-Type", "application/json")
		if change, isChange := body.(ChangeRequest); isChange && change.Key == "archive_url" { // `policy set` has compared the stores.
			request.Header.Set(BackupsCopiedHeader, "true")
		}
	}
	return request, err
}

func decodeResponse(response *http.Response, result any) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		return fastjson.Unmarshal(body, result)
	}
	failure := &ResponseError{}
	if fastjson.Unmarshal(body, failure) != nil || failure.Message == "" {
		return fmt.Errorf("unexpected HTTP status %s", response.Status)
	}
	return failure
}
