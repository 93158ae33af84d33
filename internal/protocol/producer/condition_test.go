package producer

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func takeRequest(t *testing.T, p *Producer) wire.Append {
	t.Helper()
	request, isSendable := p.Next()
	require.Equal(t, "whether a request is sendable", isSendable, true)
	return request
}

func TestPipelineKeepsItsCursorWhenAnotherStreamReusesTheOffset(t *testing.T) {
	p, pipeline := newConnectedProducer(), &Stream{Ordered: true}
	submitRecord(t, p, pipeline, 10, "lost")
	p.HandleResult(wire.AppendResult{Sequence: takeRequest(t, p).Sequence, Offset: 10, Term: 2})
	submitRecord(t, p, new(Stream), wire.AnyOffset, "after the override")
	p.HandleResult(wire.AppendResult{Sequence: takeRequest(t, p).Sequence, Offset: 10, Term: 9})

	submitRecord(t, p, pipeline, 11, "stale")
	require.Equal(t, "PreviousTerm", takeRequest(t, p).PreviousTerm, 2)
}

func TestPipelineRepeatsARefusedOffsetOnceWithItsCursor(t *testing.T) {
	p, pipeline := newConnectedProducer(), &Stream{Ordered: true}
	submitRecord(t, p, pipeline, 10, "first")
	first := takeRequest(t, p)
	submitRecord(t, p, pipeline, 11, "second")
	second := takeRequest(t, p)
	p.HandleResult(wire.AppendResult{Sequence: first.Sequence, Offset: 10, Term: 2})
	p.HandleResult(wire.AppendResult{Sequence: second.Sequence, Code: wire.CodeDiverged})
	require.Equal(t, "the failure after a refused bare offset", pipeline.GetFailure(), nil)

	p.Resume()
	require.Equal(t, "PreviousTerm", takeRequest(t, p).PreviousTerm, 2)
	p.HandleResult(wire.AppendResult{Sequence: second.Sequence, Code: wire.CodeDiverged})
	require.ErrorContains(t, pipeline.GetFailure(), "diverged")
}
