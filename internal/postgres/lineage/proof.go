package lineage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const adviceToRestore = "stop this server and restore a base backup from the log"

// maxRetainedSegments is the default max_wal_size, for which a server has space.
const maxRetainedSegments = 64

// ErrUnproven means that a server's WAL neither matches the log's nor differs from it, as far as both still have it.
var ErrUnproven = fmt.Errorf("%w: the server cannot prove that it has the log's WAL", walformat.ErrMismatch)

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

// CheckIdentity decides on a server with which CompareWAL has found no unique record in common. It fails unless
// the start time or the last replayed transaction rules out a copy that wrote other records of equal lengths.
// No WAL would show the seam between two such servers, so not even AllowFork overrides it. See journal/postgres-lineage.md.
func CheckIdentity(ctx context.Context, a *logview.View, source *pgserver.Server, shared walformat.Position, last logview.SourceState) error {
	if hasSlotOfEarlierRelease(a, source, shared.LSN, last) {
		return nil
	}
	if isSame, err := source.HasStartTime(ctx, last.StartedAt); isSame || err != nil && !pgserver.IsLoginRefused(err) {
		return err
	}
	if isReplayed, err := hasReplayedLastTransaction(ctx, a, source, shared); isReplayed || err != nil && !pgserver.IsLoginRefused(err) {
		return err
	}
	return fmt.Errorf("%w before %s: that came from %s, and this server has no commit of it; %s, with wal_keep_size set, "+
		"and an earlier backup if this one has replayed no commit; "+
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

// hasSlotOfEarlierRelease reports whether the log's last receiver was of a release that let the slot pass the last unique record,
// and the server has that slot, at or before end. It is all the evidence that such a receiver has left.
func hasSlotOfEarlierRelease(a *logview.View, s *pgserver.Server, end walformat.LSN, last logview.SourceState) bool {
	isStateKnown := a.Last.SectionOffset >= a.FirstOffset || last.Host != ""
	return isStateKnown && !last.IsCommitRetained && s.Flushed.Timeline == a.Last.Timeline && s.SlotStart != 0 && s.SlotStart <= end
}

// GetFlushLimit returns the highest LSN that may be reported as flushed after the unique record from start to end, or any LSN if start
// is 0. The slot moves to the reported LSN, so up to there it retains that record, with which the server proves its lineage after a restart.
// A record that ends in a later segment is the exception, since a COMMIT waits for it.
func GetFlushLimit(format walformat.Format, start, end walformat.LSN) walformat.LSN {
	if start == 0 {
		return math.MaxUint64
	}
	return max(format.GetSegmentStart(start)+format.SegmentBytes-1, end)
}

// ApplyFlushLimit returns the LSN to report as flushed. It ignores a limit that is over maxRetainedSegments behind confirmed,
// since the slot would fill the server's disk while no marker can be committed.
func ApplyFlushLimit(format walformat.Format, confirmed, limit walformat.LSN) walformat.LSN {
	if confirmed <= limit || confirmed-limit > maxRetainedSegments*format.SegmentBytes {
		return confirmed
	}
	return limit
}

// CompareWAL compares the WAL backward from shared, and fails at a difference. It returns the start and the end of the last equal
// record that no two servers write alike, or 0 if either side has none.
// Other equal WAL proves nothing, however long: two servers write it after rows of equal lengths.
// startedAt, if not empty, is the start time of the server that has sent the log's last WAL.
func CompareWAL(
	ctx context.Context, a *logview.View, source *pgserver.Server, shared walformat.Position, startedAt string,
) (uniqueStart, uniqueEnd walformat.LSN, _ error) {
	var laterWAL []byte // It starts at to, and completes a record header that the window's end splits.
	for to, windowBytes := shared.LSN, walformat.LSN(logview.MinComparedBytes); to > 0; windowBytes = min(4*windowBytes, logview.MaxComparedBytes) {
		from := max(a.GetSegmentStart(to-1), (to-1)&^(windowBytes-1))
		if last := (walformat.Position{Timeline: source.History.FindOwner(to - 1).Timeline, LSN: to - 1}); a.IsInFirstSection(last) {
			from = max(from, a.First.LSN)
		} else if to < shared.LSN && last.Compare(a.First.Position) < 0 && a.FirstOffset <= a.RetainedOffset {
			break // Commits must not wait for another node, or for the object store.
		}
		stored, err := a.ReadWAL(ctx, source.History, from, to)
		if errors.Is(err, logview.ErrReleasedWAL) || errors.Is(err, logview.ErrMissingWAL) {
			break
		} else if err != nil {
			return 0, 0, logview.LogError{Err: err}
		}
		// Padding proves nothing, and may differ: a standby that is promoted before it has received all of it keeps a recycled file's content.
		if stored = source.TrimPadding(from, stored); from+walformat.LSN(len(stored)) < to {
			laterWAL = nil
		}
		if to = from; len(stored) == 0 {
			continue
		}
		sent, err := source.ReadWAL(ctx, from, from+walformat.LSN(len(stored)))
		switch {
		case pgserver.HasSQLState(err, pgserver.StateUndefinedFile):
			return 0, 0, nil
		case err != nil:
			return 0, 0, err
		case !bytes.Equal(stored, sent):
			return 0, 0, newDivergenceError(shared)
		}
		for record := range source.ListRecords(from, append(sent, laterWAL...)) {
			if record.RecordType.IsUnique() {
				uniqueStart, uniqueEnd = record.LSN, source.GetRecordEnd(record.LSN, record.Length)
			}
		}
		if uniqueStart != 0 {
			return uniqueStart, uniqueEnd, nil
		}
		laterWAL = stored[:min(len(stored), walformat.LongPageHeaderBytes+walformat.RecordHeaderBytes)]
		// The start time proves the rest, so a bulk load does not delay a failover of the log by all of its WAL.
		if shared.LSN-from >= logview.MaxComparedBytes && startedAt != "" {
			if isSame, _ := source.HasStartTime(ctx, startedAt); isSame { // After a failure, the comparison decides.
				break
			}
			startedAt = ""
		}
	}
	return 0, 0, nil
}
