package linkemulator

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// relayConnection serves one connection that source opened.
func (e *Emulator) relayConnection(source Host, dialer *net.TCPConn) {
	ctx, cancel := context.WithCancel(e.lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = dialer.Close() })

	target, known := e.readTarget(dialer)
	if !known {
		_, _ = dialer.Write([]byte{replyRefused}) // the emulator is not an open proxy
		return
	}
	if e.directLocal && source.Site == target.Site {
		_, _ = dialer.Write([]byte{replyDirect})
		return
	}
	outbound := path{emulator: e, source: source, target: target}
	inbound := path{emulator: e, source: target, target: source}
	listener := connectTarget(ctx, dialer, outbound, inbound)
	if listener == nil {
		_, _ = dialer.Write([]byte{replyRefused})
		return
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	_, _ = dialer.Write([]byte{replyConnected})

	// Once both ends have closed, data behind a partition has no receiver.
	bothClosed, abandon := context.WithCancel(ctx)
	defer abandon()
	var closedCount atomic.Int32
	reportClosed := func() {
		if closedCount.Add(1) == 2 {
			abandon()
		}
	}
	var directions sync.WaitGroup
	for _, direction := range []*pipe{newPipe(outbound, dialer, listener), newPipe(inbound, listener, dialer)} {
		directions.Go(func() { direction.receiveSegments(ctx, reportClosed) })
		directions.Go(func() { direction.deliverSegments(ctx, bothClosed.Done()) })
	}
	directions.Wait()
}

// readTarget reads the address line, and nothing after it.
func (e *Emulator) readTarget(dialer io.Reader) (target Host, known bool) {
	line := make([]byte, maxAddressBytes)
	for length := range line {
		if _, err := io.ReadFull(dialer, line[length:length+1]); err != nil {
			break
		}
		if line[length] == '\n' {
			value, _ := e.hosts.Load(string(line[:length]))
			target, known = value.(Host)
			break
		}
	}
	return target, known
}

// connectTarget emulates the TCP handshake, which takes a round trip and needs
// both directions. It returns nil if the target refuses or the dialer gives up.
func connectTarget(ctx context.Context, dialer *net.TCPConn, outbound, inbound path) *net.TCPConn {
	ctx, stopWatching := watchForClose(ctx, dialer)
	defer stopWatching()
	var timer preciseTimer
	defer timer.close()
	crossPath := func(direction *path) bool {
		timer.sleepUntil(ctx, time.Now().Add(direction.getRoute().channel.sampleDelay()))
		return direction.waitUntilOpen(ctx.Done())
	}
	if !crossPath(&outbound) || !inbound.waitUntilOpen(ctx.Done()) {
		return nil
	}
	connection, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", outbound.target.Address)
	crossed := crossPath(&inbound)
	if err != nil {
		return nil
	}
	if !crossed {
		_ = connection.Close()
		return nil
	}
	return connection.(*net.TCPConn)
}

// watchForClose returns a context that ends when a dialer that is waiting for
// its reply closes the connection.
func watchForClose(ctx context.Context, dialer *net.TCPConn) (watched context.Context, stop func()) {
	watched, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer cancel()
		_, _ = dialer.Read(make([]byte, 1))
	}()
	return watched, func() {
		_ = dialer.SetReadDeadline(time.Unix(1, 0))
		<-finished
		_ = dialer.SetReadDeadline(time.Time{})
	}
}
