package client

import (
	"bytes"
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// cluster is what a Client shares with its clones and handles.
type cluster struct {
	// Cluster is that of defaultLog, whose members are all of the nodes.
	*session.Cluster
	defaultLog  *boundLog
	options     Options
	dialer      *transport.Dialer
	revocations *revocationLoader
	readers     readerGroup
	descriptors descriptorBudget
	suspects    suspectTable
	// parsedLocations maps a node's name to its latest *parsedLocation.
	parsedLocations sync.Map
	// fetchClients maps an Endpoint to the *http.Client of fetchLog.
	fetchClients sync.Map
	// lookupSlots has an element for each running lookup, and silentServers the servers that those do not wait for.
	lookupSlots   chan struct{}
	silentServers suspectTable

	// clients holds each open *Client that has been used, oldest first.
	clientsMutex sync.Mutex
	clients      list.List
}

// addClient requires the mutex of used.
func (c *cluster) addClient(used *Client) {
	if used.element != nil || used.isReleased {
		return
	}
	c.clientsMutex.Lock()
	defer c.clientsMutex.Unlock()
	used.element = c.clients.PushBack(used)
}

// removeClient requires the mutex of closed. If that was the last one in use, an open member of its group keeps the contact.
// That must be of the same log, since the certificate may have no right on any other.
func (c *cluster) removeClient(closed *Client) {
	if closed.element == nil {
		return
	}
	c.clientsMutex.Lock()
	c.clients.Remove(closed.element)
	isLast := c.clients.Len() == 0
	c.clientsMutex.Unlock()
	if !isLast {
		return
	}
	for member := range closed.members {
		if member.log == closed.log {
			c.addClient(member)
			return
		}
	}
}

// restoreContact makes the oldest open Client connect if no other is connected, so that its readers keep following the members.
func (c *cluster) restoreContact() {
	c.clientsMutex.Lock()
	front := c.clients.Front()
	c.clientsMutex.Unlock()
	if front != nil && c.HasLostContact() {
		oldest, _ := front.Value.(*Client)
		oldest.mutex.Lock()
		defer oldest.unlock()
		oldest.session.RestoreContact()
	}
}

type parsedLocation struct {
	body     []byte
	location *wire.Location
}

func newCluster(options Options) (*cluster, error) {
	if len(options.Nodes) == 0 {
		return nil, errors.New("Options.Nodes is empty: at least one data node is required")
	}
	if options.BufferBytes < 0 {
		return nil, fmt.Errorf("Options.BufferBytes is %d, expected at least 0", options.BufferBytes)
	}
	options.Log = cmp.Or(options.Log, DefaultLog)
	if err := topology.ValidateLogName(options.Log); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidLogName, err)
	}
	credentials, err := pki.Load(options.TLS)
	if err != nil {
		return nil, err
	}
	options.BufferBytes = cmp.Or(options.BufferBytes, DefaultBufferBytes)
	options.Nodes, options.Witnesses, options.Revocations = slices.Clone(options.Nodes), slices.Clone(options.Witnesses), slices.Clone(options.Revocations)
	members := session.NewCluster(options.Nodes, options.Witnesses)
	revocations := newRevocationLoader(&options, members, credentials)
	return &cluster{
		Cluster: members, options: options, readers: readerGroup{busyPolls: options.BusyPoll}, revocations: revocations,
		defaultLog: newBoundLog(members), lookupSlots: make(chan struct{}, maxConcurrentLookups),
		dialer: &transport.Dialer{
			Credentials: credentials, Cluster: options.Cluster, LogKind: options.LogKind, CheckServer: revocations.checkServer,
		},
	}, nil
}

func (c *cluster) dialNode(ctx context.Context, endpoint Endpoint, service wire.Service) (*transport.Conn, error) {
	c.revocations.prepareHandshake()
	return c.dialer.Dial(ctx, endpoint, service)
}

// newHTTPClient returns a client that accepts only server.
func (c *cluster) newHTTPClient(server Endpoint) *http.Client {
	c.revocations.prepareHandshake()
	return c.dialer.NewHTTPClientFor(server.Name)
}

// parseLocation decodes once the frame that a node sends to every clone at a
// failover. The caller must not modify the result.
func (c *cluster) parseLocation(nodeName string, body []byte) (*wire.Location, error) {
	value, _ := c.parsedLocations.Load(nodeName)
	if latest, isCached := value.(*parsedLocation); isCached && bytes.Equal(latest.body, body) {
		return latest.location, nil
	}
	location, err := wire.ParseJSON[wire.Location](body)
	if err == nil {
		c.parsedLocations.Store(nodeName, &parsedLocation{body: bytes.Clone(body), location: location})
	}
	return location, err
}
