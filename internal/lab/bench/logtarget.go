package bench

import (
	"context"
	"math"
	"sync"

	"github.com/epochlog/epochlog/client"
)

// LogTarget is an epochlog cluster, as a Target and a Source. Each connection
// is a Client of its own, with one Pipeline.
type LogTarget struct {
	// ReadOptions selects the node from which records are read back.
	ReadOptions client.ReadOptions
	root        *client.Client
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

// Close releases the connection that is not a Writer's.
func (t *LogTarget) Close() { t.root.Close() }

// Connect implements Target.
func (t *LogTarget) Connect(ctx context.Context, _ int) (Writer, error) {
	clone := t.root.Clone()
	if err := clone.Connect(ctx); err != nil {
		clone.Close()
		return nil, err
	}
	return &logWriter{client: clone, pipeline: clone.NewPipeline(ctx)}, nil
}

// GetEnd implements Source.
func (t *LogTarget) GetEnd(ctx context.Context) (uint64, error) {
	bounds, err := t.root.GetBounds(ctx)
	return uint64(bounds.SavedOffset), err
}

// Follow implements Source.
func (t *LogTarget) Follow(ctx context.Context, from uint64, visit func(uint64, []byte)) error {
	options := t.ReadOptions
	options.From, options.Follow = new(client.Offset(from)), true
	if from > 0 {
		options.MinOffset = new(client.Offset(from - 1))
	}
	reader := t.root.NewReader(options)
	defer reader.Close()
	for {
		record, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		visit(uint64(record.Offset), record.Data)
	}
}

type logWriter struct {
	client   *client.Client
	pipeline *client.Pipeline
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
	w.client.Close()
}
