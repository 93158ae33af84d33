package producer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func newConnectedProducer() *Producer {
	p := New(ids.ProducerID{1}, 16<<20)
	p.Connect(7, 1<<20)
	return p
}

func submitRecord(t *testing.T, p *Producer, stream *Stream, expectedOffset ids.Offset, data string) {
	t.Helper()
	if err := p.Submit(stream, wire.Condition{ExpectedOffset: expectedOffset}, [][]byte{[]byte(data)}, nil); err != nil {
		t.Fatal(err)
	}
}

func TestOutcomeOfTransmissions(t *testing.T) {
	const lost = wire.CodeInternal // Stands for a connection that broke before the result.
	for name, test := range map[string]struct {
		results  []wire.AppendResult
		expected error
	}{
		"never sent":            {nil, ErrRefused},
		"always refused":        {[]wire.AppendResult{{Code: wire.CodeUnavailable}, {Code: wire.CodeNotPrimary}}, ErrRefused},
		"lost, then refused":    {[]wire.AppendResult{{Code: lost}, {Code: wire.CodeUnavailable}}, ErrUnknown},
		"deposed, then saved":   {[]wire.AppendResult{{Code: wire.CodeDeposed}, {Code: wire.CodeOK}}, nil},
		"expired, then saved":   {[]wire.AppendResult{{Code: wire.CodeExpired}, {Code: wire.CodeOK}}, nil},
		"lost, then expired":    {[]wire.AppendResult{{Code: lost}, {Code: wire.CodeExpired}}, ErrUnknown},
		"lost, conflict above":  {[]wire.AppendResult{{Code: lost}, {Code: wire.CodeConflict, Offset: 11}}, ErrRefused},
		"lost, conflict below":  {[]wire.AppendResult{{Code: lost}, {Code: wire.CodeConflict, Offset: 9}}, ErrUnknown},
		"only a conflict below": {[]wire.AppendResult{{Code: wire.CodeConflict, Offset: 9}}, ErrRefused},
	} {
		p, stream := newConnectedProducer(), new(Stream)
		submitRecord(t, p, stream, 10, "a")
		for _, result := range test.results {
			p.Resume()
			request, ok := p.Next()
			if !ok {
				t.Fatalf("%s: the request was not resent", name)
			}
			if result.Sequence = request.Sequence; result.Code == lost {
				p.Connect(7, 1<<20)
			} else {
				p.HandleResult(result)
			}
		}
		p.Cancel(stream, context.Canceled)
		if completions := p.TakeCompletions(nil); len(completions) != 1 || !errors.Is(completions[0].Err, test.expected) {
			t.Errorf("%s: completions are %v, expected one with %v", name, completions, test.expected)
		}
	}
}

func TestNotBeforeIsFixedOnceTheRequestMayBeStored(t *testing.T) {
	p := newConnectedProducer()
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	first, _ := p.Next()
	p.HandleResult(wire.AppendResult{Sequence: first.Sequence, Code: wire.CodeExpired, Offset: 50})
	p.Resume()
	second, _ := p.Next()
	p.Connect(90, 1<<20)
	third, _ := p.Next()
	if first.NotBefore != 7 || second.NotBefore != 50 || third.NotBefore != 50 {
		t.Fatalf("NotBefore is %d, %d and %d, expected 7, 50 and 50", first.NotBefore, second.NotBefore, third.NotBefore)
	}
}

func TestNotBeforeFollowsALogThatAnOverrideShortened(t *testing.T) {
	p := newConnectedProducer()
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	first, _ := p.Next()
	p.HandleResult(wire.AppendResult{Sequence: first.Sequence, Code: wire.CodeExpired, Offset: 3})
	p.Resume()
	if second, _ := p.Next(); second.NotBefore != 3 {
		t.Fatalf("NotBefore is %d, expected 3", second.NotBefore)
	}
}

func TestQueuedAppendsShareARequest(t *testing.T) {
	p, pipeline, canceled := newConnectedProducer(), &Stream{Ordered: true}, new(Stream)
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	submitRecord(t, p, canceled, wire.AnyOffset, "x")
	submitRecord(t, p, new(Stream), wire.AnyOffset, "b")
	submitRecord(t, p, pipeline, 5, "c")
	submitRecord(t, p, pipeline, 6, "d")
	submitRecord(t, p, pipeline, 9, "e")
	p.Cancel(canceled, context.Canceled)
	for _, expected := range []string{"\x01a\x01b", "\x01c\x01d", "\x01e"} {
		if request, _ := p.Next(); string(request.Payload) != expected {
			t.Fatalf("payload is %q, expected %q", request.Payload, expected)
		}
	}
}

func TestWindowIsBounded(t *testing.T) {
	p, sentCount := newConnectedProducer(), 0
	for range 2 * wire.MaxUnresolvedAppends {
		submitRecord(t, p, new(Stream), wire.AnyOffset, string(make([]byte, MaxSharedBytes)))
	}
	for ; p.HasNext(); sentCount++ {
		p.Next()
	}
	p.HandleResult(wire.AppendResult{Sequence: 2})
	if sentCount != wire.MaxUnresolvedAppends || p.HasNext() || p.HasCompletions() {
		t.Fatalf("sent %d requests, expected %d and no progress before the oldest result", sentCount, wire.MaxUnresolvedAppends)
	}
}

func TestAppendsGatherDuringAStall(t *testing.T) {
	p, stream := newConnectedProducer(), &Stream{Ordered: true}
	p.ReportStall()
	for _, data := range []string{"a", "b", "c", "d"} {
		submitRecord(t, p, stream, wire.AnyOffset, data)
		p.Next()
	}
	p.Connect(7, 1<<20)
	for p.HasNext() {
		p.Next()
	}
	resentCount := p.GetInFlightCount()
	p.HandleResult(wire.AppendResult{Sequence: 1})
	if backlog, _ := p.Next(); resentCount != 2 || string(backlog.Payload) != "\x01c\x01d" {
		t.Fatalf("resent %d requests and then %q, expected 2 and then one request with c and d", resentCount, backlog.Payload)
	}
}

func BenchmarkPipelinedAppend(b *testing.B) {
	p, stream, records := newConnectedProducer(), &Stream{Ordered: true}, [][]byte{make([]byte, 100)}
	var completions []Completion
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if err := p.Submit(stream, wire.NoCondition(), records, nil); err != nil {
			b.Fatal(err)
		}
		if index%1000 == 0 {
			request, _ := p.Next()
			p.HandleResult(wire.AppendResult{Sequence: request.Sequence})
			completions = p.TakeCompletions(completions)
		}
	}
}

func TestDamageInTheBufferNeverGetsAValidChecksum(t *testing.T) {
	p, canceled := newConnectedProducer(), new(Stream)
	submitRecord(t, p, canceled, wire.AnyOffset, "x")
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	p.requests[0].payload[3] ^= 1
	p.Cancel(canceled, context.Canceled)
	if request, _ := p.Next(); len(request.Payload) != 2 || request.Checksum == request.Payload.ComputeChecksum() {
		t.Fatalf("payload %q has checksum %#x, expected one record and a mismatch", request.Payload, request.Checksum)
	}
}

func TestPipelinesAndSingleAppendsShareRequestsAndTheWindow(t *testing.T) {
	p, first, second := newConnectedProducer(), &Stream{Ordered: true}, &Stream{Ordered: true}
	for index := range maxPartialRequests {
		submitRecord(t, p, first, wire.AnyOffset, "a")
		submitRecord(t, p, second, wire.AnyOffset, "b")
		submitRecord(t, p, new(Stream), wire.AnyOffset, "c")
		if request, _ := p.Next(); string(request.Payload) != "\x01a\x01b\x01c" {
			t.Fatalf("request %d has payload %q, expected all three appends before any result", index, request.Payload)
		}
	}
}

func TestAdmissionIsInOrderAndTouchesOnlyAdmittedAppends(t *testing.T) {
	const recordBytes = 1000
	p := New(ids.ProducerID{1}, 3*recordBytes+500)
	p.Connect(7, 1<<20)
	var events []string
	enqueue := func(name string, byteCount int) *Stream {
		stream := new(Stream)
		p.Enqueue(stream, wire.NoCondition(), [][]byte{make([]byte, byteCount)}, nil, func(err error) {
			events = append(events, fmt.Sprint(name, " ", err == nil))
		})
		return stream
	}
	expectEvents := func(expected ...string) {
		t.Helper()
		if !slices.Equal(events, expected) {
			t.Fatalf("admissions are %q, expected %q", events, expected)
		}
		events = nil
	}
	saveRequest := func() {
		request, _ := p.Next()
		p.HandleResult(wire.AppendResult{Sequence: request.Sequence})
	}
	enqueue("first", recordBytes)
	enqueue("large", 10*recordBytes)
	enqueue("small", 1)
	canceled := enqueue("canceled", 4*recordBytes)
	enqueue("last", 1)
	enqueue("oversized", record.MaxRecordBytes+1)
	expectEvents("first true", "oversized false")
	saveRequest()
	expectEvents("large true")
	saveRequest()
	expectEvents("small true")
	p.Cancel(canceled, context.Canceled)
	expectEvents("canceled false", "last true")
}

func TestWindowShrinksAfterOverloadAndGrowsAgain(t *testing.T) {
	p, stream := New(ids.ProducerID{1}, 1<<30), &Stream{}
	p.Connect(0, 1<<20)
	// answerWindow sends all that the producer allows, and returns the number of requests.
	answerWindow := func(code wire.Code) int {
		for p.GetBufferedBytes() < 2*wire.MaxUnresolvedAppends*MaxSharedBytes {
			submitRecord(t, p, stream, wire.AnyOffset, string(make([]byte, MaxSharedBytes/2+1)))
		}
		var sent []wire.Append
		for request, found := p.Next(); found; request, found = p.Next() {
			sent = append(sent, request)
		}
		for _, request := range sent {
			p.HandleResult(request.NewResult(code, ""))
		}
		p.Resume()
		return len(sent)
	}
	var counts []int
	for range 6 {
		counts = append(counts, answerWindow(wire.CodeOverloaded))
	}
	if expected := []int{32, 16, 8, 4, 2, 2}; !slices.Equal(counts, expected) {
		t.Fatalf("the windows had %v requests, expected %v", counts, expected)
	}
	for expected := minCongestionWindow; expected <= wire.MaxUnresolvedAppends; expected++ {
		if actual := answerWindow(wire.CodeOK); actual != expected {
			t.Fatalf("the window had %d requests, expected %d", actual, expected)
		}
	}
}
