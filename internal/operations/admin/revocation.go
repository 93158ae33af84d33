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

// presenterTimeout is how long a revocation waits for a process to show its certificate.
const presenterTimeout = 2 * time.Second

// guardRevocation refuses to revoke the requester's own certificate, or one that a reachable member or witness presents.
func (c *Client) guardRevocation(ctx context.Context, change topology.Change, configuration *topology.Configuration) error {
	serial, isSerial := topology.NormalizeSerial(change.Revocation.Serial)
	if isSerial && serial == change.Certificate || !isSerial && change.Revocation.Name == change.Actor {
		return topology.Refuse("this would revoke the certificate that you are using; run `epochlog cert renew %s`, then `epochlog cert revoke --serial %s`",
			change.Actor, change.Certificate)
	}
	if !isSerial {
		return nil
	}
	if name := c.findPresenter(ctx, configuration, serial); name != "" {
		return topology.Refuse("%s still uses that certificate, and would be cut off; run `epochlog cert renew %[1]s` and install the bundle first", name)
	}
	return nil
}

// findPresenter returns the name of a reachable member or witness that presents the certificate
// with the given serial number, or "".
func (c *Client) findPresenter(ctx context.Context, configuration *topology.Configuration, serial string) string {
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
