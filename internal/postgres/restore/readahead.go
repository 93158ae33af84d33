package restore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	// readAheadBytes bounds the segments that are read ahead, unless one is larger.
	// Each has its own connection, since one TCP window cannot fill a long link.
	readAheadBytes       = 256 << 20
	maxReadAheadSegments = 32
	// readAheadIdleTimeout ends the read-ahead of a recovery that is paused.
	readAheadIdleTimeout = time.Minute
)

// ServeReadAhead reads the segments after the one with the given name, and
// hands them to the following calls of Restore. It closes socket, and returns
// after the timeline's last complete segment, at a request for any other than
// the next, at any failure, when the recovery is idle, and when ctx ends.
//
// It keeps only complete segments, which never change, in files without a name,
// which vanish with the process. So nothing stale or half-written can be
// served, and nothing needs cleaning up. See journal/postgres-bridge.md.
func ServeReadAhead(ctx context.Context, logClient *client.Client, options Options, name, path string, socket *os.File) error {
	listener, err := net.FileListener(socket)
	if err = errors.Join(err, socket.Close()); err != nil {
		return err
	}
	defer listener.Close()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })

	parsed, err := walformat.ParseFileName(name)
	if err != nil {
		return err
	}
	a, err := openDatabaseArchive(ctx, logClient, &options)
	if err != nil {
		return err
	}
	start, err := a.LocateSegment(parsed)
	if err != nil {
		return err
	}
	start = a.SkipSegments(start, 1)
	end, err := a.FindReplayEnd(ctx, start)
	if err != nil {
		return err
	}
	outputs := make([]chan *os.File, min(max(1, readAheadBytes/a.SegmentBytes), maxReadAheadSegments))
	for index := range outputs {
		outputs[index] = make(chan *os.File)
		goroutines.Go(func() {
			worker := *a
			if logClient != nil {
				workerClient := logClient.Clone() // A client reuses only one connection.
				defer workerClient.Close()
				worker.Log = logview.RemoteLog{Client: workerClient}
			}
			fetchSegments(ctx, &worker, a.SkipSegments(start, index), end, len(outputs), filepath.Dir(path), outputs[index])
		})
	}
	for index := 0; err == nil && a.SkipSegments(start, index+1).LSN <= end; index++ {
		idle := time.AfterFunc(readAheadIdleTimeout, cancel)
		err = serveSegment(listener, a.FormatSegmentName(a.SkipSegments(start, index)), func() *os.File {
			idle.Stop()
			return <-outputs[index%len(outputs)]
		})
	}
	return err
}

// fetchSegments sends every stride-th complete segment between start and end to output, which it
// closes at the end or at a failure. Restore then meets the failure itself.
func fetchSegments(ctx context.Context, a *logview.View, start walformat.Position, end walformat.LSN, stride int, directory string, output chan<- *os.File) {
	defer close(output)
	for ; start.LSN+a.SegmentBytes <= end; start = a.SkipSegments(start, stride) {
		file, err := fetchSegment(ctx, a, start, directory)
		if err != nil {
			return
		}
		select {
		case output <- file:
		case <-ctx.Done():
			_ = file.Close()
			return
		}
	}
}

func fetchSegment(ctx context.Context, a *logview.View, start walformat.Position, directory string) (*os.File, error) {
	file, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create a file without a name: %w", err)
	}
	if err = a.WriteSegment(ctx, start, true, file); err == nil {
		err = file.Sync() // PostgreSQL would otherwise wait for it before the replay.
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
