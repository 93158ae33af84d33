package basebackup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

// catchUpPollInterval spaces the checks of whether the log has reached a backup's end.
const catchUpPollInterval = 100 * time.Millisecond

// TrimPlan says where the WAL that a base backup needs begins.
type TrimPlan struct {
	// Offset is the first record that the backup needs.
	Offset client.Offset `json:"offset"`
	// RecordCount is the number of records before it.
	RecordCount uint64             `json:"record_count"`
	Timeline    walformat.Timeline `json:"timeline"`
	LSN         string             `json:"lsn"`
}

// PlanTrim returns the offset before which a base backup needs no record.
// Trimming for a backup that cannot be restored would leave none that can, so
// it first proves that the backup's files are complete, that its database wrote
// the log, and that the log holds the WAL that makes it consistent.
func PlanTrim(ctx context.Context, logClient *client.Client, source logview.Source, backupDirectory string) (TrimPlan, error) {
	b, err := verifyBackup(ctx, backupDirectory)
	if err != nil {
		return TrimPlan{}, err
	}
	return PlanTrimBefore(ctx, logClient, source, b)
}

// PlanTrimBefore is PlanTrim for a backup whose files are verified.
func PlanTrimBefore(ctx context.Context, logClient *client.Client, source logview.Source, b *Backup) (TrimPlan, error) {
	a, err := WaitForBackupEnd(ctx, logClient, source, b)
	if err != nil {
		return TrimPlan{}, err
	}
	// Recovery reads whole segments, and the first may begin on an ancestor.
	from := a.GetSegmentStart(b.getStart().LSN)
	needed := walformat.Position{Timeline: a.History.FindOwner(from).Timeline, LSN: from}
	if err = a.CopyWAL(ctx, a.History, from, b.GetEnd().LSN, io.Discard); err == nil {
		err = CheckBackupOrigin(ctx, a, a.History, b)
	}
	if err == nil {
		err = b.CheckVerifiable()
	}
	if err != nil {
		return TrimPlan{}, fmt.Errorf("the backup cannot be restored from this log: %w", err)
	}
	offset, _, err := a.FindSection(ctx, needed) // copyWAL has read it.
	if err != nil {
		return TrimPlan{}, err
	}
	recordCount := uint64(offset - min(offset, a.RetainedOffset))
	return TrimPlan{Offset: offset, RecordCount: recordCount, Timeline: needed.Timeline, LSN: needed.LSN.String()}, nil
}

// WaitForBackupEnd opens the archive once it reaches the end of a backup that is
// on its history. pg_basebackup returns without waiting for the receiver.
func WaitForBackupEnd(ctx context.Context, logClient *client.Client, source logview.Source, b *Backup) (*logview.View, error) {
	for deadline := time.Now().Add(source.Timeout); ; wait.Sleep(ctx, catchUpPollInterval) {
		a, err := logview.OpenView(ctx, logClient, source)
		if err != nil {
			return nil, err
		}
		if err := a.CheckSystemID(b.Start.SystemID); err != nil {
			return nil, err
		}
		for _, part := range b.ranges {
			if index := a.History.Find(part.Timeline); index < 0 || part.Begin < a.History[index].Begin || part.End > a.History[index].End {
				return nil, fmt.Errorf("%w: the backup needs the WAL from %s to %s on timeline %d, which does not lead to the log's end at %s",
					walformat.ErrMismatch, part.Begin, part.End, part.Timeline, a.Last.GetEnd())
			}
		}
		if b.GetEnd().Compare(a.Last.GetEnd()) <= 0 {
			return a, nil
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w yet: after %s it ends at %s, and the backup needs the WAL up to %s; check that the receiver is running",
				walformat.ErrMismatch, source.Timeout, a.Last.GetEnd(), b.GetEnd())
		}
	}
}

// CheckBackupOrigin refuses the backup of a copy that diverged from the timeline with the given history.
func CheckBackupOrigin(ctx context.Context, a *logview.View, line walformat.History, b *Backup) error {
	if err := checkCheckpoint(ctx, a, line, b); err != nil || !b.isFromStandby {
		return err
	}
	return checkIncludedWAL(ctx, a, line, b)
}

// checkCheckpoint compares the checkpoint in the backup's pg_control with the
// log's record at its LSN. A copy of the database, such as a test restore, has
// the same system ID and may reuse timeline numbers, but not that record.
func checkCheckpoint(ctx context.Context, a *logview.View, line walformat.History, b *Backup) error {
	lsn := b.getCheckpointLSN()
	format, err := a.ReadFormat(ctx, line, lsn)
	if err != nil {
		return err
	}
	wal, err := a.ReadWAL(ctx, line, lsn, format.SkipBytes(lsn, walformat.ShortDataIndex+walformat.MaxShortDataBytes))
	if err != nil && (len(wal) == 0 || !errors.Is(err, logview.ErrMissingWAL)) { // The WAL may end with that record.
		return err
	}
	if record := format.StripPageHeaders(lsn, wal); len(record) > walformat.ShortDataIndex {
		count, data := int(record[walformat.ShortLengthIndex]), record[walformat.ShortDataIndex:]
		isWhole := count > 0 && count <= len(data) && int(binary.NativeEndian.Uint32(record)) == walformat.ShortDataIndex+count
		if isWhole && bytes.HasPrefix(b.Control[datadir.ControlCheckpointOffset:], data[:count]) {
			return nil
		}
	}
	return fmt.Errorf("%w: it lacks the backup's checkpoint at %s, so the backup is of a copy that diverged", walformat.ErrMismatch, lsn)
}

// checkIncludedWAL compares the WAL in a standby's backup with the log's. Its checkpoint
// is a restartpoint, which may precede the divergence of a copy that the standby followed.
func checkIncludedWAL(ctx context.Context, a *logview.View, line walformat.History, b *Backup) error {
	for _, included := range b.includedWAL {
		digest := sha256.New()
		if err := a.CopyWAL(ctx, line, included.begin, included.paddingStart, digest); err != nil {
			return err
		}
		if !bytes.Equal(digest.Sum(nil), included.sum) {
			return fmt.Errorf("%w: its WAL from %s to %s differs from the backup's, so the backup is of a copy that diverged", walformat.ErrMismatch, included.begin, included.end)
		}
	}
	return nil
}
