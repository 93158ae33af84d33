package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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

// connection is a group's socket to one node, for the links of all its logs. The cluster's readers read it, and
// send.go writes it.
type connection struct {
	group    *group
	cluster  *cluster
	endpoint Endpoint
	// close ends the dial, or closes the socket. closeCause, if set, is why.
	close       context.CancelFunc
	closeCause  error
	isConnected bool

	links map[wire.LinkSelect]*link
	// linkCount includes the links that have closed.
	linkCount wire.LinkSerial

	input  *bufio.Reader
	frames *wire.Reader
	// inputID is the link that the node has selected, and inputLink is nil unless that is open.
	inputID   wire.LinkSelect
	inputLink *link
	// lastRefusal is the last frame, if that was an Error for no open link. It then says why the connection ends.
	lastRefusal error
	// inputTime is when a frame last arrived while the connection had several links.
	inputTime time.Time
	sender
}

// retire makes the group's next link to the node dial again.
func (n *connection) retire() {
	if n.group.connections[n.endpoint] == n {
		delete(n.group.connections, n.endpoint)
	}
}

// run dials, and then handles the node's frames until the connection fails.
func (n *connection) run(ctx context.Context) {
	shared := n.cluster
	if !shared.descriptors.acquire(ctx, shared.ExtraLinkLimit) {
		return
	}
	releaseDescriptor := func() { shared.descriptors.add(1) }
	conn, err := shared.dialNode(ctx, n.endpoint, wire.ServiceClient)
	if err != nil {
		releaseDescriptor()
		n.reportFailure(err)
		return
	}
	n.input = bufio.NewReaderSize(conn, replyBufferBytes)
	n.frames = wire.NewReader(n.input)
	startReading := shared.readers.add(conn, releaseDescriptor, func() (isOpen bool) {
		err := n.readFrames(conn)
		if isOpen = errors.Is(err, transport.ErrWouldBlock); !isOpen {
			n.reportFailure(err)
		}
		return isOpen
	})
	context.AfterFunc(ctx, func() { conn.Close() })
	n.group.mutex.Lock()
	n.idleSocket, n.isConnected = conn, true
	for _, l := range n.links {
		l.client.session.HandleConnected(l.Link)
	}
	n.group.mutex.Unlock()
	startReading()
}

func (n *connection) reportFailure(err error) {
	n.group.mutex.Lock()
	defer n.group.unlockGroup()
	n.retire()
	n.isConnected, err = false, cmp.Or(n.closeCause, n.lastRefusal, err)
	if _, isInvalid := errors.AsType[*pki.InvalidServerError](err); isInvalid {
		err = session.NodeCertificateError{Cause: err}
	}
	cause, isRejected := describeEOF(err), isRejection(err)
	for _, l := range slices.Collect(maps.Values(n.links)) {
		l.client.session.HandleLinkError(l.Link, cause, isRejected)
		l.client.collectWork()
	}
}

// readFrames runs the callbacks of each result itself, which saves a thread wake-up.
func (n *connection) readFrames(conn *transport.Conn) (err error) {
	for g := n.group; err == nil; {
		frameType, body, readErr := n.frames.ReadFrame(maxReplyBytes)
		if errors.Is(readErr, transport.ErrWouldBlock) {
			return readErr
		} else if err := n.cluster.revocations.checkConnection(conn); err != nil {
			return err
		}
		g.mutex.Lock()
		if len(n.links) > 1 {
			n.inputTime = time.Now()
		}
		err = n.handleFrame(frameType, body, readErr)
		// Sending only after the last buffered result makes larger requests.
		for err == nil && hasWholeFrame(n.input) {
			err = n.handleFrame(n.frames.ReadFrame(maxReplyBytes))
		}
		if g.claimDelivery() {
			g.deliverCallbacks()
		}
		g.sendAndUnlock()
	}
	return err
}

func hasWholeFrame(buffered *bufio.Reader) bool {
	data, _ := buffered.Peek(buffered.Buffered())
	return wire.HasFrame(data)
}

// handleFrame takes the results of ReadFrame. An error ends the connection.
func (n *connection) handleFrame(frameType wire.Type, body []byte, readErr error) error {
	if readErr != nil {
		if _, isAnswer := errors.AsType[*wire.Error](readErr); !isAnswer || frameType != wire.TypeError {
			return readErr
		}
	}
	l := n.inputLink
	n.lastRefusal = nil
	switch {
	case frameType == wire.TypeLinkSelect:
		selected, err := wire.ParseLinkSelect(body)
		if err == nil {
			n.inputID, n.inputLink = *selected, n.links[*selected]
		}
		return err
	case frameType == wire.TypeKeepalive: // The requests of the other links wait behind the upload.
		for _, other := range n.links {
			other.client.session.HandleKeepalive(other.Link, other == l)
		}
		return nil
	case l != nil:
		defer l.client.collectWork()
		return l.handleFrame(frameType, body, readErr)
	case frameType == wire.TypeLocation && n.inputID == wire.LinkSelect{}:
		location, err := n.cluster.parseLocation(n.endpoint.Name, body)
		if err == nil {
			n.cluster.LearnLocation(time.Now(), location)
		}
		return err
	default:
		n.lastRefusal = readErr
		return nil
	}
}

func (l *link) handleFrame(frameType wire.Type, body []byte, refusal error) error {
	s := l.client.session
	switch frameType { //nolint:exhaustive // A client connection carries no other type.
	case wire.TypeError:
		return s.HandleBounds(l.Link, Bounds{}, l.client.log.adaptRefusal(refusal))
	case wire.TypeAppendResult:
		result, err := wire.ParseAppendResult(body)
		if err == nil {
			l.handleResult(result)
		}
		return err
	case wire.TypeLocation:
		location, err := l.client.cluster.parseLocation(l.Endpoint.Name, body)
		if err == nil {
			s.HandleLocation(l.Link, location)
		}
		return err
	case wire.TypeBounds:
		bounds, err := wire.ParseJSON[Bounds](body)
		if err != nil {
			return err
		}
		return s.HandleBounds(l.Link, *bounds, nil)
	default:
		return fmt.Errorf("frame type %d is not valid on a client connection", frameType)
	}
}
