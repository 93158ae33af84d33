package reads

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// scriptedReplica is a testNode whose views, term and peers a test controls.
type scriptedReplica struct {
	*testNode
	editView    func(*readview.View)
	boundsError error
	// answers holds the first message or the error of each peer.
	answers map[string]any
}

func (r *scriptedReplica) GetReadView() *readview.View {
	view := *r.testNode.GetReadView()
	r.editView(&view)
	return &view
}

func (r *scriptedReplica) GetBounds(context.Context) (wire.Bounds, error) {
	return wire.Bounds{}, r.boundsError
}

func (r *scriptedReplica) FetchRecords(_ context.Context, forward history.Forward, _ wire.ReadRequest, handle func(*wire.ReadData) error) error {
	if data, isData := r.answers[forward.Holder.Name].(*wire.ReadData); isData {
		return handle(data)
	}
	return r.answers[forward.Holder.Name].(error)
}

func makeCurrent(view *readview.View) { view.TakenAt = clock.Now().Add(time.Hour) }

func makeStale(view *readview.View) { view.TakenAt, view.Lag.Staleness = clock.Now(), time.Hour }

func makeStalePrimary(view *readview.View) {
	makeStale(view)
	view.IsPrimary = true
}

func (n *testNode) requireCode(request wire.ReadRequest, expected wire.Code) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	defer cancel()
	if err := n.Read(ctx, request, callbackSink(func(*wire.ReadData) {})); !errors.Is(err, &wire.Error{Code: expected}) {
		n.t.Fatalf("the read ended with %v, expected the code %s", err, expected)
	}
}

func TestRefusalIsFinalOnlyWithProof(t *testing.T) {
	unconfirmed, beyond := wire.NewError(wire.CodeUnavailable, "unconfirmed"), new(ids.Offset(5))
	for name, test := range map[string]struct {
		editView    func(*readview.View)
		boundsError error
		request     wire.ReadRequest
		expected    wire.Code
	}{
		"beyond a current standby":         {makeCurrent, nil, wire.ReadRequest{From: beyond}, wire.CodeOutOfRange},
		"beyond a stale standby":           {makeStale, nil, wire.ReadRequest{From: beyond}, wire.CodeUnavailable},
		"beyond a confirmed primary":       {makeStalePrimary, nil, wire.ReadRequest{From: beyond, Follow: true}, wire.CodeOutOfRange},
		"beyond a deposed primary":         {makeStalePrimary, unconfirmed, wire.ReadRequest{From: beyond, Follow: true}, wire.CodeUnavailable},
		"following a deposed primary":      {makeStalePrimary, unconfirmed, wire.ReadRequest{Follow: true}, wire.CodeUnavailable},
		"term that ends during the read":   {makeStalePrimary, wire.NewError(wire.CodeNotPrimary, "standby"), wire.ReadRequest{}, wire.CodeUnavailable},
		"later term on a stale standby":    {makeStale, nil, wire.ReadRequest{From: new(ids.Offset(1)), PreviousTerm: 9}, wire.CodeUnavailable},
		"later term on a current standby":  {makeCurrent, nil, wire.ReadRequest{From: new(ids.Offset(1)), PreviousTerm: 9}, wire.CodeDiverged},
		"lost record with a MinOffset too": {makeStale, nil, wire.ReadRequest{From: beyond, PreviousTerm: 1, MinOffset: beyond}, wire.CodeDiverged},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t)
			n.saveRecord([]byte("a"))
			n.saveBatch(record.Header{Kind: record.KindTermStart, Term: 2}, nil)
			n.replica = &scriptedReplica{testNode: n, editView: test.editView, boundsError: test.boundsError}
			n.requireCode(test.request, test.expected)
		})
	}
}

// saveBatch completes header with the log's end.
func (n *testNode) saveBatch(header record.Header, body []byte) {
	state := n.log.GetState()
	header.PreviousChecksum, header.Start = state.LastChecksum, state.End
	require.NoError(n.t, errors.Join(n.log.Append(record.Seal(append(make([]byte, record.HeaderSize), body...), header).Bytes), n.log.Flush()))
	n.view.Store(&readview.View{Saved: n.log.GetState().End})
}

// saveRecordAt gives a record of that time a segment of its own, and returns the segment's range.
func (n *testNode) saveRecordAt(sequencedAt time.Time) ids.Range {
	first, entry := n.log.GetState().LastCheckpoint, record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(nil)}
	n.saveBatch(record.Header{Kind: record.KindRecords, Term: 1, RecordCount: 1, UnixNano: sequencedAt.UnixNano()}, entry.AppendTo(nil))
	n.saveBatch(record.Header{Kind: record.KindCheckpoint, Term: 1, UnixNano: sequencedAt.UnixNano()}, (&record.Checkpoint{Terms: n.log.GetState().Terms}).AppendTo(nil))
	return ids.Range{First: first, End: n.log.GetState().LastCheckpoint}
}

func TestFollowerByTimeSkipsARecordThatWasSequencedEarlierAndSavedLater(t *testing.T) {
	n, since := startNode(t), time.Now().Add(-time.Minute)
	n.replica = &scriptedReplica{testNode: n, editView: makeCurrent}
	saveRecords := sync.OnceFunc(func() {
		n.saveRecordAt(since.Add(-time.Second))
		n.saveRecordAt(since)
	})
	var offsets []ids.Offset
	require.NoError(t, n.Read(t.Context(), wire.ReadRequest{Since: since, Follow: true, Count: 1}, callbackSink(func(data *wire.ReadData) {
		if saveRecords(); data.From < data.To {
			offsets = append(offsets, data.From)
		}
	})))
	require.Equal(t, "offsets", offsets, []ids.Offset{1})
}

// startTrailingNode returns a node that has released the segments of times 1 to 3, all of which another member's window covers.
func startTrailingNode(t *testing.T) (n *testNode, makeCatalog func(segmentsByPeer map[string]int) history.Catalog) {
	n = startNode(t)
	var segments []ids.Range
	for second := range int64(4) {
		segments = append(segments, n.saveRecordAt(time.Unix(second+1, 0)))
	}
	n.log.Release(segments[3].First.Position)
	return n, func(segmentsByPeer map[string]int) history.Catalog {
		var peers []history.Peer
		for _, name := range slices.Sorted(maps.Keys(segmentsByPeer)) {
			peers = append(peers, history.Peer{Endpoint: wire.Endpoint{Name: name}, Readable: ids.NewRangeSet(segments[segmentsByPeer[name]])})
		}
		configuration := &topology.Configuration{Members: []topology.Member{{ID: 1}, {ID: 2, History: &topology.HistoryWindow{UntilTrim: true}}}}
		replica := &history.Replica{Now: clock.Now(), Configuration: configuration, Member: &configuration.Members[0], Saved: n.log.GetState().End}
		keeper := history.NewKeeper(replica, n.log, nil)
		keeper.UpdateCatalog(replica, peers)
		return keeper.GetCatalog(replica)
	}
}

func TestTimeIsReleasedOnlyIfAllClaimedLogWasSearched(t *testing.T) {
	found, unreachable := &wire.ReadData{From: 1, To: 1, SavedOffset: 4}, errors.New("connection refused")
	makeGap := func(first, end ids.Offset) error {
		return newGapError(wire.OffsetRange{First: first, End: end}, errReleased)
	}
	for name, test := range map[string]struct {
		answers  map[string]any
		expected error
	}{
		"no holder is reachable":          {nil, &wire.Error{Code: wire.CodeUnavailable}},
		"the middle holder is not listed": {map[string]any{"0": makeGap(1, 3), "2": makeGap(0, 2)}, &wire.Error{Code: wire.CodeUnavailable}},
		"the middle holder fails":         {map[string]any{"0": makeGap(1, 3), "1": unreachable, "2": makeGap(0, 2)}, &wire.Error{Code: wire.CodeUnavailable}},
		"the middle holder has the time":  {map[string]any{"0": makeGap(1, 3), "1": found, "2": makeGap(0, 2)}, nil},
		"its report is outdated":          {map[string]any{"0": makeGap(1, 3), "1": makeGap(0, 3), "2": makeGap(0, 2)}, &wire.Error{Code: wire.CodeUnavailable}},
		"a second holder has the time":    {map[string]any{"1a": makeGap(0, 3), "1b": found}, nil},
		"another holder ends before it":   {map[string]any{"0": &wire.ReadData{}, "1": found}, nil},
		"no claimed log is left":          {map[string]any{"0": makeGap(1, 3), "1": makeGap(0, 1)}, errReleased},
	} {
		t.Run(name, func(t *testing.T) {
			n, makeCatalog := startTrailingNode(t)
			segmentsByPeer := map[string]int{}
			for name := range test.answers {
				segmentsByPeer[name] = int(name[0] - '0')
			}
			catalog := makeCatalog(segmentsByPeer)
			n.replica = &scriptedReplica{testNode: n, editView: func(view *readview.View) { view.Catalog = catalog }, answers: test.answers}
			if offset, err := (&readStream{service: n.Service}).findEarlierTime(t.Context(), time.Unix(2, 0), makeGap(0, 3)); !errors.Is(err, test.expected) || err == nil && offset != 1 {
				t.Fatalf("the result is offset %d and error %v, expected offset 1 or error %#v", offset, err, test.expected)
			}
		})
	}
}

func TestCoveredLogIsNotReleasedBeforeTheViewShowsItsRelease(t *testing.T) {
	for name, request := range map[string]wire.ReadRequest{"by offset": {From: new(ids.Offset(0))}, "by time": {Since: time.Unix(1, 0)}} {
		t.Run(name, func(t *testing.T) {
			n, _ := startTrailingNode(t)
			n.requireCode(request, wire.CodeUnavailable)
		})
	}
}

func TestReadThatPrefersStoredLogNeedsNoHolder(t *testing.T) {
	n, makeCatalog := startTrailingNode(t)
	catalog := makeCatalog(nil)
	n.replica = &scriptedReplica{testNode: n, editView: func(view *readview.View) { view.Catalog, view.FirstOffset = catalog, 0 }}
	n.requireCode(wire.ReadRequest{Count: 1}, wire.CodeUnavailable)
	var end ids.Offset
	require.NoError(t, n.Read(t.Context(), wire.ReadRequest{Count: 1, PrefersStored: true}, callbackSink(func(data *wire.ReadData) { end = data.To })))
	require.Equal(t, "end of the read", end, 4)
}
