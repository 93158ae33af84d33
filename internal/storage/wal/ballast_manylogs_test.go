package wal

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// commitMetadataOnFullVolume restarts a store with the metadata of logCount logs on a full volume, and changes one value.
func commitMetadataOnFullVolume(t *testing.T, logCount ids.LogID) error {
	t.Helper()
	const bytesPerLog = 3 << 10
	log, values := newTestLog(t, 1, 1, 100), MetadataValues{}
	log.openWithReserve(t)
	for index := range logCount {
		_, err := log.store.CreateLog(secondLogID + index)
		require.NoError(t, err)
		values[FormatLogKey(secondLogID+index)] = json.RawMessage(fmt.Sprintf("%q", strings.Repeat("x", bytesPerLog)))
	}
	require.NoError(t, log.store.GetMetadata().Commit(values))
	log.openWithReserve(t)
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	log.openWithReserve(t)
	change := MetadataValues{FormatLogKey(secondLogID): json.RawMessage("2")}
	return log.RunEssentialWrite(func() error { return log.store.GetMetadata().Commit(change) })
}

// A restarted node serves reads only once it has stored a new term. Its first commit rewrites the metadata of all logs.
func TestBallastCoversTheMetadataOfManyLogs(t *testing.T) {
	t.Parallel()
	require.NoError(t, commitMetadataOnFullVolume(t, 2))
	knownbug.ExpectFailure(t, "With many logs, released segments can fill the disk", ErrNoSpace.Error(), commitMetadataOnFullVolume(t, 100))
}
