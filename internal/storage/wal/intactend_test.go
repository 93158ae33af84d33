package wal

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// A truncation can overtake the request.
func TestFindIntactEndRefusesAPositionAfterTheEnd(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 2, 100)
	_, err := log.FindIntactEnd(log.GetState().End.Position + 100)
	require.ErrorIs(t, err, ErrOutOfRange)
}
