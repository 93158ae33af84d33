package main

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/epochlog/epochlog/internal/lab/bench"
)

const (
	// maxPeerTrialBytes ends a trial early, because a peer keeps all of it on disk.
	maxPeerTrialBytes = 2 << 30
	// readBackEnd is above the number of messages of any trial.
	readBackEnd = 1 << 62
)

// peer is a running cluster of another system.
type peer interface {
	// resetLog leaves an empty log that takes writes.
	resetLog(ctx context.Context) error
	// connectWriter opens a connection to the leader.
	connectWriter(ctx context.Context, index int, mode string) (bench.Writer, error)
	// readLog visits every message since resetLog.
	readLog(ctx context.Context, visit func(message []byte)) error
}

// newPeerRunner adapts the function that starts a peer to system.runCluster.
func newPeerRunner(start func(context.Context, *servers) (peer, error)) func(context.Context, string, func(runTrialFunc) error) error {
	return func(ctx context.Context, directory string, use func(runTrialFunc) error) error {
		group, err := newServers(directory)
		if err != nil {
			return err
		}
		defer group.close()
		cluster, err := start(ctx, group)
		if err != nil {
			return errors.Join(err, group.readLogTail())
		}
		return use(func(ctx context.Context, load bench.Options, mode string) (*bench.Report, error) {
			if err := cluster.resetLog(ctx); err != nil {
				return nil, errors.Join(err, group.readLogTail())
			}
			syscall.Sync()
			return runPeerTrial(ctx, cluster, load, mode)
		})
	}
}

func runPeerTrial(ctx context.Context, cluster peer, load bench.Options, mode string) (*bench.Report, error) {
	ctx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var savedBytes int64
	load.OnInterval = func(interval bench.Interval) {
		if savedBytes += interval.Saved * int64(load.Size); savedBytes > maxPeerTrialBytes {
			stopLoad()
		}
	}
	return bench.Run(ctx, load, &peerTarget{peer: cluster, mode: mode, recordBytes: int(load.Size), loadEnded: make(chan struct{})})
}

// peerTarget is a bench.Target and a bench.Source. It reads back only after the
// load has ended, so that verification costs the peer nothing.
type peerTarget struct {
	peer        peer
	mode        string
	recordBytes int
	hasStarted  bool
	loadEnded   chan struct{}
}

func (t *peerTarget) Connect(ctx context.Context, index int) (bench.Writer, error) {
	writer, err := t.peer.connectWriter(ctx, index, t.mode)
	if err == nil && t.mode == modePacked {
		writer = packingWriter{writer}
	}
	return writer, err
}

// GetEnd is called once before the load and once after it.
func (t *peerTarget) GetEnd(context.Context) (uint64, error) {
	if !t.hasStarted {
		t.hasStarted = true
		return 0, nil
	}
	close(t.loadEnded)
	return readBackEnd, nil
}

func (t *peerTarget) Follow(ctx context.Context, _ uint64, visit func(uint64, []byte)) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-t.loadEnded:
	}
	var index uint64
	err := t.peer.readLog(ctx, func(message []byte) {
		for record := range slices.Chunk(message, t.recordBytes) {
			visit(index, record)
			index++
		}
	})
	if err == nil {
		visit(readBackEnd-1, nil) // Not a record: it tells the verifier that the log has ended.
	}
	return err
}

// packingWriter implements modePacked.
type packingWriter struct{ bench.Writer }

func (w packingWriter) Append(records [][]byte, done func(uint64, error)) {
	w.Writer.Append([][]byte{bytes.Join(records, nil)}, done)
}
