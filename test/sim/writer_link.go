package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// dialTimeout is that of transport.Dialer.
const dialTimeout = 10 * time.Second

var errConnectionLost = errors.New("the connection was lost")

// writerDriver implements session.Driver for one session of a writer.
type writerDriver struct {
	writer  *writer
	session *session.Session
	// timerCount identifies the timer that is running.
	timerCount int
}

func (d *writerDriver) ReadClock() time.Time { return d.writer.readClock() }

func (d *writerDriver) SetTimer(deadline time.Time) {
	d.timerCount++
	timer := d.timerCount
	// A slow clock fires early, which a Session answers with another timer.
	d.writer.schedule(deadline.Sub(d.ReadClock())+time.Microsecond, func() {
		if timer == d.timerCount {
			d.session.HandleTimer()
			d.writer.advanceProducer()
		}
	})
}

func (d *writerDriver) OpenLink(link *session.Link) {
	opened := &writerLink{writerDriver: d, link: link}
	link.Connection = opened
	opened.socket = d.writer.dial(link.Endpoint, opened, func(shell *hostShell, accepted *socket) socketHandler {
		return &nodeSession{shell: shell, sim: d.writer.sim, socket: accepted}
	})
	d.writer.schedule(dialTimeout, func() {
		if !opened.isConnected {
			opened.handleClosed()
		}
	})
}

func (*writerDriver) SendMessage(link *session.Link, message wire.Message) {
	getWriterLink(link).socket.send(message, 0)
}

func (d *writerDriver) CloseLink(link *session.Link, lastMessage wire.Message) {
	if lastMessage != nil {
		d.writer.releaseCount++
		d.SendMessage(link, lastMessage)
	}
	getWriterLink(link).socket.close()
}

func (d *writerDriver) FetchConfiguration(witness wire.Endpoint) {
	w, s := d.writer, d.writer.sim
	source := s.resolveEndpoint(witness)
	if source == nil {
		return
	}
	w.schedule(6*s.drawLatency(w.host, source), func() {
		if running := source.getWitness(); running != nil && !running.isPaused && running.configuration != nil && s.isReachable(w.host, source) && s.isReachable(source, w.host) {
			s.count("client asked a witness")
			d.handleWitnessAnswer(running)
			w.advanceProducer()
		}
	})
}

// handleWitnessAnswer stands for a linearizable read where the witness lacks the log.
func (d *writerDriver) handleWitnessAnswer(source *witnessShell) {
	s := d.writer.sim
	if found := source.core.FindLogByID(s.id); found != nil && !found.IsDeleted {
		d.session.HandleConfiguration(found)
	} else if s.isDeleted() && source.core.GetStatus().Quorum {
		s.count("client learned of a deletion")
		d.session.HandleDeletion()
	}
}

func (d *writerDriver) ReportConnect(node string) {
	d.writer.sim.trace(d.writer.host, "appends go to %s", node)
}

func (d *writerDriver) ReportLinkError(node string, err error) {
	d.writer.sim.trace(d.writer.host, "the link to %s failed: %v", node, err)
	if !errors.Is(err, errConnectionLost) {
		d.writer.sim.count("silent client link was replaced")
	}
}

func (d *writerDriver) ReportRetry(error, time.Duration) { d.writer.sim.count("client backed off") }

func (*writerDriver) ReportUploadProgress() {}

// writerLink is the writer's end of a connection.
type writerLink struct {
	*writerDriver
	link        *session.Link
	socket      *socket
	isConnected bool
	heardAt     time.Duration
}

func getWriterLink(link *session.Link) *writerLink {
	opened, _ := link.Connection.(*writerLink)
	return opened
}

func (l *writerLink) handleWritable() {
	if !l.isConnected {
		l.isConnected = true
		l.session.HandleConnected(l.link)
	}
}

func (l *writerLink) handleClosed() {
	l.session.HandleLinkError(l.link, errConnectionLost, false)
	l.writer.advanceProducer()
}

func (l *writerLink) handleMessage(message any) bool {
	var err error
	l.heardAt = l.writer.sim.now
	switch message := message.(type) {
	case wire.Location:
		l.session.HandleLocation(l.link, &message)
	case wire.AppendResult:
		l.session.HandleResult(l.link, message)
	case wire.Bounds:
		err = l.session.HandleBounds(l.link, message, nil)
	case *wire.Error:
		err = l.session.HandleBounds(l.link, wire.Bounds{}, message)
	}
	if err != nil {
		l.writer.sim.fail(checkAppends, "%s rejects a node's answer: %v", l.writer.host, err)
	}
	l.writer.advanceProducer()
	return true
}

// advanceProducer sends what the session has to send, and runs its completions.
func (w *writer) advanceProducer() {
	link := w.session.GetActiveLink()
	for link != nil {
		message, found := w.session.NextRequest(link)
		if !found {
			break
		}
		message.Payload = slices.Clone(message.Payload)
		getWriterLink(link).socket.send(message, len(message.Payload))
	}
	for _, completion := range w.producer.TakeCompletions(nil) {
		completion.Done.Complete(completion.Outcome)
	}
}

// resetSilentLink models a firewall that resets a connection after resetTimeout
// without an answer. The writer then retries while the first copy is on its way.
func (w *writer) resetSilentLink() {
	link := w.session.GetActiveLink()
	switch {
	case link == nil:
	case w.producer.GetInFlightCount() == 0:
		getWriterLink(link).heardAt = w.sim.now
	case w.sim.now-getWriterLink(link).heardAt > w.resetTimeout:
		w.disconnect()
	}
}

// disconnect breaks the link to the primary.
func (w *writer) disconnect() { getWriterLink(w.session.GetActiveLink()).handleClosed() }
