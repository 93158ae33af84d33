package replication

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestFailedReadDoesNotPassAForeignLogForAPrefix(t *testing.T) {
	f := newKindFixture(t)
	own := getLogEnd(f.log.GetState())
	foreign := wire.LogEnd{Point: own.Point, Checksum: own.Checksum + 1}
	for range 3 {
		f.expectAppend("", strings.Repeat("x", 1<<10), wire.CodeOK)
	}
	f.runFor(time.Second)
	f.memory.Crash()
	log, err := wal.Open(wal.Options{FS: f.memory, Directory: "/data"}) // It has nothing in its cache.
	require.NoError(t, err)

	f.memory.SetFault(func(vfs.Operation, string) error { return syscall.EMFILE })
	isPrefix, err := mayBePrefix(log, foreign)
	require.ErrorIs(t, err, syscall.EMFILE)
	require.Equal(t, "the result after a failed read", isPrefix, false)

	f.memory.SetFault(nil)
	for end, expected := range map[wire.LogEnd]bool{own: true, foreign: false} {
		isPrefix, err = mayBePrefix(log, end)
		require.NoError(t, err)
		require.Equal(t, "whether the log is a prefix", isPrefix, expected)
	}
}
