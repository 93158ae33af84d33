package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
)

const (
	// minComparedBytes is a walsender's largest message. Windows that are aligned to it never make
	// the server open the next segment.
	minComparedBytes, maxComparedBytes = 128 << 10, 16 << 20
	// minEqualSegments is how many segments without a commit count as evidence. An idle database can switch more than wal_keep_size retains.
	minEqualSegments = 3
	// linkHeadBytes covers the rest of nearly any record, and the header of the next.
	linkHeadBytes = 128 << 10
)

// errUnproven means that a server's WAL neither matches the log's nor differs from it, as far as both still have it.
var errUnproven = fmt.Errorf("%w: the server cannot prove that it has the log's WAL", ErrMismatch)

var errBrokenLink = errors.New("a WAL record does not name the one before it as its predecessor")

// evidence grades the signs that two pieces of WAL are from one server. Equal bytes alone are none,
// since two servers write them if their records have the same lengths.
type evidence int

const (
	evidenceNone evidence = iota
	// evidenceComplete means that all WAL that the log retains is equal, although none of it is unique.
	evidenceComplete
	// evidenceCheckpoint is an equal checkpoint, which two servers can write within one second.
	evidenceCheckpoint
	// evidenceBackup is an equal checkpoint with the end of a base backup or with minEqualSegments, which is all that a restore of an idle database may have.
	evidenceBackup
	// evidenceCompleteCheckpoint is evidenceComplete with a checkpoint.
	evidenceCompleteCheckpoint
	evidenceUnique
)

func newGapError(position Position, cause error) error {
	return fmt.Errorf("%w: there is a gap, because the server no longer has the WAL after %s: %w", ErrMismatch, position, cause)
}

func newDivergenceError(position Position) error {
	return fmt.Errorf("%w: the server's WAL before %s differs, so the server is a copy that diverged; %s", ErrMismatch, position, adviceToRestore)
}

// checkContinuation fails if the server's WAL after shared is missing, or does not link to the log's.
func (a *archive) checkContinuation(ctx context.Context, source *server, shared Position) error {
	if source.slotStart > shared.LSN {
		// Another receiver may have moved the slot, and let the server recycle the WAL, since the log was read.
		if bounds, err := a.getBounds(ctx); err != nil || bounds.SavedOffset > a.endOffset {
			return logError{cmp.Or(err, errors.New("another receiver has extended the log"))}
		}
	}
	if end := min(source.flushed.LSN, shared.LSN+linkHeadBytes, a.getSegmentStart(shared.LSN)+a.segmentBytes); end > shared.LSN {
		head, err := source.readWAL(ctx, shared.LSN, end)
		if hasSQLState(err, stateUndefinedFile) {
			return newGapError(shared, err)
		} else if err != nil {
			return err
		}
		if shared.LSN%a.segmentBytes == 0 {
			if err := a.checkLink(ctx, source.walFormat, source.history, shared.LSN, head); errors.Is(err, errBrokenLink) {
				return newDivergenceError(shared)
			} else if err != nil {
				return logError{err}
			}
		}
	}
	return nil
}

// checkIdentity fails unless found, the slot, the start time or the last replayed transaction rules out a copy that wrote other records of equal lengths.
// No WAL would show the seam between two such servers, so not even AllowFork overrides it.
// journal/postgres-timelines.md explains what counts as proof.
func (a *archive) checkIdentity(ctx context.Context, log receiverLog, source *server, shared Position, found evidence, last sourceState) error {
	isProven := found == evidenceUnique
	if source.flushed.Timeline > a.last.Timeline {
		// A promoted or restored server has no slot. If all of the log is equal, no backup precedes a difference.
		isProven = isProven || found == evidenceBackup || !a.isSuffix && (found == evidenceComplete || found == evidenceCompleteCheckpoint)
	} else if !source.hasMovedFrom(last.Host) {
		isProven = found >= evidenceCompleteCheckpoint
	}
	if isProven || source.hasConfirmed(shared) {
		return nil
	}
	// A replica that only streams may never have had more than a checkpoint. After a fence, its promotion cannot be undone.
	if found >= evidenceCheckpoint && a.fence.timeline != 0 && source.flushed.Timeline > a.fence.timeline {
		if isMeant, err := source.isMeantBy(ctx, log, a); isMeant || err != nil {
			return err
		}
	}
	if isSame, err := source.hasStartTime(ctx, last.StartedAt); isSame || err != nil && !isLoginRefused(err) {
		return err
	}
	if isReplayed, err := a.hasReplayedLastTransaction(ctx, source, shared); isReplayed || err != nil && !isLoginRefused(err) {
		return err
	}
	return fmt.Errorf("%w before %s: that came from %s, and this server has neither the slot nor a commit of it; %s, with wal_keep_size set; "+
		"or to keep this server's data instead, start the log over with `epochlog trim`, and take a new base backup",
		errUnproven, shared, cmp.Or(last.Host, "an unknown host"), adviceToRestore)
}

// hasReplayedLastTransaction reports whether the recovery that left the log's timeline has replayed the log's last commit or abort
// before shared, and no later one. A server remembers that record's time in microseconds until it restarts, also once it has recycled the record.
func (a *archive) hasReplayedLastTransaction(ctx context.Context, source *server, shared Position) (bool, error) {
	if source.flushed.Timeline <= a.last.Timeline {
		return false, nil
	}
	replayedAt, err := source.queryValue(ctx, "SELECT (extract(epoch FROM pg_catalog.pg_last_xact_replay_timestamp()) * 1000000)::bigint")
	if replayedAt == "" {
		return false, err
	}
	endedAt, err := a.findTimeBefore(ctx, source.history, shared.LSN, source.findLastTransactionEnd)
	if err != nil && !errors.Is(err, errReleasedWAL) && !errors.Is(err, errMissingWAL) {
		return false, logError{err}
	}
	return endedAt.UnixMicro() == parseInteger(replayedAt), nil
}

// hasConfirmed reports whether the slot shows that the server was accepted before, and retains all that it has not confirmed up to shared.
func (s *server) hasConfirmed(shared Position) bool {
	return s.slotStart != 0 && s.slotStart <= shared.LSN
}

// compareWAL compares the WAL backward from shared, and fails at a difference. It stops at a record
// that no two servers write alike, or where either side has no more.
func (a *archive) compareWAL(ctx context.Context, source *server, shared Position) (found evidence, err error) {
	var comparedBytes LSN
	var hasBackupEnd bool
	for to, windowBytes := shared.LSN, LSN(minComparedBytes); to > 0; windowBytes = min(4*windowBytes, maxComparedBytes) {
		from := max(a.getSegmentStart(to-1), (to-1)&^(windowBytes-1))
		if last := (Position{Timeline: source.history.findOwner(to - 1).timeline, LSN: to - 1}); a.isInFirstSection(last) {
			from = max(from, a.first.LSN)
		} else if to < shared.LSN && last.compare(a.first.Position) < 0 {
			break // Commits must not wait for another node, or for the object store.
		}
		stored, err := a.readWAL(ctx, source.history, from, to)
		if errors.Is(err, errReleasedWAL) || errors.Is(err, errMissingWAL) {
			break
		} else if err != nil {
			return evidenceNone, logError{err}
		}
		// Padding proves nothing, and may differ: a standby that is promoted before it has received all of it keeps a recycled file's content.
		if stored, to = source.trimPadding(from, stored), from; len(stored) == 0 {
			continue
		}
		sent, err := source.readWAL(ctx, from, from+LSN(len(stored)))
		switch {
		case hasSQLState(err, stateUndefinedFile) && found == evidenceCheckpoint && (hasBackupEnd || shared.LSN >= a.getSegmentStart(from)+(1+minEqualSegments)*a.segmentBytes):
			return evidenceBackup, nil
		case hasSQLState(err, stateUndefinedFile):
			return found, nil
		case err != nil:
			return evidenceNone, err
		case !bytes.Equal(stored, sent):
			return evidenceNone, newDivergenceError(shared)
		}
		for record := range source.listRecords(from, stored) {
			if record.recordType.isUnique() {
				return evidenceUnique, nil
			}
			switch record.recordType {
			case typeShutdownCheckpoint, typeOnlineCheckpoint:
				found = evidenceCheckpoint
			case typeBackupEnd:
				hasBackupEnd = true
			}
		}
		if comparedBytes += LSN(len(stored)); comparedBytes >= maxComparedBytes {
			return evidenceUnique, nil // A bulk load must not delay a failover by all of its WAL.
		}
	}
	if found == evidenceCheckpoint {
		found = evidenceCompleteCheckpoint
	} else if comparedBytes > 0 {
		found = evidenceComplete
	}
	return found, nil
}

// checkLink follows the first record in head back into the log. head is WAL from begin
// on, where a segment or a timeline of line begins.
func (a *archive) checkLink(ctx context.Context, format walFormat, line history, begin LSN, head []byte) error {
	firstLSN := begin
	if begin%format.pageBytes == 0 {
		page, isValid := format.parsePage(begin, head)
		if !isValid || hasAbortedRecord(format, begin, head[:min(LSN(len(head)), page.firstRecordLSN-begin)]) {
			return nil
		}
		firstLSN = page.firstRecordLSN
	}
	first, isValid := format.parseRecord(begin, head, firstLSN)
	if !isValid || first.previous == 0 || first.previous >= begin {
		return nil
	}
	wal, err := a.readWAL(ctx, line, first.previous, min(format.skipBytes(first.previous, recordHeaderBytes), begin))
	if errors.Is(err, errReleasedWAL) || errors.Is(err, errMissingWAL) {
		return nil
	} else if err != nil {
		return err
	}
	if first.previous+LSN(len(wal)) == begin {
		wal = append(wal, head...) // Its header may continue there.
	}
	previous, isValid := format.parseRecord(first.previous, wal, first.previous)
	if !isValid {
		return errBrokenLink
	}
	expectedLSN := format.getNextRecordLSN(previous.lsn, previous.length)
	if previous.recordType == typeSwitch {
		expectedLSN = format.getSegmentStart(format.skipBytes(previous.lsn, previous.length)-1) + format.segmentBytes + longPageHeaderBytes
	}
	if expectedLSN != firstLSN {
		return errBrokenLink
	}
	return nil
}

// hasAbortedRecord reports whether a page of wal, which starts at the page begin, follows a record that a crash cut off.
func hasAbortedRecord(format walFormat, begin LSN, wal []byte) bool {
	for index := LSN(0); index < LSN(len(wal)); index += format.pageBytes {
		if page, _ := format.parsePage(begin+index, wal[index:]); page.flags&flagOverwrite != 0 {
			return true
		}
	}
	return false
}
