package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLogLines = 4096
	// logDrainTimeout bounds the wait of an exiting process for a stalled reader of its log.
	logDrainTimeout = 2 * time.Second
)

// logQueue is a writer that never blocks: nodes and witnesses log on the threads that
// commit and vote. It drops and counts the lines that its output does not take.
type logQueue struct {
	lines        chan []byte
	droppedCount atomic.Int64
}

// Write implements io.Writer for one whole line.
func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// catchBrokenPipes keeps a write to a closed stderr from ending the process. Children would inherit signal.Ignore.
var catchBrokenPipes = sync.OnceFunc(func() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) })

func newTextHandler(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) }

// startLogger returns the logger of a service, which survives a stalled or closed output.
// stop writes the lines that are still queued.
func startLogger(output io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, stop func()) {
	catchBrokenPipes()
	queue, stopping, drained := &logQueue{lines: make(chan []byte, maxQueuedLogLines)}, make(chan struct{}), make(chan struct{})
	go func() {
		defer close(drained)
		queue.copyLines(output, slog.New(newHandler(output)), stopping)
	}()
	return slog.New(newHandler(queue)), func() {
		close(stopping)
		select {
		case <-drained:
		case <-time.After(logDrainTimeout):
		}
	}
}

// copyLines returns once stopping is closed and the queue is empty. directLogger writes to output.
func (q *logQueue) copyLines(output io.Writer, directLogger *slog.Logger, stopping <-chan struct{}) {
	for {
		select {
		case line := <-q.lines:
			if _, err := output.Write(line); err != nil {
				q.droppedCount.Add(1)
			} else if count := q.droppedCount.Swap(0); count > 0 {
				directLogger.Error("dropped log lines that stderr did not take", "line_count", count)
			}
		case <-stopping:
			if len(q.lines) == 0 {
				return
			}
		}
	}
}
