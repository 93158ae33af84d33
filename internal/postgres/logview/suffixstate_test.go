package logview_test

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestStateBeforeTheSuffixIsReadOrUnverified(t *testing.T) {
	const stateOffset, firstStoredOffset = 2, 4
	stored := logview.SourceState{Host: "db1:5432", IsPinned: true, Defaults: logview.AsyncDefaults{{Name: "role:loader", RoleOID: 7, EndTime: 1}}}
	cursor := logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: 1 << 20}, State: stored.EncodeJSON()}
	var log gappedLog
	for range 5 {
		records, _ := cursor.Advance(new([]byte), make([]byte, 100))
		log = append(log, records...)
	}
	readState := func() logview.SourceState {
		view, err := logview.OpenSuffix(t.Context(), log, client.Bounds{SavedOffset: cursor.Offset}, firstStoredOffset)
		require.NoError(t, err)
		state, _, err := view.ReadSourceState(t.Context())
		require.NoError(t, err)
		return state
	}
	require.Equal(t, "the state", readState().EncodeJSON(), stored.EncodeJSON())

	log[stateOffset] = nil
	coversAll := func(found logview.AsyncDefault) bool {
		return found == logview.AsyncDefault{Name: logview.UnverifiedException}
	}
	if state := readState(); !state.IsUnverified || state.IsPinned || !slices.ContainsFunc(state.Defaults, coversAll) {
		t.Fatalf("without a holder of its record, the state is %+v, expected one in which the server and each connection are unverified", state)
	}
}
