package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// WrongServerError reports that an address leads to a revoked server of this cluster, or to another than
// the expected one. It says nothing about the caller's certificate, or about other addresses.
type WrongServerError struct{ cause error }

func (e *WrongServerError) Error() string { return e.cause.Error() }

func (e *WrongServerError) Unwrap() error { return e.cause }

// InvalidServerError reports that a server's certificate has expired or has no trusted issuer. Other servers may have valid ones.
type InvalidServerError struct{ cause error }

func (e *InvalidServerError) Error() string { return e.cause.Error() }

func (e *InvalidServerError) Unwrap() error { return e.cause }

// verificationError is a *wire.Error that keeps the cause from package x509.
type verificationError struct{ answer, cause error }

func (e *verificationError) Error() string { return e.answer.Error() }

func (e *verificationError) Unwrap() []error { return []error{e.answer, e.cause} }

// NewServerTLS returns a configuration that requires a client certificate of this cluster.
// It leaves revocation to TrackPeer, so that the client can be told the reason.
func (c *Credentials) NewServerTLS() *tls.Config {
	config := newBaseConfig()
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection verifies it.
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.getSnapshot().certificate, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.verifyPeer(&state, x509.ExtKeyUsageClientAuth)
		return err
	}
	return config
}

// NewClientTLS returns a configuration that accepts only the node or witness of this cluster
// named serverName, or any of them if serverName is empty. A handshake that refuses the server
// fails with a *wire.Error.
func (c *Credentials) NewClientTLS(serverName string) *tls.Config {
	config := newBaseConfig()
	// The default verification checks a host name against fixed roots. VerifyConnection
	// replaces it, to check the identity against the current roots.
	config.InsecureSkipVerify = true
	// Clients reconnect by the thousand, so they use the cheapest key exchange. Links between
	// servers are few and cross sites, so they keep Go's post-quantum default.
	if !c.GetIdentity().Role.IsServer() {
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.getSnapshot().certificate, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		server, err := c.verifyPeer(&state, x509.ExtKeyUsageServerAuth)
		switch {
		case errors.Is(err, &wire.Error{Code: wire.CodeForbidden}):
			return &InvalidServerError{err}
		case err != nil:
			return err
		case !server.Role.IsServer():
			return wire.NewError(wire.CodeForbidden, "the server's certificate %s has role %s, expected node or witness", server.Name, server.Role)
		case serverName != "" && server.Name != serverName:
			return &WrongServerError{wire.NewError(wire.CodeForbidden, "the server is %s %s, expected %s", server.Role, server.Name, serverName)}
		}
		return c.CheckServer(server)
	}
	return config
}

// CheckServer returns a *WrongServerError if the server's certificate is revoked.
func (c *Credentials) CheckServer(server Identity) error {
	if err := c.revocations.checkIdentity(server); err != nil {
		return &WrongServerError{err}
	}
	return nil
}

// newBaseConfig holds the settings of both sides; journal/tls.md has the measurements.
func newBaseConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// A ticket is useless in a failover, which moves clients to another server.
		SessionTicketsDisabled: true,
		// Small first records suit browsers. Here each one costs a system call.
		DynamicRecordSizingDisabled: true,
	}
}

func (c *Credentials) verifyPeer(state *tls.ConnectionState, usage x509.ExtKeyUsage) (Identity, error) {
	own := c.getSnapshot()
	peer, err := IdentifyPeer(state)
	if err == nil && peer.Cluster != own.identity.Cluster {
		return Identity{}, wire.NewError(wire.CodeWrongCluster, "%s %s belongs to cluster %.64q, but %s %s belongs to cluster %q",
			peer.Role, peer.Name, peer.Cluster, own.identity.Role, own.identity.Name, own.identity.Cluster)
	}
	if err == nil {
		err = own.verifier.verifyChain(state.PeerCertificates, usage)
	}
	if err != nil {
		return Identity{}, &verificationError{answer: wire.NewError(wire.CodeForbidden, "%v", err), cause: err}
	}
	return peer, nil
}
