package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxLinkAppends leaves room for a link's Locate and GetBounds.
const maxLinkAppends = wire.MaxLinkRequests - 2

// link is the share of a connection that carries one session.Link. No other link of the
// connection ever has its ID, so an answer that arrives after it has closed reaches none.
type link struct {
	*session.Link
	client     *Client
	connection *connection
	id         wire.LinkSelect
	// isReady is true while the link is in sender.ready.
	isReady bool
	// unanswered holds the appends that count against the node's limits for a link, and unansweredBytes their sum.
	unanswered        []sentAppend
	unansweredBytes   int
	unansweredStorage [1]sentAppend // As group.writableStorage.
}

type sentAppend struct {
	sequence     ids.Sequence
	payloadBytes int
}

func getLink(opened *session.Link) *link {
	l, _ := opened.Connection.(*link)
	return l
}

// openLink adds a link to the group's connection to its node, which it dials if there is none.
func (c *Client) openLink(opened *session.Link) {
	n := c.connections[opened.Endpoint]
	if n == nil {
		ctx, cancel := context.WithCancel(context.Background())
		n = &connection{group: c.group, cluster: c.cluster, endpoint: opened.Endpoint, close: cancel, links: map[wire.LinkSelect]*link{}}
		c.connections[opened.Endpoint], n.ready = n, n.readyStorage[:0]
		go n.run(ctx)
	}
	l := &link{Link: opened, client: c, connection: n, id: wire.LinkSelect{Log: opened.Log, Serial: n.linkCount}}
	opened.Connection, n.links[l.id], l.unanswered = l, l, l.unansweredStorage[:0]
	if n.linkCount++; l.id == n.inputID {
		n.inputLink = l
	}
	if n.isConnected {
		c.joined = append(c.joined, l)
	}
}

// close also closes the connection if l was its last link, or if it is as silent as l.
func (l *link) close(lastMessage wire.Message) {
	n := l.connection
	if delete(n.links, l.id); n.inputLink == l {
		n.inputLink = nil
	}
	silenceTime, hasExpired := l.GetSilenceTime()
	switch {
	case len(n.links) == 0 && lastMessage != nil:
		n.retire()
		n.closeAfter(l, lastMessage)
	case len(n.links) == 0 && len(n.queuedFrames) > 0: // They may include the last messages of other links.
		n.retire()
		n.closeAfter(l, wire.Signal(wire.TypeLinkClose))
	case len(n.links) == 0:
		n.retire()
		n.close()
	case hasExpired && !n.inputTime.After(silenceTime):
		n.retire()
		n.closeCause = fmt.Errorf("no answer for any log for %s", time.Since(silenceTime).Round(time.Millisecond))
		n.close()
	case n.isConnected && lastMessage != nil:
		n.queueMessages(l, lastMessage, wire.Signal(wire.TypeLinkClose))
	case n.isConnected:
		n.queueMessages(l, wire.Signal(wire.TypeLinkClose))
	}
}

// hasRequest reports whether l has an append that it may send. A link that shares its
// connection stays within the node's limits, at which the node would stop reading for all.
func (l *link) hasRequest() bool {
	isFull := l.unansweredBytes >= wire.MaxLinkBytes || len(l.unanswered) >= maxLinkAppends
	return (!isFull || len(l.connection.links) == 1) && l.client.session.HasRequest(l.Link)
}

// markReady gives l a turn at its connection's writer, if it has a request.
func (l *link) markReady() {
	if l.isReady || !l.hasRequest() {
		return
	}
	n := l.connection
	l.isReady, n.ready = true, append(n.ready, l)
	if !n.isWritable {
		n.isWritable, n.group.writable = true, append(n.group.writable, n)
	}
}

func (l *link) takeRequest() (request wire.Append, ok bool) {
	if !l.hasRequest() {
		return request, false
	}
	if request, ok = l.client.session.NextRequest(l.Link); ok {
		l.unanswered = append(l.unanswered, sentAppend{request.Sequence, len(request.Payload)})
		l.unansweredBytes += len(request.Payload)
	}
	return request, ok
}

func (l *link) handleResult(result wire.AppendResult) {
	if index := slices.IndexFunc(l.unanswered, func(sent sentAppend) bool { return sent.sequence == result.Sequence }); index >= 0 {
		l.unansweredBytes -= l.unanswered[index].payloadBytes
		l.unanswered = slices.Delete(l.unanswered, index, index+1)
	}
	if result.Message != "" {
		result.Message = l.client.log.addLogFlag(result.Message)
	}
	l.client.session.HandleResult(l.Link, result)
}
