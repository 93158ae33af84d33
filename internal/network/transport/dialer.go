package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Dialer opens connections to the nodes and witnesses of one cluster.
type Dialer struct {
	Credentials *pki.Credentials
	Cluster     ids.ClusterID
	// Address is where this process accepts connections, if it does.
	Address string
	// LogKind is what a client declares in its Hello, if anything.
	LogKind topology.LogKind
	// Proxy, if set, is the URL of a proxy, such as socks5://HOST:PORT, through which to dial.
	Proxy string
	// GetConfiguration, on a data node, returns the newest configuration that it knows, or nil.
	GetConfiguration func() *topology.View
	// CheckServer, if set, may refuse a server whose certificate Credentials has accepted.
	CheckServer func(ctx context.Context, server pki.Identity) error
}

// Dial connects to endpoint and sends the Hello. An endpoint without a name matches any server
// of the cluster. ctx bounds only the dial, which also has timeouts of its own.
//
// The error matches syscall.ECONNREFUSED only if nothing listens at the address, and is a
// *wire.Error if the server's certificate is not the expected one. The server's refusal of this
// side arrives as the error of the first ReadFrame.
func (d *Dialer) Dial(ctx context.Context, endpoint wire.Endpoint, service wire.Service) (*Conn, error) {
	connection, err := d.dialTCP(ctx, endpoint.Address)
	if err != nil {
		return nil, err
	}
	return d.openService(ctx, connection, endpoint, service)
}

// openService is Dial on a TCP connection that is already open. It closes it on failure.
func (d *Dialer) openService(ctx context.Context, plain net.Conn, endpoint wire.Endpoint, service wire.Service) (*Conn, error) {
	connection, peer, err := d.runHandshake(ctx, plain, endpoint, nativeProtocol)
	if err != nil {
		return nil, err
	}
	conn := &Conn{
		tlsConn: connection, Peer: peer, Frames: wire.NewReader(connection),
		Hello: wire.Hello{Protocol: service.GetProtocolVersion(), Cluster: d.Cluster, Service: service, Address: d.Address, LogKind: d.LogKind},
	}
	conn.Hello.Versions = selectVersions(service, d.GetConfiguration)
	if service != wire.ServiceControl && peer.Role != pki.RoleNode {
		err = wire.NewError(wire.CodeForbidden, "%s at %s is a %s, but the %s service needs a data node", peer.Name, endpoint.Address, peer.Role, service)
	} else {
		err = wire.WriteMessage(conn, &conn.Hello) // Fits the empty socket buffer, so it cannot block.
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// NewHTTPClient returns a client for "https://ADDRESS/..." that accepts any node or witness of
// the cluster. It uses no proxy and follows no redirect.
func (d *Dialer) NewHTTPClient() *http.Client { return d.NewHTTPClientFor("") }

// NewHTTPClientFor is NewHTTPClient, but accepts only the server named serverName, unless that is empty.
func (d *Dialer) NewHTTPClientFor(serverName string) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return d.dialTLS(ctx, wire.Endpoint{Name: serverName, Address: address}, httpProtocol)
			},
			MaxIdleConnsPerHost: 64,
			IdleConnTimeout:     httpIdleTimeout / 2, // The client closes first, so no request meets a closing connection.
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func (d *Dialer) dialTLS(ctx context.Context, endpoint wire.Endpoint, protocol string) (net.Conn, error) {
	plain, err := d.dialTCP(ctx, endpoint.Address)
	if err != nil {
		return nil, err
	}
	secured, _, err := d.runHandshake(ctx, plain, endpoint, protocol)
	if err != nil {
		return nil, err
	}
	return secured, nil
}

func (d *Dialer) runHandshake(ctx context.Context, connection net.Conn, endpoint wire.Endpoint, protocol string) (*tls.Conn, pki.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialed, err := newSocket(connection)
	if err != nil {
		return nil, pki.Identity{}, err
	}
	config := d.Credentials.NewClientTLS(endpoint.Name)
	config.NextProtos = []string{protocol}
	isServer := d.Credentials.GetIdentity().Role.IsServer()
	if isServer {
		config.NextProtos = append(config.NextProtos, clusterHint)
		dialed.onClose = func() { d.Credentials.UntrackPeer(dialed) }
	}
	secured := tls.Client(dialed, config)
	var peer pki.Identity
	err = secured.HandshakeContext(ctx)
	if err == nil {
		state := secured.ConnectionState()
		peer, err = pki.IdentifyPeer(&state)
	}
	if err == nil && d.CheckServer != nil {
		err = d.CheckServer(ctx, peer)
	}
	if err == nil && isServer { // A client has no list of its connections, and checks them as it uses them.
		err = d.Credentials.TrackPeer(dialed, &peer)
	}
	if err != nil {
		_ = dialed.Close()
		return nil, pki.Identity{}, fmt.Errorf("TLS handshake with %s: %w", endpoint.Address, err)
	}
	return secured, peer, nil
}
