package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// cluster is what a Client shares with its clones.
type cluster struct {
	options Options
	dialer  *transport.Dialer
	// view is read without a lock; mutex serializes its replacement.
	view  atomic.Pointer[view]
	mutex sync.Mutex
	// spareCount is the number of Clients that may hold a spare link.
	spareCount atomic.Int64
	// extraLinkCount is the number of links beyond ownLinkCount for each Client.
	extraLinkCount atomic.Int64
	extraLinkLimit int64
	// parsedLocations maps a node's name to its latest *parsedLocation.
	parsedLocations sync.Map
}

type parsedLocation struct {
	body     []byte
	location *wire.Location
}

// view is the newest location that any node has reported. It is immutable.
type view struct {
	wire.Location
	// candidates holds every known node, in the order in which each is likely
	// to lead: the primary, its successors, the other members, the seeds.
	candidates []Endpoint
	// termTime is when the term was first reported.
	termTime time.Time
}

func newCluster(options Options) (*cluster, error) {
	if len(options.Nodes) == 0 {
		return nil, errors.New("Options.Nodes is empty: at least one data node is required")
	}
	if options.BufferBytes < 0 {
		return nil, fmt.Errorf("Options.BufferBytes is %d, expected at least 0", options.BufferBytes)
	}
	credentials, err := pki.Load(options.TLS)
	if err != nil {
		return nil, err
	}
	credentials.SetRevocations(options.Revocations)
	options.BufferBytes = cmp.Or(options.BufferBytes, DefaultBufferBytes)
	options.Nodes, options.Witnesses = slices.Clone(options.Nodes), slices.Clone(options.Witnesses)
	shared := &cluster{options: options, extraLinkLimit: maxExtraLinks, dialer: &transport.Dialer{Credentials: credentials, Cluster: options.Cluster, LogKind: options.LogKind}}
	shared.view.Store(&view{candidates: options.Nodes})
	return shared, nil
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
		c.learnLocation(location)
	}
	return location, err
}

// learnLocation adopts location if it is from a newer epoch.
func (c *cluster) learnLocation(location *wire.Location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.view.Load()
	if location.Epoch <= previous.Epoch || len(location.Members) == 0 {
		return
	}
	next := &view{Location: *location, termTime: previous.termTime}
	if next.Term != previous.Term {
		next.termTime = time.Now()
	}
	add := func(endpoint Endpoint) {
		if _, isKnown := next.findEndpoint(endpoint.Name); !isKnown {
			next.candidates = append(next.candidates, endpoint)
		}
	}
	add(location.Members[0].Endpoint)
	for _, member := range location.Members {
		if member.Name == location.SwitchoverTarget {
			add(member.Endpoint)
		}
	}
	for _, member := range location.Members {
		add(member.Endpoint)
	}
	for _, seed := range c.options.Nodes {
		add(seed)
	}
	c.view.Store(next)
}

func (v *view) findEndpoint(name string) (Endpoint, bool) {
	index := v.getRank(name)
	if index == len(v.candidates) {
		return Endpoint{}, false
	}
	return v.candidates[index], true
}

func (v *view) isPrimary(name string) bool { return len(v.Members) > 0 && v.Members[0].Name == name }

func (v *view) getFailureTimeout() time.Duration {
	return cmp.Or(v.FailureTimeout, topology.NewPolicy(topology.HistoryWindow{}).FailureTimeout)
}
