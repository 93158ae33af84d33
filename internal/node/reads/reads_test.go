package reads

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNode is a Replica whose whole log is saved.
type testNode struct {
	*Service
	t        *testing.T
	view     atomic.Pointer[readview.View]
	archived archiver.View
	store    hangingStore
	// isFailureVolatile stands for a disk that has yet to store a failed read of the archive.
	isFailureVolatile bool
}

func startNode(t *testing.T) *testNode {
	t.Helper()
	t.Parallel()
	return openNode(t)
}

// openNode is startNode for a synctest bubble, which allows no t.Parallel.
func openNode(t *testing.T) *testNode {
	t.Helper()
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data"})
	require.NoError(t, err)
	n := &testNode{t: t}
	n.Service = NewService(n, log, NewLimits(traffic.NewLimiters(time.Now)), Metrics{prometheus.NewGauge(prometheus.GaugeOpts{}), prometheus.NewCounter(prometheus.CounterOpts{})})
	n.appendBatch(record.KindCheckpoint, 0, new(record.Checkpoint).AppendTo)
	t.Cleanup(func() {
		if !n.limits.ordinary.bytes.TryAcquire(ordinaryReadBudgetBytes) || !n.limits.large.bytes.TryAcquire(largeReadBudgetBytes) ||
			!n.limits.ArchiveBudget.TryAcquire(archive.BudgetBytes) {
			t.Error("a read budget is still in use")
		}
		require.NoError(t, log.Close())
	})
	return n
}

func (*testNode) GetLifetime() context.Context { return context.Background() }

func (n *testNode) GetReadView() *readview.View { return n.view.Load() }

func (n *testNode) FetchRecords(context.Context, history.Forward, wire.ReadRequest, func(*wire.ReadData) error) error {
	return errors.ErrUnsupported // The node has no peer.
}

func (n *testNode) GetArchiveView() archiver.View { return n.archived }

func (n *testNode) ReportArchiveRead(error) bool { return !n.isFailureVolatile }

func (n *testNode) GetBounds(context.Context) (wire.Bounds, error) { return wire.Bounds{}, nil }

func (n *testNode) appendBatch(kind record.Kind, recordCount int, appendBody func([]byte) []byte) {
	state := n.log.GetState()
	header := record.Header{PreviousChecksum: state.LastChecksum, RecordCount: recordCount, Term: 1, Start: state.End, Kind: kind}
	require.NoError(n.t, errors.Join(n.log.Append(record.Seal(appendBody(make([]byte, record.HeaderSize)), header).Bytes), n.log.Flush()))
	n.view.Store(&readview.View{Saved: n.log.GetState().End})
	n.WakeReaders(n.GetReadView())
}

// saveRecord gives each record a segment of its own.
func (n *testNode) saveRecord(data []byte) ids.Offset {
	n.appendBatch(record.KindRecords, 1, (&record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(data)}).AppendTo)
	n.appendBatch(record.KindCheckpoint, 0, (&record.Checkpoint{Terms: n.log.GetState().Terms}).AppendTo)
	return n.log.GetState().End.Offset - 1
}

// moveToArchive archives and releases all records.
func (n *testNode) moveToArchive() {
	handle, err := archive.Create(n.t.Context(), &n.store, archive.Identity{ID: "id", Cluster: "cluster"})
	require.NoError(n.t, err)
	state := n.log.GetState()
	task := archive.Task{ReadClock: time.Now, Branch: archive.Branch{Terms: state.Terms, Kind: topology.LogKindRecords}, Saved: state.End.Position}
	require.NoError(n.t, archive.NewUploader(nil).Advance(n.t.Context(), handle, n.log, &task))
	n.log.Release(state.LastCheckpoint.Position)
	n.archived.Log = handle.GetLog(state.Terms)
}

func makeRecord(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8)}).Read(data)
	return data
}

// callbackSink is a wire.ReadSink without output.
type callbackSink func(*wire.ReadData)

func (c callbackSink) Encode(data *wire.ReadData, _ io.Writer) error {
	c(data)
	return nil
}

func (callbackSink) Send([]byte) error { return nil }

// stallingSink is a native reader that has no timeout. It stalls at its first
// full piece until resumed is closed, and passes all output to received.
type stallingSink struct {
	frameSink
	stalledCount *atomic.Int64
	resumed      <-chan struct{}
	hasStalled   bool
	received     io.Writer
}

func (s *stallingSink) Send(piece []byte) error {
	if len(piece) == sendPieceBytes && !s.hasStalled {
		s.hasStalled = true
		s.stalledCount.Add(1)
		<-s.resumed
	}
	_, err := s.received.Write(piece)
	return err
}

// stalledReaders are reads of the whole log. The output is that of an early one
// whose lease is not pinned.
type stalledReaders struct {
	resume func()
	errs   []error
	output bytes.Buffer
}

// stallReaders returns once every reader has stalled inside a message. Their
// resume returns once they have ended.
func (n *testNode) stallReaders(readerCount int, request wire.ReadRequest) *stalledReaders {
	var stalledCount atomic.Int64
	var reading sync.WaitGroup
	resumed, readers := make(chan struct{}), &stalledReaders{errs: make([]error, readerCount)}
	readers.resume = sync.OnceFunc(func() {
		close(resumed)
		reading.Wait()
	})
	n.t.Cleanup(readers.resume)
	for index := range readerCount {
		sink := &stallingSink{stalledCount: &stalledCount, resumed: resumed, received: io.Discard}
		if index == min(maxPinnedLeases, readerCount-1) {
			sink.received = &readers.output
		}
		reading.Go(func() { readers.errs[index] = n.Read(n.t.Context(), request, sink) })
		require.WaitUntil(n.t, testTimeout, "the early readers have stalled", func() bool { return stalledCount.Load() > int64(min(index, maxPinnedLeases)) })
	}
	require.WaitUntil(n.t, testTimeout, "every reader has stalled", func() bool { return stalledCount.Load() == int64(readerCount) })
	return readers
}

// decodeRecords verifies a stream of frames, and returns its records.
func decodeRecords(t *testing.T, stream *bytes.Buffer) (records [][]byte) {
	t.Helper()
	for frames := wire.NewReader(stream); stream.Len() > 0; {
		_, body, err := frames.ReadFrame(wire.MaxFrameBytes)
		require.NoError(t, err)
		data, err := wire.ParseReadData(body)
		require.NoError(t, err)
		for batch, err := range record.Batches(data.Batches) {
			require.NoError(t, err)
			require.NoError(t, batch.Verify())
			for _, stored := range batch.Records() {
				records = append(records, slices.Clone(stored))
			}
		}
	}
	return records
}

func TestStalledReadersKeepNoBudgetFromOthersAndResume(t *testing.T) {
	for name, test := range map[string]struct {
		recordBytes, readerCount int
		isArchived               bool
	}{
		"ordinary messages":       {readChunkBytes - 1000, 300, false},
		"large messages":          {8 << 20, 14, false},
		"archived messages":       {readChunkBytes - 1000, archive.BudgetBytes/readChunkBytes + 10, true},
		"large archived messages": {8 << 20, 14, true},
	} {
		checkReaders := func(t *testing.T) {
			n := openNode(t)
			expected := [][]byte{makeRecord(test.recordBytes), makeRecord(test.recordBytes - 1)}
			for _, data := range expected {
				n.saveRecord(data)
			}
			if test.isArchived {
				n.moveToArchive()
			}
			readers := n.stallReaders(test.readerCount, wire.ReadRequest{})
			n.saveRecord([]byte("later"))
			var output bytes.Buffer
			require.NoError(t, n.Read(t.Context(), wire.ReadRequest{}, &stallingSink{hasStalled: true, received: &output}))
			require.Equal(t, "the records of another reader", decodeRecords(t, &output), append(slices.Clone(expected), []byte("later")))
			readers.resume()
			for _, err := range readers.errs {
				require.NoError(t, err)
			}
			if actual := decodeRecords(t, &readers.output); !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Fatalf("the %d records of a resumed reader differ from the %d expected", len(actual), len(expected))
			}
			time.Sleep(2 * maxWakeupInterval) // The goroutine of WakeReaders must end within the bubble.
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, checkReaders) // On a busy machine, a thousand readers wait for a processor until their reads of the archive time out.
		})
	}
}

func TestReaderLearnsOfADamagedObjectOnlyOnceThatIsDurable(t *testing.T) {
	n := startNode(t)
	failure := &archive.UnreadableError{Cause: archive.ErrDamaged}
	for isVolatile, expected := range map[bool]wire.Code{true: wire.CodeUnavailable, false: wire.CodeDamaged} {
		n.isFailureVolatile = isVolatile
		refusal, _ := errors.AsType[*wire.Error](n.explainArchiveFailure(t.Context(), &n.archived, &readview.View{}, failure))
		require.Equal(t, "code", refusal.Code, expected)
	}
}

func TestMessageOfReleasedLogIsNotResumed(t *testing.T) {
	n := startNode(t)
	n.saveRecord(makeRecord(20 << 20))
	n.saveRecord(makeRecord(20 << 20))
	last := n.saveRecord([]byte("last"))
	readers := n.stallReaders(2, wire.ReadRequest{Count: 1}) // The second takes the lease of the first.
	start, err := n.log.Seek(last)
	require.NoError(t, err)
	n.log.Release(start.Position)
	readers.resume()
	require.ErrorIs(t, readers.errs[0], wire.ErrIncompleteMessage)
}

// followLog returns the offset that a following reader has reached. The reader
// calls onMessage first.
func (n *testNode) followLog(onMessage func(*wire.ReadData)) *atomic.Uint64 {
	var next atomic.Uint64
	var reading sync.WaitGroup
	n.t.Cleanup(reading.Wait)
	reading.Go(func() {
		err := n.Read(n.t.Context(), wire.ReadRequest{Follow: true}, callbackSink(func(data *wire.ReadData) {
			onMessage(data)
			next.Store(uint64(data.To))
		}))
		if n.t.Context().Err() == nil {
			n.t.Errorf("the reader failed: %v", err)
		}
	})
	return &next
}

func TestFollowingReaderGetsEveryRecordWhileOthersOccupyTheDisk(t *testing.T) {
	n := startNode(t)
	var actual, expected [][]byte
	next := n.followLog(func(data *wire.ReadData) {
		for batch, err := range record.Batches(data.Batches) {
			if err != nil {
				t.Error(err)
			}
			for _, stored := range batch.Records() {
				actual = append(actual, slices.Clone(stored))
			}
		}
	})
	appendRecord := func(length int) {
		expected = append(expected, makeRecord(length))
		offset := n.saveRecord(expected[len(expected)-1])
		require.WaitUntil(t, testTimeout, "the reader has the record", func() bool { return ids.Offset(next.Load()) > offset })
	}
	appendRecord(1)
	appendRecord(3 << 20)
	appendRecord(2)
	require.NoError(t, n.limits.diskReads.Acquire(t.Context(), maxConcurrentReads))
	for index := range 40 {
		appendRecord([]int{0, 1000, 40 << 10, 600 << 10}[index%4] + index)
	}
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the reader's %d records differ from the %d expected", len(actual), len(expected))
	}
}
