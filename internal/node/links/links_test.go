package links

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const testTimeout = 20 * time.Second

// testHost runs a Hub with a replica of the logs 0 and 1.
type testHost struct {
	*Hub
	t        *testing.T
	endpoint wire.Endpoint
	replicas [2]*testReplica
	// connectionCount counts the connections that it has accepted, and openCount those that remain.
	connectionCount, openCount atomic.Int64
	writeCount                 atomic.Int64

	mutex  sync.Mutex
	events []func(time.Time)
}

// testReplica reports its events as text. A message is an Ack, and its stamp is its content.
type testReplica struct {
	Machine
	end    Replica
	events chan string
	// accepted is the latest link from a peer.
	accepted     *replication.Link
	arrivalCount atomic.Int64
}

func (r *testReplica) Accept(string, any) *replication.Link {
	r.accepted = new(replication.Link)
	return r.accepted
}

func (r *testReplica) HandleConnected(*replication.Link)      { r.events <- "connected" }
func (r *testReplica) HandleSent(*replication.Frame)          {}
func (r *testReplica) HandleArrival(*replication.Link, int64) { r.arrivalCount.Add(1) }

func (r *testReplica) HandleMessage(_ time.Time, _ *replication.Link, message wire.Message) {
	if ship, isShip := message.(*wire.Ship); isShip {
		r.events <- fmt.Sprint(len(ship.Batches), " bytes")
		return
	}
	r.events <- fmt.Sprint(int(message.(*wire.Ack).Stamp))
}

func (r *testReplica) HandleClosed(_ time.Time, _ *replication.Link, cause error) {
	if errors.Is(cause, errSilent) {
		r.events <- "silent"
	} else {
		r.events <- "closed"
	}
}

func startHost(t *testing.T, authority *pkitest.Authority, name string) *testHost {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	h := &testHost{t: t, endpoint: wire.Endpoint{Name: name, Address: listener.Addr().String()}}
	pollers, err := poller.NewGroup(poller.Options{PollerCount: 1, FinishRound: func(int) { h.runEvents() }})
	require.NoError(t, err)
	for log := range h.replicas {
		r := &testReplica{events: make(chan string, 100)}
		r.end, h.replicas[log] = Replica{Machine: r, Log: ids.LogID(log), Encoder: new(frames.Encoder)}, r
	}
	credentials, logger := authority.IssueCredentials(pki.RoleNode, name), slog.New(slog.DiscardHandler)
	h.Hub = &Hub{
		Lifetime: t.Context(), Dialer: &transport.Dialer{Credentials: credentials, Cluster: authority.Cluster}, Pollers: pollers,
		Bandwidth: traffic.NewLimiters(time.Now), CreditBytes: 1 << 20, Logger: logger, Post: h.post,
		Start: func(work func()) { go work() }, CountSentBytes: func(float64) { h.writeCount.Add(1) },
		FindReplica: func(log ids.LogID) *Replica {
			if int(log) < len(h.replicas) {
				return &h.replicas[log].end
			}
			return nil
		},
	}
	server := &transport.Server{
		Credentials: credentials, Cluster: authority.Cluster, Logger: logger, HTTP: http.NotFoundHandler(),
		Services: map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceReplication: func(ctx context.Context, conn *transport.Conn) {
			h.connectionCount.Add(1)
			h.openCount.Add(1)
			defer h.openCount.Add(-1)
			h.ServeConn(ctx, conn)
		}},
	}
	var running sync.WaitGroup
	running.Go(pollers.Run)
	running.Go(func() {
		_ = server.Serve(t.Context(), listener)
		pollers.Stop()
	})
	t.Cleanup(running.Wait)
	return h
}

func startHosts(t *testing.T) (dialer, acceptor *testHost) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	return startHost(t, authority, "main-1"), startHost(t, authority, "main-2")
}

func (h *testHost) post(event func(time.Time)) {
	h.mutex.Lock()
	h.events = append(h.events, event)
	h.mutex.Unlock()
	h.Pollers.Wake(0)
}

func (h *testHost) runEvents() {
	h.mutex.Lock()
	events := h.events
	h.events = nil
	h.mutex.Unlock()
	for _, event := range events {
		event(time.Now())
	}
	h.Flush()
}

// call runs event on the committer, and waits for it.
func (h *testHost) call(event func(time.Time)) {
	done := make(chan struct{})
	h.post(func(now time.Time) {
		event(now)
		close(done)
	})
	<-done
}

func (h *testHost) requireEvents(log int, expected ...string) {
	h.t.Helper()
	for _, text := range expected {
		select {
		case event := <-h.replicas[log].events:
			require.Equal(h.t, fmt.Sprintf("event of log %d on %s", log, h.endpoint.Name), event, text)
		case <-time.After(testTimeout):
			h.t.Fatalf("log %d on %s has had no event, expected %q", log, h.endpoint.Name, text)
		}
	}
}

func (h *testHost) dial(log int, peer *testHost) *replication.Link {
	h.t.Helper()
	link := &replication.Link{Peer: peer.endpoint}
	h.call(func(now time.Time) { h.Dial(now, &h.replicas[log].end, link) })
	h.requireEvents(log, "connected")
	return link
}

func newFrame(link *replication.Link, content int) *replication.Frame {
	return &replication.Frame{Link: link, Message: &wire.Ack{Stamp: wire.Stamp(content)}}
}

func (h *testHost) send(link *replication.Link, content int) {
	h.call(func(now time.Time) { h.Send(now, newFrame(link, content)) })
}

func (h *testHost) answer(log, content int) {
	h.call(func(now time.Time) { h.Send(now, newFrame(h.replicas[log].accepted, content)) })
}

func TestLinksOfTwoLogsShareOneConnectionAndItsCredit(t *testing.T) {
	dialer, acceptor := startHosts(t)
	first, second := dialer.dial(0, acceptor), dialer.dial(1, acceptor)
	for content, link := range []*replication.Link{second, first, first, second} {
		dialer.send(link, content)
	}
	acceptor.requireEvents(0, "1", "2")
	acceptor.requireEvents(1, "0", "3")
	acceptor.answer(0, 4)
	acceptor.answer(1, 5)
	dialer.requireEvents(0, "4")
	dialer.requireEvents(1, "5")
	require.Equal(t, "connections", acceptor.connectionCount.Load(), 1)
	require.Equal(t, "the credit is shared", first.Window.Credit != nil && first.Window.Credit == second.Window.Credit, true)
}

func TestClosingALinkLeavesTheOthersAndTheLastEndsTheConnection(t *testing.T) {
	dialer, acceptor := startHosts(t)
	first, second := dialer.dial(0, acceptor), dialer.dial(1, acceptor)
	dialer.send(first, 1)
	dialer.send(second, 2)
	dialer.call(func(time.Time) { dialer.Close(first) })
	acceptor.requireEvents(0, "1", "closed")

	replacement := dialer.dial(0, acceptor)
	dialer.send(replacement, 3)
	acceptor.requireEvents(0, "3")
	// The acceptor closes it while a frame is on its way, which must not open another link.
	acceptor.call(func(time.Time) {
		dialer.send(replacement, 4)
		acceptor.Close(acceptor.replicas[0].accepted)
	})
	dialer.requireEvents(0, "closed")
	dialer.send(second, 5)
	acceptor.requireEvents(1, "2", "5")
	require.Equal(t, "events of the closed link", len(acceptor.replicas[0].events), 0)

	dialer.call(func(time.Time) { dialer.Close(second) })
	acceptor.requireEvents(1, "closed")
	require.WaitUntil(t, testTimeout, "the connection is closed", func() bool { return acceptor.openCount.Load() == 0 })
	require.Equal(t, "connections", acceptor.connectionCount.Load(), 1)
}

func TestLinkOfAnUnknownLogIsClosedAlone(t *testing.T) {
	dialer, acceptor := startHosts(t)
	dialer.replicas[1].end.Log = 7
	known, unknown := dialer.dial(0, acceptor), dialer.dial(1, acceptor)
	dialer.send(unknown, 1)
	dialer.requireEvents(1, "closed")
	dialer.send(known, 2)
	acceptor.requireEvents(0, "2")
}

func TestSilentConnectionIsReplacedForAllItsLinks(t *testing.T) {
	dialer, acceptor := startHosts(t)
	dialer.send(dialer.dial(0, acceptor), 1)
	acceptor.requireEvents(0, "1")
	link := &replication.Link{Peer: acceptor.endpoint}
	dialer.call(func(now time.Time) { dialer.Dial(now.Add(2*answerTimeout), &dialer.replicas[1].end, link) })
	dialer.requireEvents(0, "silent")
	dialer.requireEvents(1, "connected")
	dialer.send(link, 2)
	acceptor.requireEvents(1, "2")
	require.Equal(t, "connections", acceptor.connectionCount.Load(), 2)
}

func TestFailedDialStandsForAllLinksToItsPeer(t *testing.T) {
	dialer, acceptor := startHosts(t)
	peer := wire.Endpoint{Name: "main-3", Address: acceptor.endpoint.Address} // The certificate has another name.
	dialer.call(func(now time.Time) { dialer.Dial(now, &dialer.replicas[0].end, &replication.Link{Peer: peer}) })
	dialer.requireEvents(0, "closed")
	var failed, duringInterval, afterInterval *connection
	dialer.call(func(time.Time) {
		failed = dialer.dialed[peer]
		dialer.Dial(failed.redialAt.Add(-1), &dialer.replicas[1].end, &replication.Link{Peer: peer})
		duringInterval = dialer.dialed[peer]
		dialer.Dial(failed.redialAt, &dialer.replicas[1].end, &replication.Link{Peer: peer})
		afterInterval = dialer.dialed[peer]
	})
	dialer.requireEvents(1, "closed", "closed")
	require.Equal(t, "a new connection during redialInterval", duringInterval != failed, false)
	require.Equal(t, "a new connection after it", afterInterval != failed, true)
}

func TestSmallFramesOfOneRoundShareOneWrite(t *testing.T) {
	dialer, acceptor := startHosts(t)
	var links []*replication.Link
	var expected []string
	for content := range 20 {
		links, expected = append(links, dialer.dial(0, acceptor)), append(expected, fmt.Sprint(content))
	}
	dialer.call(func(now time.Time) {
		for content, link := range links {
			frame := newFrame(link, content)
			frame.GrantedBytes = content % 2 * 1000
			dialer.Send(now, frame)
		}
	})
	acceptor.requireEvents(0, expected...)
	dialer.call(func(time.Time) {}) // The write is counted after it is made.
	require.Equal(t, "writes", dialer.writeCount.Load(), 1)
}

func TestFrameIsSentAlthoughTheLastLinkClosesInItsRound(t *testing.T) {
	dialer, acceptor := startHosts(t)
	link := dialer.dial(0, acceptor)
	dialer.call(func(now time.Time) {
		dialer.Send(now, newFrame(link, 1))
		dialer.Close(link)
	})
	acceptor.requireEvents(0, "1", "closed")
}

func TestFramesBehindAnUnfinishedWriteKeepTheirOrder(t *testing.T) {
	dialer, acceptor := startHosts(t)
	links := []*replication.Link{dialer.dial(0, acceptor), dialer.dial(0, acceptor), dialer.dial(0, acceptor)}
	c := getChannel(links[0]).connection
	dialer.call(func(now time.Time) {
		c.batch.isBlocked = true
		for content, link := range links {
			dialer.Send(now, newFrame(link, content))
		}
		dialer.Close(links[1])
	})
	dialer.call(c.unblockBatch)
	acceptor.requireEvents(0, "0", "2")
}

// newLargeFrame gives the replica of log 0 a batch of over 2 MiB, and returns a frame of all its log.
func (h *testHost) newLargeFrame(link *replication.Link) *replication.Frame {
	log, err := wal.Open(wal.Options{FS: vfs.OS, Directory: h.t.TempDir()})
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = log.Close() })
	checkpoint := record.Seal(new(record.Checkpoint).AppendTo(make([]byte, record.HeaderSize)), record.Header{Term: 1, Kind: record.KindCheckpoint})
	entry := record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(make([]byte, 2<<20))}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), record.Header{
		Term: 1, Kind: record.KindRecords, RecordCount: 1, Start: checkpoint.End(), PreviousChecksum: checkpoint.Checksum,
	})
	require.NoError(h.t, log.Append(append(checkpoint.Bytes, batch.Bytes...)))
	h.call(func(time.Time) { h.replicas[0].end.Encoder.Log = log })
	return &replication.Frame{Link: link, Cursor: batch.Start.Position, Limit: batch.End().Position}
}

// startPausedFrame sends the first part of a frame of log 0. The others get no grant until resume.
func startPausedFrame(dialer, acceptor *testHost, link *replication.Link) (batchBytes int, resume func()) {
	var isPaused atomic.Bool
	isPaused.Store(true)
	pausedAt, frame := time.Now(), dialer.newLargeFrame(link)
	limiters := traffic.NewLimiters(func() time.Time {
		if isPaused.Load() {
			return pausedAt
		}
		return time.Now()
	})
	limiters.Network.Submit(&traffic.Request{IsExclusive: true, OnGrant: func() {}}) // No grant follows while the clock stands still.
	batchBytes, frame.GrantedBytes, frame.Priority = int(frame.Limit-frame.Cursor), 1000, traffic.NewPriority(traffic.ClassStandby)
	dialer.send(link, 1)
	acceptor.requireEvents(0, "1")
	dialer.call(func(now time.Time) {
		dialer.Bandwidth = limiters
		dialer.Send(now, frame)
	})
	require.WaitUntil(dialer.t, testTimeout, "the first part has arrived", func() bool { return acceptor.replicas[0].arrivalCount.Load() > 0 })
	return batchBytes, func() { isPaused.Store(false) }
}

func TestLargeFrameThatWaitsForGrantsDelaysNoOtherLog(t *testing.T) {
	dialer, acceptor := startHosts(t)
	large, small := dialer.dial(0, acceptor), dialer.dial(1, acceptor)
	batchBytes, resume := startPausedFrame(dialer, acceptor, large)
	dialer.send(small, 2)
	acceptor.requireEvents(1, "2")
	require.Equal(t, "messages of the large frame's log", len(acceptor.replicas[0].events), 0)
	resume()
	acceptor.requireEvents(0, fmt.Sprint(batchBytes, " bytes"))
}

func TestLargeCommitOvertakesALargeFrameThatWaitsForGrants(t *testing.T) {
	dialer, acceptor := startHosts(t)
	granted, awaited := dialer.dial(0, acceptor), dialer.dial(0, acceptor)
	dialer.send(awaited, 0)
	acceptor.requireEvents(0, "0")
	batchBytes, resume := startPausedFrame(dialer, acceptor, granted)
	dialer.call(func(now time.Time) {
		limit := getChannel(granted).frame.Limit
		dialer.Send(now, &replication.Frame{Link: awaited, Cursor: limit - ids.Position(batchBytes), Limit: limit})
	})
	acceptor.requireEvents(0, fmt.Sprint(batchBytes, " bytes"))
	resume()
	acceptor.requireEvents(0, fmt.Sprint(batchBytes, " bytes"))
}

func TestLinkThatClosesBetweenPartsLeavesTheConnection(t *testing.T) {
	dialer, acceptor := startHosts(t)
	large, small := dialer.dial(0, acceptor), dialer.dial(1, acceptor)
	dialer.send(small, 0)
	acceptor.requireEvents(1, "0")
	startPausedFrame(dialer, acceptor, large)
	dialer.call(func(time.Time) { dialer.Close(large) })
	acceptor.requireEvents(0, "closed")
	dialer.send(small, 2)
	acceptor.requireEvents(1, "2")

	replacement := dialer.dial(0, acceptor)
	dialer.send(replacement, 3)
	frame := dialer.newLargeFrame(replacement)
	batchBytes := frame.Limit - frame.Cursor
	dialer.call(func(now time.Time) { dialer.Send(now, frame) })
	acceptor.requireEvents(0, "3", fmt.Sprint(int(batchBytes), " bytes"))
	require.Equal(t, "connections", acceptor.connectionCount.Load(), 1)
}

func TestMalformedFrameEndsEveryLinkOfItsConnection(t *testing.T) {
	dialer, acceptor := startHosts(t)
	conn, err := dialer.Dialer.Dial(t.Context(), acceptor.endpoint, wire.ServiceReplication)
	require.NoError(t, err)
	defer conn.Close()
	for _, message := range []wire.Message{&wire.Ack{Stamp: 1}, &wire.LinkSelect{Log: 1, Serial: 1}, &wire.Ack{Stamp: 2}, wire.Signal(wire.TypeLinkSelect)} {
		require.NoError(t, wire.WriteMessage(conn, message))
	}
	acceptor.requireEvents(0, "1", "closed")
	acceptor.requireEvents(1, "2", "closed")
	_, _ = io.Copy(io.Discard, conn) // It returns only once the connection has ended.
}
