package faults

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/history"
	"github.com/epochlog/epochlog/internal/ids"
)

const (
	retryDelay    = 50 * time.Millisecond
	queryInterval = 10 * time.Millisecond
	probeTimeout  = time.Second
	probeMaxLag   = 500 * time.Millisecond
	// An old range is a read of oldRangeLength records, up to maxRangeAge back.
	oldRangeLength = 100
	maxRangeAge    = 30 * time.Second
)

// readCursor is the state that a reader keeps between streams.
type readCursor struct {
	next ids.Offset
	// isReleased makes the next stream start at the node's first offset.
	isReleased  bool
	recordCount int
}

func (s *Session) startReaders(ctx context.Context) {
	s.readers.Go(func() { s.followLog(ctx, "") })
	s.readers.Go(func() { s.followEveryNode(ctx) })
	for _, probe := range []func(context.Context, string){s.readOldRange, s.readOwnWrites, s.readWithMaxLag} {
		s.readers.Go(func() {
			for sleepFor(ctx, retryDelay) {
				nodes := s.observer.listNodeNames()
				probing, cancel := context.WithTimeout(ctx, probeTimeout)
				probe(probing, nodes[rand.N(len(nodes))])
				cancel()
			}
		})
	}
	s.readers.Go(func() {
		for sleepFor(ctx, queryInterval) {
			call := s.checker.BeginCall()
			if bounds, err := s.client.GetBounds(ctx); err == nil {
				s.checker.RecordSavedOffset(call, bounds.SavedOffset)
			}
		}
	})
}

func (s *Session) followEveryNode(ctx context.Context) {
	for isFollowed := map[string]bool{}; ctx.Err() == nil; sleepFor(ctx, time.Second) {
		for _, node := range s.observer.listNodeNames() {
			if !isFollowed[node] {
				isFollowed[node] = true
				s.readers.Go(func() { s.followLog(ctx, node) })
			}
		}
	}
}

// followLog follows node, or moves between nodes if node is empty.
func (s *Session) followLog(ctx context.Context, node string) {
	for cursor := (readCursor{next: s.startOffset}); ctx.Err() == nil; sleepFor(ctx, retryDelay) {
		_ = s.readRecords(ctx, &cursor, client.ReadOptions{Node: node, Follow: true}) // Faults may cost time.
	}
}

// readRecords records one read from the cursor on. It returns io.EOF at its end.
func (s *Session) readRecords(ctx context.Context, cursor *readCursor, options client.ReadOptions) error {
	if !cursor.isReleased {
		options.From = new(cursor.next)
	}
	reader := s.client.NewReader(options)
	defer reader.Close()
	for {
		record, err := reader.Next(ctx)
		switch {
		case errors.Is(err, client.ErrReleased):
			cursor.isReleased = true
		case errors.Is(err, client.ErrDiverged):
			s.checker.RecordCheck(history.PromiseReadsArePrefix, err)
		}
		if err != nil {
			return err
		}
		if cursor.isReleased {
			cursor.next, cursor.isReleased = record.Offset, false
		}
		if record.Offset >= s.startOffset {
			s.checker.RecordRead(reader.GetNode(), cursor.next, record.Offset, record.Data)
		}
		cursor.next = record.Offset + 1
		cursor.recordCount++
	}
}

// readOldRange reads from disk what the followers read from memory, and what a
// node copied or kept across a restart.
func (s *Session) readOldRange(ctx context.Context, node string) {
	floor := s.checker.GetFloor()
	maxDistance := min(floor-s.startOffset, ids.Offset(maxRangeAge.Seconds())*ids.Offset(s.options.Rate))
	cursor := readCursor{next: floor - rand.N(rand.N(maxDistance+1)+1)}
	_ = s.readRecords(ctx, &cursor, client.ReadOptions{Node: node, Count: oldRangeLength})
}

func (s *Session) readOwnWrites(ctx context.Context, node string) {
	call := s.checker.BeginCall()
	if floor := call.GetFloor(); floor > s.startOffset {
		cursor := readCursor{next: floor - 1}
		if errors.Is(s.readRecords(ctx, &cursor, client.ReadOptions{Node: node, MinOffset: new(floor - 1), Count: 1}), io.EOF) {
			s.checker.RecordFreshRead(call, node, 0, cursor.next)
		}
	}
}

func (s *Session) readWithMaxLag(ctx context.Context, node string) {
	call := s.checker.BeginCall()
	reader := s.client.NewReader(client.ReadOptions{Node: node, MaxLag: probeMaxLag, Count: 1})
	defer reader.Close()
	if _, err := reader.Next(ctx); err == nil {
		s.checker.RecordFreshRead(call, node, probeMaxLag, reader.GetSavedOffset())
	}
}
