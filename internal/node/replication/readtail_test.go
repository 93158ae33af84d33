package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestTailServesOnlySavedLogOfItsGeneration(t *testing.T) {
	data := []byte("saved record")
	log, start := newLogWithRecord(t, data)
	var tail SavedTail
	view := ReadView{Saved: ids.Point{Position: start}}
	cursor := Cursor{log: log, end: wire.AnyOffset, position: start, isPositioned: true}
	tail.Extend(log, &view)
	require.Equal(t, "whether the tail covers an unsaved batch", tail.Covers(&cursor), false)

	view.Saved = log.GetState().End
	tail.Extend(log, &view)
	advanced := cursor
	message, _, refusal := advanced.ReadTail(nil, &view, &tail, 1<<10)
	if refusal != nil || message.To != 1 || !bytes.Contains(message.Batches, data) {
		t.Fatalf("the message is %+v with refusal %v, expected the record", message, refusal)
	}

	view.generation++
	tail.Extend(log, &view)
	require.Equal(t, "whether the tail covers discarded log", tail.Covers(&cursor), false)
	require.ErrorContains(t, advanced.Reread(message.Batches, &view), "replacing its log")
}

func TestStalenessGrowsWithTheAgeOfAView(t *testing.T) {
	takenAt := time.Unix(1, 0)
	for staleness, expected := range map[time.Duration]time.Duration{time.Second: 3 * time.Second, wire.UnknownStaleness: wire.UnknownStaleness} {
		view := ReadView{Lag: wire.Lag{Staleness: staleness}, takenAt: takenAt}
		require.Equal(t, "the staleness", view.AgeTo(takenAt.Add(2*time.Second)).Lag.Staleness, expected)
	}
}
