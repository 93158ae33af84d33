package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

type fakeNodeWithLog struct {
	fakeNode
	log *wal.Log
}

func (n *fakeNodeWithLog) GetLog() *wal.Log { return n.log }

func newAdminFixture(t *testing.T) (*nodeAPI, *fakeNodeWithLog) {
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	node := &fakeNodeWithLog{log: log}
	return &nodeAPI{node: node, hostAPI: &hostAPI{pacer: &digestPacer{getLogEnd: func() ids.Position { return 0 }}}}, node
}

// appendSegment appends a checkpoint at start and one record to an empty log, and returns the log's end.
func appendSegment(t *testing.T, log *wal.Log, start ids.Point) ids.Point {
	var state record.Checkpoint
	if start.Position > 0 {
		state.Terms = record.TermHistory{{Term: 1}}
	}
	checkpoint := record.Seal(state.AppendTo(make([]byte, record.HeaderSize)), record.Header{Term: 1, Kind: record.KindCheckpoint, Start: start})
	entry := record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord([]byte("a"))}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), record.Header{
		Term: 1, Kind: record.KindRecords, RecordCount: 1, Start: checkpoint.End(), PreviousChecksum: checkpoint.Checksum,
	})
	require.NoError(t, errors.Join(log.Append(append(checkpoint.Bytes, batch.Bytes...)), log.Flush()))
	return batch.End()
}

func callHandler(t *testing.T, handle func(http.ResponseWriter, *http.Request) error, target string, response any) error {
	recorder := httptest.NewRecorder()
	if err := handle(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)); err != nil {
		return err
	}
	return json.Unmarshal(recorder.Body.Bytes(), response)
}

func TestVerificationCoversTheDetachedRangesOfAnEmptyLog(t *testing.T) {
	api, node := newAdminFixture(t)
	firstEnd := appendSegment(t, node.log, ids.Point{})
	require.NoError(t, node.log.Detach())
	secondStart := ids.Point{Position: 1 << 20, Offset: 100}
	secondEnd := appendSegment(t, node.log, secondStart)
	require.NoError(t, node.log.Detach())

	var segments admin.SegmentList
	require.NoError(t, callHandler(t, api.handleListSegments, admin.PathSegments, &segments))
	expected := admin.SegmentList{Starts: []ids.Point{{}, secondStart}, End: secondEnd, Gaps: []ids.Range{{First: firstEnd, End: secondStart}}}
	require.Equal(t, "segment list", fmt.Sprint(segments), fmt.Sprint(expected))

	var list admin.DigestList
	target := fmt.Sprintf("%s?positions=0,%d,%d,%d", admin.PathDigests, firstEnd.Position, secondStart.Position, secondEnd.Position)
	require.NoError(t, callHandler(t, api.handleComputeDigests, target, &list))
	require.Equal(t, "digest count", len(list.Digests), 3)
	for index, digest := range list.Digests {
		require.Equal(t, "damage", digest.Damage, "")
		require.Equal(t, "released", digest.Released, index == 1)
	}
}

func TestSegmentListIsRefusedWhileTheSavedOffsetIsUnknown(t *testing.T) {
	api, node := newAdminFixture(t)
	listSegments := func() error {
		return callHandler(t, api.handleListSegments, admin.PathSegments, new(admin.SegmentList))
	}
	require.NoError(t, listSegments())
	end := appendSegment(t, node.log, ids.Point{})
	for _, status := range []wire.NodeStatus{{Durable: end}, {Durable: end, Readable: true, Primary: &wire.PrimaryStatus{}}} {
		node.status = status
		require.ErrorContains(t, listSegments(), "does not know which of them are saved")
	}
	node.status.Report.Saved = end
	require.NoError(t, listSegments())
}
