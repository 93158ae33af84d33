package receiver

import (
	"context"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// recordingHost serves records whose term is their offset plus 1, and records the condition of each append.
type recordingHost struct {
	Replica
	records    [][]byte
	conditions []wire.Condition
}

func (h *recordingHost) GetBounds(context.Context) (wire.Bounds, error) {
	return wire.Bounds{SavedOffset: ids.Offset(len(h.records))}, nil
}

func (h *recordingHost) Read(_ context.Context, request wire.ReadRequest, sink wire.ReadSink) error {
	var offset ids.Offset
	if request.From != nil {
		offset = *request.From
	}
	entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(h.records[offset])}
	header := record.Header{Kind: record.KindRecords, Term: ids.Term(offset + 1), RecordCount: 1, Start: ids.Point{Offset: offset}}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), header)
	return sink.Encode(&wire.ReadData{From: offset, To: offset + 1, SavedOffset: ids.Offset(len(h.records)), Batches: batch.Bytes}, nil)
}

func (h *recordingHost) StartWALAppend(message wire.Append, _ [][]byte, done func(*wire.AppendResult)) error {
	h.conditions = append(h.conditions, wire.Condition{ExpectedOffset: message.ExpectedOffset, PreviousTerm: message.PreviousTerm})
	done(&wire.AppendResult{Code: wire.CodeOK})
	return nil
}

func (*recordingHost) ReleaseProducer(ids.ProducerID) {}

func TestFirstEmbeddedAppendRequiresTheTermOfTheLastRecord(t *testing.T) {
	cursor := logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1}}
	records, _ := cursor.Advance(new([]byte), make([]byte, 100))
	host := &recordingHost{records: append(records, cursor.EncodeState())}
	log := embeddedLog{host}
	view, err := logview.OpenViewOf(t.Context(), log, logview.Source{})
	require.NoError(t, err)

	pipeline := log.NewPipeline(t.Context(), nil, view.EndCursor)
	for index := range client.Offset(2) {
		require.NoError(t, pipeline.AppendAt(view.EndOffset+index, func(client.Offset, error) {}, cursor.EncodeState()))
	}
	require.NoError(t, pipeline.Close())
	require.Equal(t, "the first condition", host.conditions[0], wire.Condition{ExpectedOffset: 3, PreviousTerm: 3})
	require.Equal(t, "the second condition", host.conditions[1], wire.RequireOffset(4))
}
