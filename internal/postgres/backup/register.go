package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const registrationPollInterval = 100 * time.Millisecond

// Registration is what a Descriptor has in place of the files that another tool keeps.
type Registration struct {
	// Name lets the operator find the backup in that tool.
	Name     string             `json:"name"`
	SystemID walformat.SystemID `json:"system_id,string"`
}

// Register records the backup with the given label, once the log has the record with which its database ended that backup.
// It waits for that up to timeout. A backup among backups that is registered already is returned as it is.
func (r *Repository) Register(ctx context.Context, backups []*Backup, label Label, timeout time.Duration) (*Backup, error) {
	for _, b := range backups {
		start := walformat.Position{Timeline: b.Timeline, LSN: b.StartLSN}
		if b.IsRegistered() && !b.IsInherited && b.isOfPresentWAL() && start == label.Start && b.systemID == label.SystemID {
			return b, nil
		}
	}
	a, endLSN, err := r.waitForBackupEnd(ctx, label, timeout)
	if err != nil {
		return nil, err
	}
	b := r.newBackup(time.Now())
	b.Registration, b.Timeline, b.StartLSN, b.EndLSN = &Registration{label.Name, a.SystemID}, label.Start.Timeline, label.Start.LSN, endLSN
	finishedAt, err := a.FindAppendTime(ctx, b.GetEnd())
	if err != nil {
		return nil, err
	}
	b.StartedAt = time.Time{} // The label has a local time, whose zone is ambiguous.
	from := a.GetSegmentStart(b.StartLSN)
	if err := a.CopyWAL(ctx, a.History, from, b.StartLSN, io.Discard); err != nil {
		return nil, err
	}
	offset, _, err := a.FindSection(ctx, walformat.Position{Timeline: a.History.FindOwner(from).Timeline, LSN: from})
	if err != nil {
		return nil, err
	}
	if err = r.writePin(ctx, b, offset); err == nil {
		err = r.finishDescriptor(ctx, a, b, finishedAt)
	}
	if err != nil {
		return nil, r.deleteFailed(ctx, b, timeout, err)
	}
	return b, nil
}

// waitForBackupEnd reads each part of the WAL once, up to the record that ends the backup.
func (r *Repository) waitForBackupEnd(ctx context.Context, label Label, timeout time.Duration) (*logview.View, walformat.LSN, error) {
	find := func(format walformat.Format, begin walformat.LSN, wal []byte) walformat.LSN {
		return format.FindBackupEnd(begin, wal, label.Start.LSN)
	}
	from := label.Start.LSN
	for deadline := time.Now().Add(timeout); ; {
		isLastAttempt := time.Now().After(deadline)
		a, err := r.OpenWAL(ctx)
		if err == nil {
			err = a.CheckSystemID(label.SystemID)
		}
		if err != nil {
			return nil, 0, err
		}
		if !includes(a.History, label.Start) || label.Start.LSN < a.History[a.History.Find(label.Start.Timeline)].Begin {
			return nil, 0, fmt.Errorf("%w: the backup starts at %s, which does not lead to the log's end at %s",
				walformat.ErrMismatch, label.Start, a.Last.GetEnd())
		}
		end := min(a.Last.GetEnd().LSN, a.History[a.History.Find(label.Start.Timeline)].End)
		if end > label.CheckpointLSN+walformat.MinPageBytes {
			if err := checkLabelCheckpoint(ctx, a, label); err != nil { // That spares a search of all later WAL.
				return nil, 0, err
			}
		}
		if end > from {
			format, err := a.ReadFormat(ctx, a.History, label.Start.LSN)
			if err != nil {
				return nil, 0, err
			}
			if found, err := searchWAL(ctx, a, format, a.History, walformat.Span{Begin: from, End: end}, end, find); err != nil || found != 0 {
				return a, found, err
			}
			from = max(from, end-format.PageBytes)
		}
		if isLastAttempt || label.Start.Timeline < a.Last.Timeline {
			return nil, 0, fmt.Errorf("%w: its WAL up to %s has no end of a backup that starts at %s; "+
				"check that the backup is of this database and has finished, and that the receiver is running",
				walformat.ErrMismatch, end, label.Start)
		}
		if err := wait.Sleep(ctx, registrationPollInterval); err != nil {
			return nil, 0, err
		}
	}
}

// checkLabelCheckpoint fails unless the log has a checkpoint where label says, whose recovery begins at the label's start.
func checkLabelCheckpoint(ctx context.Context, a *logview.View, label Label) error {
	lsn := label.CheckpointLSN
	format, err := a.ReadFormat(ctx, a.History, lsn)
	if err != nil {
		return err
	}
	wal, err := a.ReadWAL(ctx, a.History, lsn, lsn+walformat.MinPageBytes)
	if err == nil && format.ParseRedoLSN(lsn, wal) != label.Start.LSN {
		err = fmt.Errorf("%w: it lacks the backup's checkpoint at %s, so the backup is of another server", walformat.ErrMismatch, lsn)
	}
	return err
}

// PlanRegisteredTrim is basebackup.PlanTrim for a registered backup that is restorable.
func (r *Repository) PlanRegisteredTrim(ctx context.Context, b *Backup) (basebackup.TrimPlan, error) {
	if !includes(b.Reach.view.History, b.GetEnd()) {
		return basebackup.TrimPlan{}, fmt.Errorf("%w: backup %s does not lead to the log's end", walformat.ErrMismatch, b.ID)
	}
	a, err := r.OpenWAL(ctx) // The backup's view may have been extended into the archive.
	if err != nil {
		return basebackup.TrimPlan{}, err
	}
	offset, from := b.Reach.FirstOffset, a.GetSegmentStart(b.StartLSN)
	recordCount := uint64(offset - min(offset, a.RetainedOffset))
	return basebackup.TrimPlan{Offset: offset, RecordCount: recordCount, Timeline: a.History.FindOwner(from).Timeline, LSN: from.String()}, nil
}
