package bench

import (
	"context"
	"math"
	"sync"
)

// NoOffset is the offset that a Writer reports if its system has no dense
// record numbers. Verification then checks everything but the offsets.
const NoOffset uint64 = math.MaxUint64

// Target is a system under load.
type Target interface {
	// Connect opens the connection with the given index. The Writer's appends
	// must fail once ctx ends. Calls are concurrent.
	Connect(ctx context.Context, index int) (Writer, error)
}

// Writer is one connection. It must be safe for concurrent use.
type Writer interface {
	// Append starts one atomic append and does not block. It calls done once,
	// with the first record's offset, and may use records until then. An error
	// counts as unknown unless it matches client.ErrRefused. Only a failure may
	// be reported before Append returns on the same goroutine.
	Append(records [][]byte, done func(offset uint64, err error))
	// Close is called after every append has completed.
	Close()
}

// Source is implemented by a Target whose records can be read back.
type Source interface {
	// GetEnd returns an offset above that of every saved record.
	GetEnd(ctx context.Context) (uint64, error)
	// Follow visits the records at and after from, in order, until ctx ends.
	Follow(ctx context.Context, from uint64, visit func(offset uint64, data []byte)) error
}

// MultiLogTarget is a Target whose connections go to the logs that Options.ActiveLogs selects.
type MultiLogTarget interface {
	Target
	// GetSource returns the log with the given index.
	GetSource(logIndex int) Source
}

// listSources returns nothing if the records of target cannot be read back.
func listSources(target Target, logCount int) (sources []Source) {
	switch target := target.(type) {
	case MultiLogTarget:
		for index := range logCount {
			sources = append(sources, target.GetSource(index))
		}
	case Source:
		sources = append(sources, target)
	}
	return sources
}

// blockingWriter adapts a driver that has only a blocking append.
type blockingWriter struct {
	appendRecords func(records [][]byte) (uint64, error)
	release       func()
	mutex         sync.Mutex
	queue         []queuedAppend
	idleCount     int
}

type queuedAppend struct {
	records [][]byte
	done    func(uint64, error)
}

// NewBlockingWriter returns a Writer that makes at most concurrency calls of
// appendRecords at a time, queues the rest, and calls release when closed.
func NewBlockingWriter(concurrency int, appendRecords func(records [][]byte) (uint64, error), release func()) Writer {
	return &blockingWriter{appendRecords: appendRecords, release: release, idleCount: concurrency}
}

func (w *blockingWriter) Append(records [][]byte, done func(uint64, error)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, queuedAppend{records: records, done: done})
	if w.idleCount > 0 {
		w.idleCount--
		go w.drainQueue()
	}
}

func (w *blockingWriter) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		next := w.queue[0]
		w.queue = w.queue[1:]
		w.mutex.Unlock()
		next.done(w.appendRecords(next.records))
		w.mutex.Lock()
	}
	w.idleCount++
}

func (w *blockingWriter) Close() { w.release() }
