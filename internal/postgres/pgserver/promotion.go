package pgserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// ErrPromotedEarlier marks a standby that was promoted before the fence in force.
var ErrPromotedEarlier = errors.New("it was promoted before the last fence")

// HasMovedFrom reports whether the log's last source is known, and had another address.
func (s *Server) HasMovedFrom(lastHost string) bool {
	return lastHost != "" && lastHost != IdentifyHost(s.Host)
}

// GetTimelineStart returns the position at which the server's timeline began.
func (s *Server) GetTimelineStart() walformat.Position {
	return walformat.Position{Timeline: s.Flushed.Timeline, LSN: s.History[len(s.History)-1].Begin}
}

// IsMeantBy reports whether a server on a new timeline is a standby that was promoted after the fence,
// or without a fence, after its primary had shut down cleanly and had sent it that last checkpoint.
// It fails with ErrPromotedEarlier. It converts the fence's logTime to the server's clock,
// so that a repetition of the fence admits the same servers.
func (s *Server) IsMeantBy(ctx context.Context, log logview.ReceiverLog, a *logview.View) (bool, error) {
	// Each timeline counts, or a copy would qualify by one more promotion.
	for _, later := range s.History {
		if later.Timeline <= max(a.Last.Timeline, a.Fence.Timeline) {
			continue
		} else if later.End <= later.Begin {
			return false, nil
		}
		if isMeant, err := s.isPromotionMeant(ctx, log, a, later.Begin); !isMeant {
			return false, err
		}
	}
	return true, nil
}

// isPromotionMeant is IsMeantBy for the timeline that starts at begin.
func (s *Server) isPromotionMeant(ctx context.Context, log logview.ReceiverLog, a *logview.View, begin walformat.LSN) (bool, error) {
	current := &a.Fence
	// The timeline of a promoted standby starts with this record, whose data starts with the time.
	first, data, err := s.readRecord(ctx, s.GetNextRecordLSN(begin, 0), 8)
	if err == nil && first.RecordType == walformat.TypeEndOfRecovery {
		if current.LogTime != 0 {
			primary, err := log.DescribePrimary(ctx)
			if err != nil {
				return false, logview.LogError{Err: err}
			}
			*current = current.ConvertLogTime(primary, a.EndOffset, s.maxClockOffset-time.Until(cmp.Or(primary.NodeTime, time.Now())))
		}
		if current.Timeline != 0 {
			if walformat.UnixMicroseconds(binary.NativeEndian.Uint64(data)+walformat.PostgresEpochMicroseconds) < current.Time {
				return false, ErrPromotedEarlier
			}
			return true, nil
		}
		var previous walformat.RecordHeader
		if previous, _, err = s.readRecord(ctx, first.Previous, 0); err == nil {
			return previous.RecordType == walformat.TypeShutdownCheckpoint, nil
		}
	}
	if HasSQLState(err, StateUndefinedFile) {
		err = nil
	}
	return false, err
}

// readRecord returns the header of the server's record at lsn. If that refers to no block, it also returns the first dataBytes of its data.
func (s *Server) readRecord(ctx context.Context, lsn, dataBytes walformat.LSN) (walformat.RecordHeader, []byte, error) {
	var wal []byte
	for from, end := lsn, s.SkipBytes(lsn, walformat.ShortDataIndex+dataBytes); from < end; from = lsn + walformat.LSN(len(wal)) {
		part, err := s.ReadWAL(ctx, from, min(end, s.GetSegmentStart(from)+s.SegmentBytes))
		if err != nil {
			return walformat.RecordHeader{}, nil, err
		}
		wal = append(wal, part...)
	}
	header, isValid := s.ParseRecord(lsn, wal, lsn)
	if !isValid {
		return walformat.RecordHeader{}, nil, fmt.Errorf("the server's WAL has no record at %s", lsn)
	}
	return header, s.StripPageHeaders(lsn, wal)[walformat.ShortDataIndex:], nil
}
