package faults

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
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
	// client defaults to the session's.
	client *client.Client
	next   ids.Offset
	// isReleased makes the next stream start at the node's first offset.
	isReleased  bool
	recordCount int
}

func (s *logSession) startReaders(ctx context.Context) {
	s.readers.Go(func() { s.followLog(ctx, "") })
	s.readers.Go(func() { s.followEveryNode(ctx) })
	for _, probe := range []func(context.Context, string){s.readOldRange, s.readOwnWrites, s.readWithMaxLag, s.readToEnd} {
		s.repeatOnRandomNodes(ctx, probeTimeout, func(ctx context.Context, node, _ string) { probe(ctx, node) })
	}
	s.startHTTPReaders(ctx)
}

func (s *logSession) repeatOnRandomNodes(ctx context.Context, timeout time.Duration, probe func(ctx context.Context, node, address string)) {
	s.readers.Go(func() {
		for wait.Sleep(ctx, s.scale(retryDelay)) == nil {
			node, address := s.observer.pickNode()
			probing, cancel := context.WithTimeout(ctx, timeout)
			probe(probing, node, address)
			cancel()
		}
	})
}

func (s *logSession) querySavedOffsetRepeatedly(ctx context.Context, through *client.Client) {
	for wait.Sleep(ctx, s.scale(queryInterval)) == nil {
		s.querySavedOffset(ctx, through)
	}
}

func (s *logSession) querySavedOffset(ctx context.Context, through *client.Client) {
	call := s.checker.BeginCall()
	if bounds, err := through.GetBounds(ctx); err == nil {
		s.checker.RecordSavedOffset(call, bounds.SavedOffset)
	}
}

func (s *logSession) followEveryNode(ctx context.Context) {
	for isFollowed := map[string]bool{}; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
		for _, node := range s.observer.listNodeNames() {
			if !isFollowed[node] {
				isFollowed[node] = true
				s.readers.Go(func() { s.followLog(ctx, node) })
			}
		}
	}
}

// followLog follows node, or moves between nodes if node is empty.
func (s *logSession) followLog(ctx context.Context, node string) {
	for cursor := (readCursor{next: s.startOffset}); ctx.Err() == nil; wait.Sleep(ctx, s.scale(retryDelay)) {
		_ = s.readRecords(ctx, &cursor, client.ReadOptions{Node: node, Follow: true}) // Faults may cost time.
	}
}

// readRecords records one read from the cursor on. It returns io.EOF at its end.
func (s *logSession) readRecords(ctx context.Context, cursor *readCursor, options client.ReadOptions) error {
	if !cursor.isReleased {
		options.From = new(cursor.next)
	}
	reader := cmp.Or(cursor.client, s.client).NewReader(options)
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
		s.recordRead(cursor, reader.GetNode(), record.Offset, record.Data)
	}
}

func (s *logSession) recordRead(cursor *readCursor, node string, offset ids.Offset, data []byte) {
	if cursor.isReleased {
		cursor.next, cursor.isReleased = offset, false
	}
	if offset >= s.startOffset {
		s.checker.RecordRead(node, cursor.next, offset, data)
	}
	cursor.next = offset + 1
	cursor.recordCount++
}

// pickSavedRange favors recent records. The count may be 0.
func (s *logSession) pickSavedRange() (from, count ids.Offset) {
	floor := s.checker.GetFloor()
	maxDistance := min(floor-s.startOffset, ids.Offset(maxRangeAge.Seconds())*ids.Offset(s.options.Rate))
	distance := rand.N(rand.N(maxDistance+1) + 1)
	return floor - distance, min(distance, oldRangeLength)
}

// readOldRange reads from disk what the followers read from memory, and what a
// node copied or kept across a restart.
func (s *logSession) readOldRange(ctx context.Context, node string) {
	from, _ := s.pickSavedRange()
	_ = s.readRecords(ctx, &readCursor{next: from}, client.ReadOptions{Node: node, Count: oldRangeLength})
}

// readToEnd checks that a read which names no node has every record that was
// saved before it began.
func (s *logSession) readToEnd(ctx context.Context, _ string) { s.readToEndWith(ctx, s.client) }

func (s *logSession) readToEndWith(ctx context.Context, through *client.Client) {
	call := s.checker.BeginCall()
	cursor := readCursor{client: through, next: max(call.GetFloor(), s.startOffset+oldRangeLength) - oldRangeLength}
	if errors.Is(s.readRecords(ctx, &cursor, client.ReadOptions{}), io.EOF) {
		s.checker.RecordFreshRead(call, "the primary", 0, cursor.next)
	}
}

func (s *logSession) readOwnWrites(ctx context.Context, node string) {
	call := s.checker.BeginCall()
	if floor := call.GetFloor(); floor > s.startOffset {
		cursor := readCursor{next: floor - 1}
		if errors.Is(s.readRecords(ctx, &cursor, client.ReadOptions{Node: node, MinOffset: new(floor - 1), Count: 1}), io.EOF) {
			s.checker.RecordFreshRead(call, node, 0, cursor.next)
		}
	}
}

func (s *logSession) readWithMaxLag(ctx context.Context, node string) {
	call := s.checker.BeginCall()
	reader := s.client.NewReader(client.ReadOptions{Node: node, MaxLag: probeMaxLag, Count: 1})
	defer reader.Close()
	if _, err := reader.Next(ctx); err == nil {
		s.checker.RecordFreshRead(call, node, probeMaxLag, reader.GetSavedOffset())
	}
}
