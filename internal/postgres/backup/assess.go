package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// digestBytes of WAL include the record that ends a backup, and those before it.
const digestBytes = 8 << 10

var errEndsEarlier = errors.New("its WAL ends")

// assessor judges complete backups by the WAL. It reads little for each, and relies on the listing of the archive for the rest.
type assessor struct {
	*Repository
	// generations is in ascending order, and openers has the function that opens each, once.
	generations []client.Offset
	openers     []func() (Reach, error)
}

// isLackOfWAL tells a property of the log from a failure to reach it.
func isLackOfWAL(err error) bool {
	causes := []error{walformat.ErrMismatch, logview.ErrReleasedWAL, logview.ErrEmptyLog, logview.ErrNoWholeSection, client.ErrReleased}
	return logview.FindGapEnd(err) != 0 || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func ignoreLackOfWAL(err error) error {
	if isLackOfWAL(err) {
		return nil
	}
	return err
}

func (r *Repository) newAssessor(ctx context.Context) (*assessor, error) {
	generations, err := r.Snapshot.ListGenerations(ctx)
	s := &assessor{Repository: r, generations: generations}
	listArchived := sync.OnceValues(func() (ids.RangeSet, error) {
		readable, withoutKey, err := r.Snapshot.ListCurrentRanges(ctx)
		if r.HasCluster() { // The nodes decrypt the WAL.
			return readable, err
		}
		return readable.Subtract(withoutKey), err
	})
	for index, generation := range generations {
		s.openers = append(s.openers, sync.OnceValues(func() (reach Reach, err error) {
			reach.Generation, reach.needsArchive = generation, r.HasCluster() && index < len(generations)-1
			if !r.HasCluster() || reach.needsArchive {
				reach.view, err = r.OpenGeneration(ctx, generation)
			} else if reach.view, err = r.OpenClusterWAL(ctx); err == nil { // The nodes come first, since they release only what is archived.
				reach.stored = []ids.Range{{First: ids.Point{Offset: reach.view.RetainedOffset}, End: ids.Point{Offset: reach.view.EndOffset}}}
			}
			if err != nil {
				return reach, err
			}
			archived, err := listArchived()
			reach.stored = append(reach.stored, archived...)
			return reach, err
		}))
	}
	return s, err
}

// findPinIndex returns that of the generation in which b was taken, or 0 if its pin is lost.
func (s *assessor) findPinIndex(b *Backup) int {
	index, _ := slices.BinarySearch(s.generations, b.pinOffset+1)
	return index - 1
}

// assess finds the WAL of b, which has a descriptor, and sets its state unless its objects have decided that.
// The pin names the backup's generation. A later one has its WAL too if the same server has sent that again.
func (s *assessor) assess(ctx context.Context, b *Backup) error {
	var cause error
	first := s.findPinIndex(b)
	b.reaches, b.IsBeforeStartOver = nil, false
	for _, open := range s.openers[first:] {
		reach, err := open()
		if err == nil {
			err = reach.locate(ctx, b)
		}
		switch {
		case err == nil:
			b.reaches = append(b.reaches, reach)
		case reach.needsArchive && b.hasPin && cause == nil && (!isLackOfWAL(err) || errors.Is(err, archive.ErrNoKey)):
			b.IsBeforeStartOver = true // A failure to read old WAL must neither prevent a new backup nor justify a deletion.
		case !isLackOfWAL(err) && !reach.needsArchive:
			return err
		}
		if cause == nil || !b.hasPin {
			cause = err
		}
	}
	if len(b.reaches) > 0 {
		b.generation, b.IsBeforeStartOver = b.reaches[0].Generation, b.reaches[len(b.reaches)-1].needsArchive
	}
	switch {
	case b.State != "":
		b.IsBeforeStartOver = false
	case b.partCount > 0 && b.keyID == "" && len(b.reaches) > 0 && !s.Snapshot.AdmitsPlaintext(b.reaches[0].FirstOffset):
		b.IsBeforeStartOver = false
		b.setProblem(StateDamaged, "it is not encrypted although the log had archive_key at its start, so its objects were replaced")
	case b.IsBeforeStartOver:
		b.setProblem(StateLacksWAL, "it precedes a start-over of the log, so only a restore with --archive and a target can use it")
	case len(b.reaches) > 0:
		b.State, b.Reach = StateRestorable, b.reaches[len(b.reaches)-1]
	case errors.Is(cause, archive.ErrNoKey):
		b.setProblem(StateUnreadable, "%v", cause)
	default:
		b.setProblem(StateLacksWAL, "%v", cause)
		isAhead := errors.Is(cause, errEndsEarlier) || errors.Is(cause, logview.ErrEmptyLog) || b.pinOffset >= s.Snapshot.Last.End.Offset
		b.isAheadOfArchive = !s.HasCluster() && isAhead && (first == len(s.generations)-1 || !b.hasPin)
	}
	return nil
}

// locate completes the Reach of a generation for b, or fails unless that has the backup's WAL.
func (r *Reach) locate(ctx context.Context, b *Backup) (err error) {
	a := r.view
	if r.history, r.FirstOffset, err = checkOwnWAL(ctx, a, b); err != nil {
		return err
	}
	if r.runEnd, err = r.findRunEnd(ctx, r.FirstOffset); err != nil || r.runEnd.Compare(b.GetEnd()) < 0 {
		return cmp.Or(err, fmt.Errorf("part of its WAL from %s to %s %w", b.StartLSN, b.EndLSN, logview.ErrReleasedWAL))
	}
	if r.backupEnd, r.earliest = b.EndLSN, b.FinishedAt; b.hasPin && b.pinOffset < r.Generation {
		// Until the start-over, the database may have had commits that this generation lacks.
		resentAt, err := a.ReadAppendTime(ctx, r.FirstOffset)
		if r.earliest = selectLater(r.earliest, resentAt.UTC()); err != nil {
			return err
		}
	}
	if includes(a.History, b.GetEnd()) {
		_, r.IsLogEnd, err = r.findEnd(ctx, a.History)
	}
	return err
}

// checkOwnWAL fails unless the log has the start and the end of the WAL that was saved for b.
// It returns the history of the backup's timeline, and the first record that it needs.
func checkOwnWAL(ctx context.Context, a *logview.View, b *Backup) (walformat.History, client.Offset, error) {
	if err := a.CheckSystemID(b.systemID); err != nil {
		return nil, 0, err
	} else if b.GetEnd().Compare(a.Last.GetEnd()) > 0 {
		return nil, 0, fmt.Errorf("%w: %w at %s, and the backup needs that up to %s",
			walformat.ErrMismatch, errEndsEarlier, a.Last.GetEnd(), b.GetEnd())
	}
	line, err := a.FindHistory(ctx, b.Timeline)
	if err != nil {
		return nil, 0, err
	} else if line == nil {
		return nil, 0, fmt.Errorf("%w: it has no WAL of timeline %d", walformat.ErrMismatch, b.Timeline)
	}
	// A recovery reads whole segments, and the first may begin on an ancestor.
	from := a.GetSegmentStart(b.StartLSN)
	offset, isFound, err := a.FindSection(ctx, walformat.Position{Timeline: line.FindOwner(from).Timeline, LSN: from})
	if err != nil {
		return nil, 0, err
	} else if !isFound {
		return nil, 0, fmt.Errorf("WAL at %s %w", from, logview.ErrReleasedWAL)
	}
	if err := checkOrigin(ctx, a, line, b); err != nil {
		return nil, 0, err
	}
	digest, err := digestWALEnd(ctx, a, line, &b.Descriptor)
	if err == nil && !bytes.Equal(digest, b.WALDigest) {
		err = fmt.Errorf("%w: its WAL before %s has replaced that of the backup", walformat.ErrMismatch, b.GetEnd())
	}
	return line, offset, err
}

// checkOrigin leaves a registered backup to its digest, which covers the record that names its start.
func checkOrigin(ctx context.Context, a *logview.View, line walformat.History, b *Backup) error {
	if b.IsRegistered() {
		return nil
	}
	base, err := b.GetBaseBackup()
	if err != nil {
		return err
	}
	return basebackup.CheckBackupOrigin(ctx, a, line, base)
}

func digestWALEnd(ctx context.Context, a *logview.View, line walformat.History, d *Descriptor) ([]byte, error) {
	digest := sha256.New()
	err := a.CopyWAL(ctx, line, d.EndLSN-min(digestBytes, d.EndLSN-d.StartLSN), d.EndLSN, digest)
	return digest.Sum(nil), err
}
