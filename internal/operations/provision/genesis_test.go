package provision

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestFirstEpochAheadOfTheClockCountsAsASkip(t *testing.T) {
	description := loadSample(t)
	genesis, err := buildGenesis(description)
	require.NoError(t, err)
	genesis.Epoch = ids.Epoch(time.Now().Add(24 * time.Hour).UnixMilli())
	_, err = createCluster(description, genesis, nil, t.TempDir(), nil)
	require.NoError(t, err)
	require.Equal(t, "the number of used epochs", genesis.Epoch-genesis.SkippedEpochCount, 1)
	require.Equal(t, "whether skips have a clock offset", genesis.EpochClockOffset > 0, true)
}
