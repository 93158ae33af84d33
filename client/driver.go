package client

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// driver implements session.Driver. Its methods run under the group's mutex.
type driver struct{ *Client }

func (driver) ReadClock() time.Time { return time.Now() }

func (d driver) SetTimer(deadline time.Time) {
	if d.timer != nil {
		d.timer.Reset(time.Until(deadline))
		return
	}
	d.timer = time.AfterFunc(time.Until(deadline), func() {
		d.mutex.Lock()
		defer d.unlock()
		d.session.HandleTimer()
	})
}

func (d driver) OpenLink(link *session.Link) {
	d.cluster.addClient(d.Client)
	d.openLink(link)
}

func (d driver) SendMessage(link *session.Link, message wire.Message) {
	if locate, isLocate := message.(*wire.Locate); isLocate && locate.MinTerm > 0 {
		d.cluster.readers.expectBurst(2 * wire.MaxLocateWait) // A new term reaches all clones at once.
	}
	l := getLink(link)
	l.connection.queueMessages(l, message)
}

func (driver) CloseLink(link *session.Link, lastMessage wire.Message) {
	getLink(link).close(lastMessage)
}

func (d driver) FetchConfiguration(witness Endpoint) { go d.fetchConfiguration(d.lifetime, witness) }

func (d driver) ReportConnect(node string) {
	if hook := d.hooks.OnConnect; hook != nil {
		d.hookCalls = append(d.hookCalls, func() { hook(node) })
	}
}

func (d driver) ReportLinkError(node string, err error) {
	if hook := d.hooks.OnConnectionError; hook != nil {
		d.hookCalls = append(d.hookCalls, func() { hook(node, err) })
	}
}

func (d driver) ReportRetry(cause error, delay time.Duration) {
	if hook := d.hooks.OnRetry; hook != nil {
		d.hookCalls = append(d.hookCalls, func() { hook(cause, delay) })
	}
}

func (d driver) ReportUploadProgress() {
	if hook := d.hooks.OnUploadProgress; hook != nil {
		d.hookCalls = append(d.hookCalls, hook)
	}
}
