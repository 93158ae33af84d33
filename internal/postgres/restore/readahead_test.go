package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// recovery calls Restore as a server would, with read-ahead on goroutines.
type recovery struct {
	t       *testing.T
	options Options
	// wal is indexed by LSN.
	wal []byte
	// Through closedClient, only the read-ahead can supply a segment.
	logClient, closedClient *client.Client
	stopReadAhead           context.CancelFunc
	readAhead               sync.WaitGroup
}

func newRecovery(t *testing.T, logClient *client.Client, wal []byte) *recovery {
	r := &recovery{t: t, wal: wal, logClient: logClient, closedClient: logClient.Clone()}
	r.closedClient.Close()
	r.options = Options{DataDirectory: t.TempDir(), Cluster: "A"}
	r.startServer(100)
	t.Cleanup(r.readAhead.Wait)
	return r
}

func (r *recovery) startServer(startTime int) {
	require.NoError(r.t, os.WriteFile(filepath.Join(r.options.DataDirectory, "postmaster.pid"), fmt.Appendf(nil, "1\n/data\n%d\n5432\n", startTime), 0o600))
}

// restoreSegment returns the error of Restore, or checks and removes the file.
// Only a call through logClient starts a read-ahead.
func (r *recovery) restoreSegment(logClient *client.Client, timeline walformat.Timeline, segment int) error {
	r.t.Helper()
	name, path, options := fmt.Sprintf("%08X%016X", timeline, segment), filepath.Join(r.options.DataDirectory, "RECOVERYXLOG"), r.options
	options.StartReadAhead = func(listener *os.File) error {
		if logClient == r.closedClient {
			return nil
		}
		descriptor, err := unix.FcntlInt(listener.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		ctx, cancel := context.WithCancel(r.t.Context())
		r.stopReadAhead = cancel
		r.readAhead.Go(func() {
			_ = ServeReadAhead(ctx, r.logClient, options, name, path, os.NewFile(uintptr(descriptor), "listener"))
		})
		return err
	}
	if err := Restore(r.t.Context(), logClient, options, name, path); err != nil {
		return err
	}
	expected := make([]byte, logtest.Database.SegmentBytes)
	copy(expected, r.wal[segment*len(expected):])
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		r.t.Fatalf("%s differs from the WAL that was written (error: %v)", name, err)
	}
	return os.Remove(path)
}

// countOpenFiles returns the number of files that the read-ahead holds.
func (r *recovery) countOpenFiles() (count int) {
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(r.t, err)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, r.options.DataDirectory) {
			count++
		}
	}
	return count
}

func (r *recovery) awaitCleanup() {
	r.t.Helper()
	r.readAhead.Wait()
	entries, err := os.ReadDir(r.options.DataDirectory)
	require.NoError(r.t, err)
	require.Equal(r.t, "files besides postmaster.pid", len(entries)-1+r.countOpenFiles(), 0)
}

func TestReadAhead(t *testing.T) {
	const partialSegment = maxReadAheadSegments + 8
	cluster := clustertest.Start(t, nil)
	logClient, wal := cluster.NewClient(), make([]byte, partialSegment<<20+2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(wal)
	c := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1}}
	logtest.WriteWAL(cluster, logClient, c, wal[:len(wal)-1000])

	t.Run("serves complete segments and never the partial one", func(t *testing.T) {
		r := newRecovery(t, logClient, wal)
		require.NoError(t, r.restoreSegment(logClient, 1, 0))
		for segment := 1; segment < partialSegment; segment++ {
			require.NoError(t, r.restoreSegment(r.closedClient, 1, segment))
			if count := r.countOpenFiles(); count > maxReadAheadSegments+1 { // One is being handed over.
				t.Fatalf("the read-ahead holds %d files, expected at most %d", count, maxReadAheadSegments+1)
			}
		}
		require.ErrorIs(t, r.restoreSegment(r.closedClient, 1, partialSegment), client.ErrClosed)
		r.awaitCleanup()
		logtest.WriteWAL(cluster, logClient, c, wal[len(wal)-1000:])
		require.NoError(t, r.restoreSegment(logClient, 1, partialSegment))
		require.ErrorIs(t, r.restoreSegment(logClient, 1, partialSegment+1), logview.ErrNotFound)
	})
	t.Run("serves no other server, cluster, source or timeline", func(t *testing.T) {
		r := newRecovery(t, logClient, wal)
		require.NoError(t, r.restoreSegment(logClient, 1, 0))
		original := r.options
		for _, change := range []func(){
			func() { r.startServer(101) }, func() { r.options.Cluster = "B" }, func() { r.options.Node = "main-2" },
		} {
			change()
			require.ErrorIs(t, r.restoreSegment(r.closedClient, 1, 1), client.ErrClosed)
			r.options = original
			r.startServer(100)
		}
		require.NoError(t, r.restoreSegment(r.closedClient, 1, 1))
		require.ErrorIs(t, r.restoreSegment(r.closedClient, 2, 2), client.ErrClosed)
		r.awaitCleanup()
	})
	t.Run("starts again after a request out of order and after its end", func(t *testing.T) {
		r := newRecovery(t, logClient, wal)
		for _, segment := range []int{5, 2, 2} {
			require.NoError(t, r.restoreSegment(logClient, 1, segment))
		}
		require.NoError(t, r.restoreSegment(r.closedClient, 1, 3))
		r.stopReadAhead()
		r.awaitCleanup()
		require.NoError(t, r.restoreSegment(logClient, 1, 4))
		require.NoError(t, r.restoreSegment(r.closedClient, 1, 5))
	})
	t.Run("serves a timeline that was abandoned", func(t *testing.T) {
		fork := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 2, LSN: 2 << 20}, Offset: c.Offset, HistoryFile: []byte("1\t0/200000\n")}
		logtest.WriteWAL(cluster, logClient, fork, wal[:1000])
		r := newRecovery(t, logClient, wal)
		require.NoError(t, r.restoreSegment(logClient, 1, 2))
		for segment := 3; segment < partialSegment; segment++ {
			require.NoError(t, r.restoreSegment(r.closedClient, 1, segment))
		}
		require.NoError(t, r.restoreSegment(logClient, 1, partialSegment))
		require.ErrorIs(t, r.restoreSegment(logClient, 1, partialSegment+1), logview.ErrNotFound)
	})
	t.Run("does not turn a failure into the end of the WAL", func(t *testing.T) {
		r := newRecovery(t, logClient, wal)
		require.NoError(t, r.restoreSegment(logClient, 1, 0))
		require.NoError(t, r.restoreSegment(r.closedClient, 1, 1))
		cluster.MustRun("", "trim", "--yes", "--wait", fmt.Sprint(c.SectionOffset))
		var err error
		for segment := 2; err == nil && segment < partialSegment; segment++ {
			err = r.restoreSegment(logClient, 1, segment)
		}
		if err == nil || errors.Is(err, logview.ErrNotFound) || !strings.Contains(err.Error(), "released") {
			t.Fatalf("error is %v, expected one for released WAL", err)
		}
	})
}
