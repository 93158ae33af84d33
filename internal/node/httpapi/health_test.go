package httpapi

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func startHealthListener(t *testing.T, node *fakeNode) string {
	return "http://" + startListener(t, func(ctx context.Context, listener net.Listener) error {
		return ServeHealth(ctx, listener, NewNodeHealthHandler(node))
	})
}

func TestProbes(t *testing.T) {
	confirm := func(context.Context) (wire.Bounds, error) { return wire.Bounds{}, nil }
	refuse := func(context.Context) (wire.Bounds, error) {
		return wire.Bounds{}, wire.NewError(wire.CodeNotPrimary, "not primary")
	}
	hang := func(ctx context.Context) (wire.Bounds, error) {
		<-ctx.Done()
		return wire.Bounds{}, ctx.Err()
	}
	primary := wire.NodeStatus{Role: topology.RolePrimary, Readable: true, Primary: &wire.PrimaryStatus{Writable: true}}
	newStandby := func(role topology.Role, isReadable bool, staleness time.Duration) *fakeNode {
		return &fakeNode{status: wire.NodeStatus{Role: role, Readable: isReadable, Lag: wire.Lag{Staleness: staleness}}, onGetBounds: refuse}
	}
	paths := [...]string{"/livez", "/readyz", "/primary", "/standby", "/standby?max_lag=1s"}
	for name, test := range map[string]struct {
		node     *fakeNode
		expected [len(paths)]int
	}{
		"primary":         {&fakeNode{status: primary, onGetBounds: confirm}, [...]int{200, 200, 200, 503, 503}},
		"cut-off primary": {&fakeNode{status: primary, onGetBounds: hang}, [...]int{200, 200, 503, 503, 503}},
		"synchronous":     {newStandby(topology.RoleSync, true, 0), [...]int{200, 200, 503, 200, 200}},
		"lagging":         {newStandby(topology.RoleAsync, true, 2*time.Second), [...]int{200, 200, 503, 200, 503}},
		"unknown lag":     {newStandby(topology.RoleAsync, true, wire.UnknownStaleness), [...]int{200, 200, 503, 200, 503}},
		"unconfirmed":     {newStandby(topology.RoleAsync, false, 0), [...]int{200, 503, 503, 503, 503}},
		"joining":         {newStandby(topology.RoleJoining, false, 0), [...]int{200, 503, 503, 503, 503}},
		"removed":         {newStandby("", false, 0), [...]int{200, 503, 503, 503, 503}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, healthURL := startFixture(t, test.node), startHealthListener(t, test.node)
			for index, path := range paths {
				expected := test.expected[index]
				if actual := server.get(t, path).status; actual != expected {
					t.Errorf("status of %s is %d, expected %d", path, actual, expected)
				}
				plain := sendRequest(t, http.DefaultClient, http.MethodGet, healthURL+path, "", nil)
				if plain.status != expected || plain.body != http.StatusText(expected)+"\n" {
					t.Errorf("health listener answers %s with %d %q, expected only status %d", path, plain.status, plain.body, expected)
				}
			}
		})
	}
}

func TestHealthListenerServesOnlyProbes(t *testing.T) {
	healthURL := startHealthListener(t, &fakeNode{})
	for path, expected := range map[string]int{
		"/": 404, "/metrics": 404, "/v1/records": 404, "/v1/status": 404, "/openapi.yaml": 404,
		"/standby?maxlag=1s": 400, "/standby?max_lag=soon": 400,
	} {
		if actual := sendRequest(t, http.DefaultClient, http.MethodGet, healthURL+path, "", nil).status; actual != expected {
			t.Errorf("status of %s is %d, expected %d", path, actual, expected)
		}
	}
}
