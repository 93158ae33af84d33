package lineage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	// minEqualSegments is how many segments without a commit count as evidence. An idle database can switch more than wal_keep_size retains.
	minEqualSegments = 3
)

// ErrUnproven means that a server's WAL neither matches the log's nor differs from it, as far as both still have it.
var ErrUnproven = fmt.Errorf("%w: the server cannot prove that it has the log's WAL", walformat.ErrMismatch)

// Evidence grades the signs that two pieces of WAL are from one server. Equal bytes alone are none,
// since two servers write them if their records have the same lengths.
type Evidence int

const (
	evidenceNone Evidence = iota
	// evidenceComplete means that all WAL that the log retains is equal, although none of it is unique.
	evidenceComplete
	// EvidenceCheckpoint is an equal checkpoint, which two servers can write within one second.
	EvidenceCheckpoint
	// evidenceBackup is an equal checkpoint with the end of a base backup or with minEqualSegments, which is all that a restore of an idle database may have.
	evidenceBackup
	// evidenceCompleteCheckpoint is evidenceComplete with a checkpoint.
	evidenceCompleteCheckpoint
	// EvidenceUnique is an equal record that only one server can have written.
	EvidenceUnique
)

// NewGapError reports that the server no longer has the WAL at position.
func NewGapError(position walformat.Position, cause error) error {
	return fmt.Errorf("%w: there is a gap, because the server no longer has the WAL after %s: %w", walformat.ErrMismatch, position, cause)
}

func newDivergenceError(position walformat.Position) error {
	return fmt.Errorf("%w: the server's WAL before %s differs, so the server is a copy that diverged; %s", walformat.ErrMismatch, position, adviceToRestore)
}

// CheckContinuation fails if the server's WAL after shared is missing, or does not link to the log's.
func CheckContinuation(ctx context.Context, a *logview.View, source *pgserver.Server, shared walformat.Position) error {
	if source.SlotStart > shared.LSN {
		// Another receiver may have moved the slot, and let the server recycle the WAL, since the log was read.
		if bounds, err := a.GetBounds(ctx); err != nil || bounds.SavedOffset > a.EndOffset {
			return logview.LogError{Err: cmp.Or(err, errors.New("another receiver has extended the log"))}
		}
	}
	if end := min(source.Flushed.LSN, shared.LSN+logview.LinkHeadBytes, a.GetSegmentStart(shared.LSN)+a.SegmentBytes); end > shared.LSN {
		head, err := source.ReadWAL(ctx, shared.LSN, end)
		if pgserver.HasSQLState(err, pgserver.StateUndefinedFile) {
			return NewGapError(shared, err)
		} else if err != nil {
			return err
		}
		if shared.LSN%a.SegmentBytes == 0 {
			if err := a.CheckLink(ctx, source.Format, source.History, shared.LSN, head); errors.Is(err, logview.ErrBrokenLink) {
				return newDivergenceError(shared)
			} else if err != nil {
				return logview.LogError{Err: err}
			}
		}
	}
	return nil
}

// CheckIdentity fails unless found, the slot, the start time or the last replayed transaction rules out a copy that wrote other records of equal lengths.
// No WAL would show the seam between two such servers, so not even AllowFork overrides it.
// journal/postgres-timelines.md explains what counts as proof.
func CheckIdentity(ctx context.Context, a *logview.View, log logview.ReceiverLog, source *pgserver.Server, shared walformat.Position, found Evidence, last logview.SourceState) error {
	isProven := found == EvidenceUnique
	if source.Flushed.Timeline > a.Last.Timeline {
		// A promoted or restored server has no slot. If all of the log is equal, no backup precedes a difference.
		isProven = isProven || found == evidenceBackup || !a.IsSuffix && (found == evidenceComplete || found == evidenceCompleteCheckpoint)
	} else if !source.HasMovedFrom(last.Host) {
		isProven = found >= evidenceCompleteCheckpoint
	}
	if isProven || hasConfirmed(source, shared) {
		return nil
	}
	// A replica that only streams may never have had more than a checkpoint. After a fence, its promotion cannot be undone.
	if found >= EvidenceCheckpoint && a.Fence.Timeline != 0 && source.Flushed.Timeline > a.Fence.Timeline {
		if isMeant, err := source.IsMeantBy(ctx, log, a); isMeant || err != nil {
			return err
		}
	}
	if isSame, err := source.HasStartTime(ctx, last.StartedAt); isSame || err != nil && !pgserver.IsLoginRefused(err) {
		return err
	}
	if isReplayed, err := hasReplayedLastTransaction(ctx, a, source, shared); isReplayed || err != nil && !pgserver.IsLoginRefused(err) {
		return err
	}
	return fmt.Errorf("%w before %s: that came from %s, and this server has neither the slot nor a commit of it; %s, with wal_keep_size set; "+
		"or to keep this server's data instead, start the log over with `epochlog trim`, and take a new base backup",
		ErrUnproven, shared, cmp.Or(last.Host, "an unknown host"), adviceToRestore)
}

// hasReplayedLastTransaction reports whether the recovery that left the log's timeline has replayed the log's last commit or abort
// before shared, and no later one. A server remembers that record's time in microseconds until it restarts, also once it has recycled the record.
func hasReplayedLastTransaction(ctx context.Context, a *logview.View, source *pgserver.Server, shared walformat.Position) (bool, error) {
	if source.Flushed.Timeline <= a.Last.Timeline {
		return false, nil
	}
	replayedAt, err := source.QueryValue(ctx, "SELECT (extract(epoch FROM pg_catalog.pg_last_xact_replay_timestamp()) * 1000000)::bigint")
	if replayedAt == "" {
		return false, err
	}
	endedAt, err := a.FindTimeBefore(ctx, source.History, shared.LSN, source.FindLastTransactionEnd)
	if err != nil && !errors.Is(err, logview.ErrReleasedWAL) && !errors.Is(err, logview.ErrMissingWAL) {
		return false, logview.LogError{Err: err}
	}
	return endedAt.UnixMicro() == walformat.ParseInteger(replayedAt), nil
}

// hasConfirmed reports whether the slot shows that the server was accepted before, and retains all that it has not confirmed up to shared.
func hasConfirmed(s *pgserver.Server, shared walformat.Position) bool {
	return s.SlotStart != 0 && s.SlotStart <= shared.LSN
}

// CompareWAL compares the WAL backward from shared, and fails at a difference. It stops at a record
// that no two servers write alike, or where either side has no more.
func CompareWAL(ctx context.Context, a *logview.View, source *pgserver.Server, shared walformat.Position) (found Evidence, err error) {
	var comparedBytes walformat.LSN
	var hasBackupEnd bool
	for to, windowBytes := shared.LSN, walformat.LSN(logview.MinComparedBytes); to > 0; windowBytes = min(4*windowBytes, logview.MaxComparedBytes) {
		from := max(a.GetSegmentStart(to-1), (to-1)&^(windowBytes-1))
		if last := (walformat.Position{Timeline: source.History.FindOwner(to - 1).Timeline, LSN: to - 1}); a.IsInFirstSection(last) {
			from = max(from, a.First.LSN)
		} else if to < shared.LSN && last.Compare(a.First.Position) < 0 {
			break // Commits must not wait for another node, or for the object store.
		}
		stored, err := a.ReadWAL(ctx, source.History, from, to)
		if errors.Is(err, logview.ErrReleasedWAL) || errors.Is(err, logview.ErrMissingWAL) {
			break
		} else if err != nil {
			return evidenceNone, logview.LogError{Err: err}
		}
		// Padding proves nothing, and may differ: a standby that is promoted before it has received all of it keeps a recycled file's content.
		if stored, to = source.TrimPadding(from, stored), from; len(stored) == 0 {
			continue
		}
		sent, err := source.ReadWAL(ctx, from, from+walformat.LSN(len(stored)))
		switch {
		case pgserver.HasSQLState(err, pgserver.StateUndefinedFile) && found == EvidenceCheckpoint && (hasBackupEnd || shared.LSN >= a.GetSegmentStart(from)+(1+minEqualSegments)*a.SegmentBytes):
			return evidenceBackup, nil
		case pgserver.HasSQLState(err, pgserver.StateUndefinedFile):
			return found, nil
		case err != nil:
			return evidenceNone, err
		case !bytes.Equal(stored, sent):
			return evidenceNone, newDivergenceError(shared)
		}
		for record := range source.ListRecords(from, stored) {
			if record.RecordType.IsUnique() {
				return EvidenceUnique, nil
			}
			switch record.RecordType {
			case walformat.TypeShutdownCheckpoint, walformat.TypeOnlineCheckpoint:
				found = EvidenceCheckpoint
			case walformat.TypeBackupEnd:
				hasBackupEnd = true
			}
		}
		if comparedBytes += walformat.LSN(len(stored)); comparedBytes >= logview.MaxComparedBytes {
			return EvidenceUnique, nil // A bulk load must not delay a failover by all of its WAL.
		}
	}
	if found == EvidenceCheckpoint {
		found = evidenceCompleteCheckpoint
	} else if comparedBytes > 0 {
		found = evidenceComplete
	}
	return found, nil
}
