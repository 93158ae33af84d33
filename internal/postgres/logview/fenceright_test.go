package logview

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/logkind"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

func TestNodeRecognizesTheAppendsThatChangeAFence(t *testing.T) {
	database := walformat.Database{SystemID: 1, SegmentBytes: 1 << 20}
	changesFence := func(records ...[]byte) bool {
		var payload record.Payload
		for _, data := range records {
			payload = payload.AppendRecord(data)
		}
		sets, lifts := logkind.FindFenceChanges(payload)
		return sets || lifts
	}
	lift := EncodeMarker(database, KindLift, 1)
	for _, fence := range []Fence{{Timeline: 1}, {Timeline: 1, Time: 2}} {
		for _, isCompressing := range []bool{false, true} {
			cursor := Cursor{Database: database, Next: walformat.Position{Timeline: 1}, Fence: fence, IsCompressing: isCompressing, State: "{}"}
			records, _ := cursor.Advance(new([]byte), make([]byte, 8192))
			require.Equal(t, "a receiver's WAL and repeated fence", changesFence(records...), false)
			require.Equal(t, "a lift after WAL", changesFence(append(records, lift)...), true)
			require.Equal(t, "a state", changesFence(cursor.EncodeState()), false)
			require.Equal(t, "a fence after a state", changesFence(cursor.EncodeState(), EncodeFence(database, fence)), true)
		}
		require.Equal(t, "a fence", changesFence(EncodeFence(database, fence)), true)
	}
	require.Equal(t, "a lift", changesFence(lift), true)
}
