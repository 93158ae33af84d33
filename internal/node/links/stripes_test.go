package links

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLinkReturnsToOneConnectionWhenItsRateFalls(t *testing.T) {
	load := linkLoad{startedAt: time.Unix(1, 0)}
	needsStripes := func(byteCount int, busyTime time.Duration) bool {
		load.byteCount, load.busyTime = byteCount, busyTime
		load.update(load.startedAt.Add(loadInterval))
		return load.needsStripes
	}
	require.Equal(t, "stripes while one connection keeps up", needsStripes(1000, loadInterval/3), false)
	require.Equal(t, "stripes once it is full", needsStripes(3000, loadInterval), true)
	require.Equal(t, "stripes while they carry more", needsStripes(9000, 0), true)
	require.Equal(t, "stripes near the rate of one connection", needsStripes(2000, 0), true)
	require.Equal(t, "stripes well below it", needsStripes(1000, 0), false)
}
