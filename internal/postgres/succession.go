package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// errNotFencedIn marks a server that continues the log, but may be a test restore or another copy.
var errNotFencedIn = errors.New("the server may be a copy of the database, and nothing has put it into service")

// checkSuccession keeps a copy from displacing the database. While the database writes nothing, a copy has
// all of the log's WAL, so only the operator's intent tells them apart: a promotion after a fence, a switchover,
// or a receiver that has no other server to choose.
func (r *receiver) checkSuccession(ctx context.Context, a *archive, source *server, lastHost string) error {
	isNewTimeline, advice := source.flushed.Timeline > a.last.Timeline, "list only its host and its standbys"
	rivals := source.otherHosts
	// Neither a base backup nor a standby has the slot, but a snapshot of lastHost's disk does.
	// The last source itself is on a new timeline if it has sent only WAL of the parent so far.
	if source.hasSlot && (!isNewTimeline || a.fence.timeline == 0 && identifyHost(source.host) == lastHost) {
		rivals = slices.DeleteFunc(slices.Clone(rivals), func(host databaseHost) bool { return identifyHost(host) != lastHost || !source.hasMovedFrom(lastHost) })
	}
	var cause error
	if isNewTimeline {
		if isMeant, err := source.isMeantBy(ctx, r.log, a); err != nil || isMeant {
			return err
		}
		cause = r.checkOtherReceivers(ctx, source)
	}
	if cause != nil {
		advice = "stop that receiver, and start this one again"
	} else if cause = checkOtherHosts(ctx, rivals); cause == nil {
		return nil
	}
	return fmt.Errorf("%w: it is on timeline %d, and %w; only if it is to replace the database, %s", errNotFencedIn, source.flushed.Timeline, cause, advice)
}

// checkOtherReceivers fails if the log has had another source since the server was promoted. It remembers
// that, because the other receiver is detached whenever the database restarts.
func (r *receiver) checkOtherReceivers(ctx context.Context, source *server) error {
	start, cause := source.getTimelineStart(), errors.New("another receiver was attached to the database after that timeline began")
	if r.options.AllowFork {
		return nil
	}
	if r.rivalStart != start {
		// Only a spare is told of another receiver.
		if r.reports.setProblem(wire.ReceiverSpare, nil); !r.reports.sendReport(ctx) {
			return nil
		}
		r.rivalStart = start
	}
	return cause
}

// checkWaitingReceivers keeps a copy with a receiver of its own from continuing the timeline of lastHost.
// listedHosts holds the hosts of all running receivers.
func (s *server) checkWaitingReceivers(lastHost string, listedHosts []string) error {
	if !s.hasMovedFrom(lastHost) || !slices.Contains(listedHosts, lastHost) || slices.ContainsFunc(s.otherHosts, func(host databaseHost) bool { return identifyHost(host) == lastHost }) {
		return nil
	}
	return fmt.Errorf("%w: another receiver still lists the database at %s; only if this server is to replace it, stop that receiver", errNotFencedIn, lastHost)
}

// hasMovedFrom reports whether the log's last source is known, and had another address.
func (s *server) hasMovedFrom(lastHost string) bool {
	return lastHost != "" && lastHost != identifyHost(s.host)
}

func (s *server) getTimelineStart() Position {
	return Position{Timeline: s.flushed.Timeline, LSN: s.history[len(s.history)-1].begin}
}

// checkOtherHosts fails unless each of the other hosts is a standby. One that does not answer may be restarting.
func checkOtherHosts(ctx context.Context, hosts []databaseHost) error {
	failures := make(hostErrors, len(hosts))
	conn, index := connectFirstHost(ctx, hosts, failures)
	if conn != nil {
		_ = conn.Close(ctx)
	} else if index = slices.IndexFunc(failures, func(failure error) bool { return !errors.Is(failure, errStandbyServer) }); index < 0 {
		return nil
	}
	return fmt.Errorf("the database may still be at %s", formatHost(hosts[index]))
}

// isMeantBy reports whether a server on a new timeline is a standby that was promoted after the fence,
// or without a fence, after its primary had shut down cleanly and had sent it that last checkpoint.
// It converts the fence's logTime to the server's clock, so that a repetition of the fence admits the same servers.
func (s *server) isMeantBy(ctx context.Context, log receiverLog, a *archive) (bool, error) {
	// Each timeline counts, or a copy would qualify by one more promotion.
	for _, later := range s.history {
		if later.timeline <= max(a.last.Timeline, a.fence.timeline) {
			continue
		} else if later.end <= later.begin {
			return false, nil
		}
		if isMeant, err := s.isPromotionMeant(ctx, log, a, later.begin); !isMeant {
			return false, err
		}
	}
	return true, nil
}

// isPromotionMeant is isMeantBy for the timeline that starts at begin.
func (s *server) isPromotionMeant(ctx context.Context, log receiverLog, a *archive, begin LSN) (bool, error) {
	current := &a.fence
	// The timeline of a promoted standby starts with this record, whose data starts with the time.
	first, data, err := s.readRecord(ctx, s.getNextRecordLSN(begin, 0), 8)
	if err == nil && first.recordType == typeEndOfRecovery {
		if current.logTime != 0 {
			primary, err := log.describePrimary(ctx)
			if err != nil {
				return false, logError{err}
			}
			*current = current.convertLogTime(primary, a.endOffset, s.maxClockOffset-time.Until(cmp.Or(primary.NodeTime, time.Now())))
		}
		if current.timeline != 0 {
			return unixMicroseconds(binary.NativeEndian.Uint64(data)+postgresEpochMicroseconds) >= current.time, nil
		}
		var previous recordHeader
		if previous, _, err = s.readRecord(ctx, first.previous, 0); err == nil {
			return previous.recordType == typeShutdownCheckpoint, nil
		}
	}
	if hasSQLState(err, stateUndefinedFile) {
		err = nil
	}
	return false, err
}

// convertLogTime returns the fence for a server whose clock is at most clockOffset ahead of the log's.
// A fence of an earlier term has the timestamp of another clock, and counts from when the primary had received it, or else from the current term. It is before endOffset.
func (f fence) convertLogTime(primary *wire.ReceiverStatus, endOffset client.Offset, clockOffset time.Duration) fence {
	logTime := primary.TermStartTime.UnixMicro()
	if endOffset <= primary.InheritedEndOffset {
		logTime = primary.InheritedEndTime.UnixMicro()
	} else if endOffset > primary.TermStartOffset {
		logTime = max(logTime, int64(f.logTime))
	}
	return fence{timeline: f.timeline, time: selectEarlier(f.time, unixMicroseconds(logTime+clockOffset.Microseconds()))}
}

// readRecord returns the header of the server's record at lsn. If that refers to no block, it also returns the first dataBytes of its data.
func (s *server) readRecord(ctx context.Context, lsn, dataBytes LSN) (recordHeader, []byte, error) {
	var wal []byte
	for from, end := lsn, s.skipBytes(lsn, shortDataIndex+dataBytes); from < end; from = lsn + LSN(len(wal)) {
		part, err := s.readWAL(ctx, from, min(end, s.getSegmentStart(from)+s.segmentBytes))
		if err != nil {
			return recordHeader{}, nil, err
		}
		wal = append(wal, part...)
	}
	header, isValid := s.parseRecord(lsn, wal, lsn)
	if !isValid {
		return recordHeader{}, nil, fmt.Errorf("the server's WAL has no record at %s", lsn)
	}
	return header, s.stripPageHeaders(lsn, wal)[shortDataIndex:], nil
}
