package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func makeRecord(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8)}).Read(data)
	return data
}

func encodeHeader(frameType wire.Type, bodyLength int) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(bodyLength)), byte(frameType))
}

// callbackSink is a wire.ReadSink without output.
type callbackSink func(*wire.ReadData)

func (c callbackSink) Encode(data *wire.ReadData, _ io.Writer) error {
	c(data)
	return nil
}

func (callbackSink) Send([]byte) error { return nil }

// readLog returns every saved record.
func (n *testNode) readLog() (records [][]byte) {
	n.t.Helper()
	require.NoError(n.t, n.Read(n.t.Context(), wire.ReadRequest{}, callbackSink(func(data *wire.ReadData) {
		for batch, err := range record.Batches(data.Batches) {
			require.NoError(n.t, err)
			for _, stored := range batch.Records() {
				records = append(records, slices.Clone(stored))
			}
		}
	})))
	return records
}

func (n *testNode) requireLog(expected ...[]byte) {
	n.t.Helper()
	if actual := n.readLog(); !slices.EqualFunc(actual, expected, bytes.Equal) {
		n.t.Fatalf("the log's %d records differ from the %d expected", len(actual), len(expected))
	}
}

func TestRequestIsResumedAtEveryByte(t *testing.T) {
	n := startNode(t)
	client, other := n.connect(wire.ServiceClient), n.connect(wire.ServiceClient)
	var expected [][]byte
	sendSplit := func(data []byte, index int) {
		frame := client.encodeAppend(data)
		client.send(frame[:index])
		// A round trip gives the poller the time to read the first part alone.
		other.send((&wire.GetBounds{}).AppendFrame(nil))
		other.receive(wire.TypeBounds)
		client.send(frame[index:])
		client.requireResult(wire.CodeOK)
		expected = append(expected, data)
	}
	for index := range wire.FrameHeaderSize + wire.AppendFixedBytes + 10 {
		sendSplit(makeRecord(10+index), index)
	}
	for index := range 16 {
		sendSplit(makeRecord(maxHeadBytes+index), maxHeadBytes+index)
		sendSplit(makeRecord(maxHeadBytes-wire.AppendFixedBytes-index), 100)
	}
	n.requireLog(expected...)
}

func TestConcurrentPipelinesStoreTheirOwnBytes(t *testing.T) {
	n := startNode(t)
	const clientCount, appendCount = 8, 3 * wire.MaxLinkRequests
	expected := make([][]byte, clientCount*appendCount)
	var running sync.WaitGroup
	for clientIndex := range clientCount {
		client := n.connect(wire.ServiceClient)
		var frames []byte
		records := make([][]byte, appendCount)
		for index := range records {
			records[index] = makeRecord(clientIndex + index*index%(2*maxHeadBytes))
			frames = append(frames, client.encodeAppend(records[index])...)
		}
		running.Go(func() { client.send(frames) })
		running.Go(func() {
			for range appendCount {
				result := client.requireResult(wire.CodeOK)
				expected[result.Offset] = records[result.Sequence-1]
			}
		})
	}
	running.Wait()
	n.requireLog(expected...)
}

func TestHalfClosedConnectionGetsItsResults(t *testing.T) {
	n := startNode(t)
	client := n.connect(wire.ServiceClient)
	release := n.occupyBudget()
	client.send(append(client.encodeAppend([]byte("first")), client.encodeAppend([]byte("second"))...))
	require.NoError(t, client.CloseWrite())
	n.waitForStage(stageQueued, 1)
	release()
	client.requireResult(wire.CodeOK)
	client.requireResult(wire.CodeOK)
	_ = client.awaitFailure()
}

func TestDisconnectionAtEachStageStoresNothing(t *testing.T) {
	n := startNode(t)
	for _, test := range []struct {
		stage     stage
		sentBytes int
	}{{stageHeader, 3}, {stageHead, 100}, {stageRest, 2 * maxHeadBytes}, {stageQueued, 2 * maxHeadBytes}} {
		release := func() {}
		if test.stage == stageQueued {
			release = n.occupy(n.uploads, maxUploadBytes)
		}
		client := n.connect(wire.ServiceClient)
		client.send(client.encodeAppend(makeRecord(3 * maxHeadBytes))[:test.sentBytes])
		n.waitForStage(test.stage, 1)
		client.Close()
		release()
		require.WaitUntil(n.t, testTimeout, "the session has ended", n.hasNoSession)
	}
	n.requireLog()
}

func TestOverloadRefusesAndKeepsTheConnection(t *testing.T) {
	n := startNode(t)
	small, large := n.connect(wire.ServiceClient), n.connect(wire.ServiceClient)
	release := n.stallBudget(n.unsaved, maxUnsavedBytes)
	small.send(small.encodeAppend([]byte("refused")))
	large.send(large.encodeAppend(makeRecord(3 * maxHeadBytes)))
	small.requireResult(wire.CodeOverloaded)
	large.requireResult(wire.CodeOverloaded)
	release()
	small.requireSaved([]byte("first"))
	large.requireSaved([]byte("second"))
	n.requireLog([]byte("first"), []byte("second"))
}

func TestStalledBodyYieldsItsBudget(t *testing.T) {
	n := startNode(t)
	data := makeRecord(4 * maxHeadBytes)
	// Leave room for one such append.
	n.occupy(n.uploads, maxUploadBytes-10*maxHeadBytes)
	stalled, other := n.connect(wire.ServiceClient), n.connect(wire.ServiceClient)
	frame := stalled.encodeAppend(data)
	stalled.send(frame[:2*maxHeadBytes])
	n.waitForStage(stageRest, 1)

	other.requireSaved(data)
	stalled.requireResult(wire.CodeOverloaded)
	stalled.send(frame[2*maxHeadBytes:])
	stalled.requireSaved([]byte("next"))
	n.requireLog(data, []byte("next"))
}

func TestClientThatReadsNoReplyStopsOnlyItself(t *testing.T) {
	n := startNode(t)
	blocked := n.connect(wire.ServiceClient)
	const requestCount = 60_000 // Their replies exceed the largest socket buffers.
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { blocked.send(bytes.Repeat((&wire.Locate{}).AppendFrame(nil), requestCount)) })
	require.WaitUntil(n.t, testTimeout, "the session is paused", func() bool {
		pausedCount := n.countSessions(func(c *session) bool {
			if c.requestCount > wire.MaxLinkRequests {
				t.Errorf("requestCount is %d, expected at most %d", c.requestCount, wire.MaxLinkRequests)
			}
			if len(c.replies) > 2*maxReplyBytes {
				t.Errorf("the session holds %d bytes of replies, expected at most %d", len(c.replies), 2*maxReplyBytes)
			}
			return c.isPaused && c.socket.HasUnsentOutput()
		})
		return pausedCount == 1
	})
	for index := range 6 {
		if offset := n.connect(wire.ServiceClient).requireSaved(nil); offset != ids.Offset(index) {
			t.Errorf("offset is %d, expected %d", offset, index)
		}
	}
	for range requestCount {
		blocked.receive(wire.TypeLocation)
	}
}

func TestInvalidAppendIsRefusedAndSkipped(t *testing.T) {
	n := startNode(t)
	client := n.connect(wire.ServiceClient)
	for bodyLength, expected := range map[int]wire.Code{
		wire.AppendFixedBytes: wire.CodeMalformed,
		3 * maxHeadBytes:      wire.CodeMalformed,
		wire.AppendFixedBytes + record.MaxPayloadBytes + 1: wire.CodeTooLarge,
	} {
		payload := record.Payload(bytes.Repeat([]byte{0xff}, bodyLength-wire.AppendFixedBytes))
		client.send((&wire.Append{Checksum: payload.ComputeChecksum(), Payload: payload}).AppendFrame(nil))
		client.requireResult(expected)
	}
	client.requireSaved([]byte("valid"))
	n.requireLog([]byte("valid"))
}

func TestInvalidFrameEndsTheConnectionWithItsCause(t *testing.T) {
	n := startNode(t)
	for _, test := range []struct {
		frame    []byte
		expected wire.Code
	}{
		{encodeHeader(wire.TypeShip, 0), wire.CodeMalformed},
		{encodeHeader(wire.TypeAppend, 0), wire.CodeMalformed},
		{encodeHeader(wire.TypeCloseProducer, 0), wire.CodeMalformed},
		{encodeHeader(wire.TypeAppend, wire.MaxFrameBytes+1), wire.CodeTooLarge},
		{encodeHeader(wire.TypeLocate, maxHeadBytes+1), wire.CodeMalformed},
		{append(encodeHeader(wire.TypeLocate, 1), '{'), wire.CodeMalformed},
	} {
		client := n.connect(wire.ServiceClient)
		client.send(append(test.frame, client.encodeAppend([]byte("after the error"))...))
		err := client.awaitFailure()
		if refusal, ok := errors.AsType[*wire.Error](err); !ok || refusal.Code != test.expected {
			t.Errorf("frame %x: error is %v, expected code %s", test.frame, err, test.expected)
		}
	}
	n.requireLog()
}

func TestStopEndsEveryConnection(t *testing.T) {
	n := startNode(t)
	partial, follower := n.connect(wire.ServiceClient), n.connect(wire.ServiceRead)
	partial.send(partial.encodeAppend(makeRecord(3 * maxHeadBytes))[:2*maxHeadBytes])
	n.waitForStage(stageRest, 1)
	follower.send((&wire.ReadRequest{Follow: true}).AppendFrame(nil))
	follower.receive(wire.TypeReadData)
	n.stop()
	_, _ = partial.awaitFailure(), follower.awaitFailure()
}

func TestReaderThatTakesNoDataStopsOnlyItself(t *testing.T) {
	n := startNode(t)
	writer, blocked := n.connect(wire.ServiceClient), n.connect(wire.ServiceRead)
	blocked.send((&wire.ReadRequest{Follow: true}).AppendFrame(nil))
	blocked.receive(wire.TypeReadData)
	// Each is larger than a reader's first reservation, and together than the socket buffers.
	expected := slices.Repeat([][]byte{makeRecord(1 << 20)}, 12)
	for _, data := range expected {
		writer.requireSaved(data)
	}
	n.requireLog(expected...)
}

func TestReleasedProducerIsForgotten(t *testing.T) {
	n := startNode(t)
	client := n.connect(wire.ServiceClient)
	frame := client.encodeAppend([]byte("a"))
	client.send(slices.Concat(frame, frame))
	for range 2 {
		require.Equal(t, "offset", client.requireResult(wire.CodeOK).Offset, 0)
	}
	client.send(append((&wire.CloseProducer{Producer: client.producer}).AppendFrame(nil), frame...))
	require.Equal(t, "offset after the release", client.requireResult(wire.CodeOK).Offset, 1)
}

func TestHeldLocatesShareOneAnswerAndDelayNoAppend(t *testing.T) {
	n := startNode(t)
	client, term := n.connect(wire.ServiceClient), n.GetLocation().Term
	held := (&wire.Locate{MinTerm: term + 1}).AppendFrame(nil)
	startedAt := time.Now()
	client.send(bytes.Repeat(held, 2*wire.MaxLinkRequests))
	client.requireSaved([]byte("a"))
	client.send(held) // In case the first ones have timed out.
	require.NoError(t, client.CloseWrite())
	location := must(wire.ParseJSON[wire.Location](client.receive(wire.TypeLocation)))(t)
	if elapsed := time.Since(startedAt); location.Term != term || elapsed < wire.MaxLocateWait {
		t.Errorf("the answer has term %d after %v, expected term %d after at least %v", location.Term, elapsed, term, wire.MaxLocateWait)
	}
	require.Equal(t, "end of the connection", client.awaitFailure(), io.EOF)
}
