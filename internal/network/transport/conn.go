// Package transport carries epochlog's connections over mutual TLS 1.3.
//
// A process has one port. The ALPN protocol "epochlog" selects the native protocol of package
// wire, and anything else is HTTP/1.1. Server admits connections, Dialer opens them, and Mesh
// keeps the control connections between nodes and witnesses open.
package transport

import (
	"bufio"
	"crypto/tls"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	nativeProtocol = "epochlog"
	httpProtocol   = "http/1.1"
	// clusterHint is offered, and never selected, in the ALPN list of a node or witness. It
	// moves the handshake ahead of those of clients, and grants nothing else.
	clusterHint = "epochlog-cluster"

	connectTimeout = 10 * time.Second
	// handshakeTimeout bounds the time from the TCP connection to the Hello.
	handshakeTimeout = 10 * time.Second
	drainTimeout     = time.Second
	maxHelloBytes    = 1 << 10
	bulkInputBytes   = 256 << 10
)

// tlsConn keeps the Write of crypto/tls, which bypasses the sender, within this package.
type tlsConn = tls.Conn

// Conn is an authenticated connection of the native protocol. Any goroutine may write to it,
// and one at a time may read.
type Conn struct {
	*tlsConn
	sender sender

	Peer   pki.Identity
	Hello  wire.Hello
	Frames *wire.Reader
}

// Close closes the socket without a TLS alert, whose write could block for seconds on a
// stalled peer. Frames carry their length, so the peer still detects a truncated one.
func (c *Conn) Close() error { return c.NetConn().Close() }

// BufferInput lets one system call read many TLS records, at the cost of bulkInputBytes of
// memory. It is for connections that receive log, and no other goroutine may be reading.
func (c *Conn) BufferInput() {
	if s := c.getSocket(); s.input == nil {
		s.input = bufio.NewReaderSize(unbufferedSocket{s}, bulkInputBytes)
	}
}

// Refuse sends failure as the last frame and closes the connection. It blocks for up to a
// second, and no other goroutine may be reading.
func (c *Conn) Refuse(failure *wire.Error) {
	defer time.AfterFunc(drainTimeout, func() { _ = c.Close() }).Stop()
	if wire.WriteMessage(c, failure) == nil {
		drainConnection(c.tlsConn)
	}
	_ = c.Close()
}

// drainConnection waits briefly for the peer to close first. Closing a socket that has unread
// input resets the connection, and the peer could lose the last message.
func drainConnection(connection *tls.Conn) {
	_ = connection.CloseWrite()
	_ = connection.SetReadDeadline(time.Now().Add(drainTimeout))
	_, _ = io.Copy(io.Discard, connection.NetConn())
}
