package bench

import (
	"context"
	"math"
	"sync"

	"github.com/epochlog/epochlog/client"
)

// LogTarget is an epochlog cluster, as a Target and a Source. Each Writer is a
// Pipeline, on a Client of its own unless ShareClients says otherwise.
type LogTarget struct {
	// ReadOptions selects the node from which records are read back.
	ReadOptions client.ReadOptions
	root        *client.Client
	// The Writers with an index below sharingCount use the shared clients.
	shared       []*client.Client
	sharingCount int
	// firstRangeCount is the number of records in the first range of Follow, or 0 for 1. Each range costs a TLS handshake.
	firstRangeCount uint64
}

// NewLogTarget returns a LogTarget, which the caller must close.
func NewLogTarget(options client.Options) (*LogTarget, error) {
	options.BufferBytes = math.MaxInt // Run bounds the memory, and Writer.Append must not block.
	root, err := client.New(options)
	if err != nil {
		return nil, err
	}
	return &LogTarget{root: root}, nil
}

// ShareClients makes the first writerCount Writers share clientCount clients, as
// the goroutines of an application do. It must precede Run.
func (t *LogTarget) ShareClients(writerCount, clientCount int) {
	t.sharingCount = writerCount
	for range clientCount {
		t.shared = append(t.shared, t.root.Clone())
	}
}

// Close releases the connections that are not one Writer's.
func (t *LogTarget) Close() {
	for _, shared := range t.shared {
		shared.Close()
	}
	t.root.Close()
}

// Connect implements Target.
func (t *LogTarget) Connect(ctx context.Context, index int) (Writer, error) {
	if index < t.sharingCount {
		shared := t.shared[index%len(t.shared)]
		if err := shared.Connect(ctx); err != nil {
			return nil, err
		}
		return &logWriter{pipeline: shared.NewPipeline(ctx), release: func() {}}, nil
	}
	return connectWriter(ctx, t.root.Clone())
}

// connectWriter returns a Writer that owns its client.
func connectWriter(ctx context.Context, owned *client.Client) (Writer, error) {
	if err := owned.Connect(ctx); err != nil {
		owned.Close()
		return nil, err
	}
	return &logWriter{pipeline: owned.NewPipeline(ctx), release: owned.Close}, nil
}

// GetEnd implements Source.
func (t *LogTarget) GetEnd(ctx context.Context) (uint64, error) {
	bounds, err := t.root.GetBounds(ctx)
	return uint64(bounds.SavedOffset), err
}

type logWriter struct {
	pipeline *client.Pipeline
	release  func()
}

// callbackAdapter converts the type of the offset without allocating a closure
// for each append.
type callbackAdapter struct {
	done     func(uint64, error)
	complete func(client.Offset, error)
}

var adapterPool sync.Pool

func newCallbackAdapter(done func(uint64, error)) *callbackAdapter {
	adapter, isPooled := adapterPool.Get().(*callbackAdapter)
	if !isPooled {
		adapter = new(callbackAdapter)
		adapter.complete = func(offset client.Offset, err error) {
			done := adapter.done
			adapterPool.Put(adapter)
			done(uint64(offset), err)
		}
	}
	adapter.done = done
	return adapter
}

func (w *logWriter) Append(records [][]byte, done func(uint64, error)) {
	if err := w.pipeline.Append(newCallbackAdapter(done).complete, records...); err != nil {
		done(0, err)
	}
}

func (w *logWriter) Close() {
	_ = w.pipeline.Close() // Each append has reported its own outcome.
	w.release()
}
