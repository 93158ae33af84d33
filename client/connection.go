package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxReplyBytes bounds a frame on a connection; the largest is a Location.
	maxReplyBytes = 1 << 20
	// replyBufferBytes holds the results of a whole window of requests.
	replyBufferBytes = 2048
)

// connection is the socket of a session.Link. The cluster's readers read it, and
// send.go writes it.
type connection struct {
	client *Client
	link   *session.Link
	// close ends the dial, or closes the socket.
	close  context.CancelFunc
	input  *bufio.Reader
	frames *wire.Reader
	sender
}

func getConnection(link *session.Link) *connection {
	opened, _ := link.Connection.(*connection)
	return opened
}

// run dials, and then handles the node's frames until the connection fails.
func (n *connection) run(ctx context.Context) {
	c := n.client
	if !c.cluster.descriptors.acquire(ctx, c.cluster.ExtraLinkLimit) {
		return
	}
	releaseDescriptor := func() { c.cluster.descriptors.add(1) }
	conn, err := c.cluster.dialNode(ctx, n.link.Endpoint, wire.ServiceClient)
	if err != nil {
		releaseDescriptor()
		n.reportFailure(err)
		return
	}
	n.input = bufio.NewReaderSize(conn, replyBufferBytes)
	n.frames = wire.NewReader(n.input)
	startReading := c.cluster.readers.add(conn, releaseDescriptor, func() (isOpen bool) {
		err := n.readFrames(conn)
		if isOpen = errors.Is(err, transport.ErrWouldBlock); !isOpen {
			n.reportFailure(err)
		}
		return isOpen
	})
	context.AfterFunc(ctx, func() { conn.Close() })
	c.mutex.Lock()
	n.idleSocket = conn
	c.session.HandleConnected(n.link)
	c.mutex.Unlock()
	startReading()
}

func (n *connection) reportFailure(err error) {
	c := n.client
	c.mutex.Lock()
	defer c.unlock()
	if _, isInvalid := errors.AsType[*pki.InvalidServerError](err); isInvalid {
		err = session.NodeCertificateError{Cause: err}
	}
	c.session.HandleLinkError(n.link, describeEOF(err), isRejection(err))
}

// readFrames runs the callbacks of each result itself, which saves a thread wake-up.
func (n *connection) readFrames(conn *transport.Conn) (err error) {
	for c := n.client; err == nil; {
		frameType, body, readErr := n.frames.ReadFrame(maxReplyBytes)
		if errors.Is(readErr, transport.ErrWouldBlock) {
			return readErr
		} else if err := c.cluster.revocations.checkConnection(conn); err != nil {
			return err
		}
		c.mutex.Lock()
		err = n.handleFrame(frameType, body, readErr)
		// Sending only after the last buffered result makes larger requests.
		for err == nil && hasWholeFrame(n.input) {
			err = n.handleFrame(n.frames.ReadFrame(maxReplyBytes))
		}
		if c.claimDelivery() {
			c.deliverCallbacks()
		}
		c.sendAndUnlock()
	}
	return err
}

func hasWholeFrame(buffered *bufio.Reader) bool {
	data, _ := buffered.Peek(buffered.Buffered())
	return wire.HasFrame(data)
}

// handleFrame takes the results of ReadFrame. An error ends the connection.
func (n *connection) handleFrame(frameType wire.Type, body []byte, readErr error) error {
	s := n.client.session
	if readErr != nil {
		if _, isAnswer := errors.AsType[*wire.Error](readErr); isAnswer && frameType == wire.TypeError {
			return s.HandleBounds(n.link, Bounds{}, readErr)
		}
		return readErr
	}
	switch frameType { //nolint:exhaustive // A client connection carries no other type.
	case wire.TypeAppendResult:
		result, err := wire.ParseAppendResult(body)
		if err == nil {
			s.HandleResult(n.link, result)
		}
		return err
	case wire.TypeLocation:
		location, err := n.client.cluster.parseLocation(n.link.Endpoint.Name, body)
		if err == nil {
			s.HandleLocation(n.link, location)
		}
		return err
	case wire.TypeBounds:
		bounds, err := wire.ParseJSON[Bounds](body)
		if err != nil {
			return err
		}
		return s.HandleBounds(n.link, *bounds, nil)
	case wire.TypeKeepalive:
		s.HandleKeepalive(n.link)
		return nil
	default:
		return fmt.Errorf("frame type %d is not valid on a client connection", frameType)
	}
}
