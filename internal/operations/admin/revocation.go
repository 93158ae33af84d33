package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// presenterTimeout is how long a revocation waits for a process to show its certificate.
	presenterTimeout = 2 * time.Second
	// presenterRelayMargin is the time for a request to another witness, beyond that witness's presenterTimeout.
	presenterRelayMargin = 500 * time.Millisecond
)

// guardRevocation refuses to revoke the requester's own certificate, or one that a reachable member or witness presents.
func (c *Client) guardRevocation(ctx context.Context, change topology.Change, configuration *topology.View) error {
	serial, isSerial := topology.NormalizeSerial(change.Revocation.Serial)
	if isSerial && serial == change.Certificate || !isSerial && change.Revocation.Name == change.Actor {
		return topology.Refuse("this would revoke the certificate that you are using; run `epochlog cert renew %s`, then `epochlog cert revoke --serial %s`",
			change.Actor, change.Certificate)
	}
	if !isSerial {
		return nil
	}
	// A process that this witness cannot reach may still be serving, so the others look for it too.
	ctx, cancel := context.WithTimeout(ctx, presenterTimeout+presenterRelayMargin)
	defer cancel()
	names := make([]string, len(configuration.Witnesses))
	var requests sync.WaitGroup
	for index, witness := range configuration.Witnesses {
		requests.Go(func() {
			var process ProcessStatus
			if c.callEndpoint(ctx, requestTimeout, witness.Address, PathProcess+"?find_serial="+serial, nil, &process) == nil {
				names[index] = process.Presenter
			}
		})
	}
	name := c.FindPresenter(ctx, configuration, serial)
	requests.Wait()
	return refusePresenter(cmp.Or(name, cmp.Or(names...)))
}

// guardRevocationAtCaller covers a process that the caller reaches and no witness does.
func (c *Client) guardRevocationAtCaller(ctx context.Context, change topology.Change) error {
	serial, isSerial := topology.NormalizeSerial(change.Revocation.Serial)
	if change.Kind != topology.KindRevoke || !isSerial {
		return nil
	}
	// Without a configuration, submitting the change reports the error.
	if configuration, err := c.GetConfiguration(ctx); err == nil && !slices.Contains(configuration.Revocations, topology.Revocation{Serial: serial}) {
		return refusePresenter(c.FindPresenter(ctx, configuration, serial))
	}
	return nil
}

// refusePresenter returns nil if name is empty.
func refusePresenter(name string) error {
	if name == "" {
		return nil
	}
	return topology.Refuse("%s still uses that certificate, and would be cut off; run `epochlog cert renew %[1]s` and install the bundle first", name)
}

// FindPresenter returns the name of a reachable member or witness that presents the certificate
// with the given serial number, or "".
func (c *Client) FindPresenter(ctx context.Context, configuration *topology.View, serial string) string {
	ctx, cancel := context.WithTimeout(ctx, presenterTimeout)
	defer cancel()
	c.GetHTTPClient().CloseIdleConnections() // They keep the certificate of their handshake.
	endpoints := slices.Concat(ListNodeEndpoints(configuration), ListWitnessEndpoints(configuration))
	names := make([]string, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			if server, err := identifyServer(ctx, c.GetHTTPClient(), endpoint.Address); err == nil && server.Serial == serial {
				names[index] = server.Name
				cancel()
			}
		})
	}
	requests.Wait()
	return cmp.Or(names...)
}

func identifyServer(ctx context.Context, client *http.Client, address string) (pki.Identity, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/livez", nil)
	if err != nil {
		return pki.Identity{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return pki.Identity{}, err
	}
	defer response.Body.Close()
	return pki.IdentifyPeer(response.TLS)
}

// describeRevocation states what a revocation by name covers: nothing records every certificate of a name.
func (p planner) describeRevocation() {
	if name := p.change.Revocation.Name; name != "" {
		p.addNote("this covers every certificate of %s so far; 'epochlog cert renew %[1]s' restores its access", name)
	}
}
