package replication

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestAppointeeWhoseDiscardLacksSpaceReportsNoFreeBytes(t *testing.T) {
	f := newKindFixture(t)
	hasFreeBytes := func() bool { return f.node.GetStatus(f.now).FreeBytes > 0 }
	f.node.primary = nil
	require.Equal(t, "has free bytes before the discard", hasFreeBytes(), true)
	f.node.follower.finishDiscard(f.now, nil, wal.ErrNoSpace)
	require.Equal(t, "has free bytes after the failed discard", hasFreeBytes(), false)
	f.configuration.Epoch++
	f.configuration.Term++
	f.node.identity.Configuration = &f.configuration.Configuration
	require.Equal(t, "has free bytes in a later term", hasFreeBytes(), true)
}
