package replication

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Equal term histories do not prove that two logs are equal: another cluster has the same
// terms at the same positions. Checksums are chained, so the primary compares the one at
// the end of a standby's log before it counts that log or lets the standby serve it.

// logCheckState is the primary's comparison of one standby's log with its own.
type logCheckState struct {
	// unchecked arrived on uncheckedLink, and waits for a read of the primary's log.
	unchecked     *wire.Attached
	uncheckedLink *Link
	// mismatch is the end of its log at the last comparison, if that failed.
	mismatch *wire.LogEnd
}

func getLogEnd(state wal.State) wire.LogEnd {
	return wire.LogEnd{Point: state.End, Checksum: state.LastChecksum}
}

// checkStandbyLog attaches the standby, unless its log is no prefix of this one.
func (p *primary) checkStandbyLog(now time.Time, s *standby, attached *wire.Attached) {
	own, end := getLogEnd(p.node.log.GetState()), wire.LogEnd{Point: attached.Ack.Received, Checksum: attached.LastChecksum}
	s.unchecked, s.uncheckedLink = attached, s.link
	if end.Position == 0 || end.Position >= own.Position {
		p.finishLogCheck(now, s, end, end.Position == 0 || end == own)
		return
	}
	link, isPrefix := s.link, false
	p.node.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: true,
		run: func(disk *Disk) (err error) {
			isPrefix, err = mayBePrefix(disk.Log, end)
			return err
		},
		complete: func(now time.Time, err error) {
			switch {
			case link.isClosed:
			case err != nil:
				p.node.logger.Warn("cannot compare the log of a standby with this one", "standby", s.member.Name, "error", err)
				s.unchecked, s.uncheckedLink = nil, nil
				s.disconnect(now, err)
			default:
				p.finishLogCheck(now, s, end, isPrefix)
			}
		},
	})
}

// mayBePrefix is also true if log is released or damaged at end. The standby then gets no
// log to extend its own, or is needed for the repair, and both verify the chain themselves.
// Any other failure of the read proves nothing, and is returned.
func mayBePrefix(log *wal.Log, end wire.LogEnd) (bool, error) {
	batch, err := log.Read(nil, end.Position, math.MaxUint64, 1)
	switch {
	case errors.Is(err, wal.ErrReleased), errors.Is(err, wal.ErrDamaged):
		return true, nil
	case errors.Is(err, wal.ErrOutOfRange):
		return false, nil
	case err != nil:
		return false, err
	}
	next, err := record.ParseHeader(batch)
	return err == nil && next.Start == end.Point && next.PreviousChecksum == end.Checksum, err
}

func (p *primary) finishLogCheck(now time.Time, s *standby, end wire.LogEnd, isPrefix bool) {
	attached, isRepeat := s.unchecked, s.mismatch != nil && *s.mismatch == end
	if s.logCheckState = (logCheckState{}); isPrefix {
		s.handleAttached(now, attached)
		p.reviewCommitSet(now)
		return
	}
	if s.mismatch = &end; !isRepeat {
		p.node.logger.Error("the log of a standby is not a prefix of this one", "standby", s.member.Name, "end_offset", end.Offset)
	}
	s.disconnect(now, fmt.Errorf("its log differs before offset %d", end.Offset))
}

// getProvenMismatch returns the end of a log that the standby must quarantine, or nil. Until
// a whole commit set has accepted the primary's log, that one may be the foreign one.
func (s *standby) getProvenMismatch() *wire.LogEnd {
	if !s.node.primary.isSavedKnown() {
		return nil
	}
	return s.mismatch
}
