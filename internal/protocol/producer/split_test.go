package producer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestLoweredRecordLimitFailsOnlyTheOversizedAppends(t *testing.T) {
	p, primary := newConnectedProducer(), modelPrimary{offsets: map[ids.Sequence]ids.Offset{}}
	pipeline, oversized := &Stream{Ordered: true}, strings.Repeat("x", modelMaxRecordBytes+1)
	submitRecord(t, p, new(Stream), wire.AnyOffset, oversized)
	for _, data := range []string{"a", oversized, "after the failure"} {
		submitRecord(t, p, pipeline, wire.AnyOffset, data)
	}
	submitRecord(t, p, new(Stream), wire.AnyOffset, "b")
	for request, ok := p.Next(); ok; request, ok = p.Next() {
		p.HandleResult(primary.handleAppend(request))
		p.Resume()
	}
	var isTooLarge []bool
	for _, completion := range p.TakeCompletions(nil) {
		isTooLarge = append(isTooLarge, errors.Is(completion.Err, &wire.Error{Code: wire.CodeTooLarge}))
	}
	require.Equal(t, "log", primary.log, []string{"a", "b"})
	require.Equal(t, "refusals", isTooLarge, []bool{true, false, true, true, false})
}

func TestCanceledAppendDoesNotSpreadARecordLimitRefusal(t *testing.T) {
	p, primary := newConnectedProducer(), modelPrimary{offsets: map[ids.Sequence]ids.Offset{}}
	submitRecord(t, p, new(Stream), wire.AnyOffset, strings.Repeat("x", modelMaxRecordBytes+1))
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	first, _ := p.Next()
	pipeline := &Stream{Ordered: true}
	submitRecord(t, p, pipeline, wire.AnyOffset, "canceled")
	submitRecord(t, p, new(Stream), wire.AnyOffset, "b")
	second, _ := p.Next()
	p.Cancel(pipeline, context.Canceled)
	for _, result := range []wire.AppendResult{primary.handleAppend(first), primary.handleAppend(second)} {
		p.HandleResult(result)
	}
	for p.Resume(); p.HasNext(); p.Resume() {
		request, _ := p.Next()
		p.HandleResult(primary.handleAppend(request))
	}
	require.Equal(t, "log", primary.log, []string{"a", "b"})
}

func TestResentRequestFailsOnlyItsOversizedAppend(t *testing.T) {
	p, primary := newConnectedProducer(), modelPrimary{offsets: map[ids.Sequence]ids.Offset{}}
	submitRecord(t, p, new(Stream), wire.AnyOffset, strings.Repeat("x", modelMaxRecordBytes+1))
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	p.Next()
	p.Connect(0, modelMaxRecordBytes)
	for ; p.HasNext(); p.Resume() {
		request, _ := p.Next()
		p.HandleResult(primary.handleAppend(request))
	}
	knownbug.ExpectFailure(t, "An oversized append can fail others in a failover", "another append", p.TakeCompletions(nil)[1].Err)
}

// The refusal does not settle the first transmission, which a primary with a raised limit may still store.
func TestRefusedResendIsNotStoredBesideItsDelayedOriginal(t *testing.T) {
	p, primary := newConnectedProducer(), modelPrimary{offsets: map[ids.Sequence]ids.Offset{}}
	submitRecord(t, p, new(Stream), wire.AnyOffset, strings.Repeat("x", modelMaxRecordBytes+1))
	submitRecord(t, p, new(Stream), wire.AnyOffset, "a")
	delayed, _ := p.Next()
	delayed.Payload = slices.Clone(delayed.Payload)
	p.Connect(0, modelMaxRecordBytes)
	resent, _ := p.Next()
	p.HandleResult(primary.handleAppend(resent))
	primary.addedLimitBytes = 1
	primary.handleAppend(delayed)
	for p.Resume(); p.HasNext(); p.Resume() {
		request, _ := p.Next()
		p.HandleResult(primary.handleAppend(request))
	}
	require.Equal(t, "count of stored records", len(primary.log), 2)
}
