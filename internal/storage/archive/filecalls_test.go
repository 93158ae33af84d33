package archive

import (
	"context"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// Opening a FIFO blocks its thread, as a call on a hung mount does.
func TestAbandonedReadsOfAHungDirectoryReturnAndKeepFewThreads(t *testing.T) {
	const readCount = 600
	directory := t.TempDir()
	path := filepath.Join(directory, "key")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	unblock := func() {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_, _ = os.Remove(path), file.Close()
		}
	}
	defer unblock()
	defer time.AfterFunc(time.Minute, unblock).Stop()
	threads := pprof.Lookup("threadcreate")
	initialCount := threads.Count()
	var reading sync.WaitGroup
	for range readCount {
		store, err := OpenStore("file://"+directory, StoreOptions{})
		require.NoError(t, err)
		reading.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			if _, err := store.Read(ctx, "key", 0, make([]byte, 1)); !os.IsTimeout(err) {
				t.Errorf("the read ended with %v, expected a timeout", err)
			}
		})
	}
	if reading.Wait(); threads.Count()-initialCount > readCount/2 {
		t.Errorf("%d reads created %d threads", readCount, threads.Count()-initialCount)
	}
}
