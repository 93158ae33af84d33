package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// digestBytes of WAL include the record that ends a backup, and those before it.
const digestBytes = 8 << 10

var errEndsEarlier = errors.New("its WAL ends")

// Reach says how far the WAL continues a backup.
type Reach struct {
	// FirstOffset is the first record that the backup needs.
	FirstOffset client.Offset
	// End is where the WAL ends without a gap, on the newest timeline that descends from the backup.
	End walformat.Position
	// IsLogEnd is true if End is the log's. Otherwise a gap or a start-over follows, or the log has abandoned the backup's timeline.
	IsLogEnd bool
	view     *logview.View
	history  walformat.History
	// runEnd is the last WAL before the first gap, on any timeline.
	runEnd walformat.Position
}

// findEnd returns how far the WAL has no gap for the timeline with the given history, and whether that is all of the timeline.
func (r Reach) findEnd(ctx context.Context, line walformat.History) (end walformat.LSN, isWhole bool, err error) {
	a, timeline := r.view, line.GetTimeline()
	if timeline < r.runEnd.Timeline {
		end, err = a.FindTimelineEnd(ctx, timeline)
		return end, true, err
	}
	for _, span := range line {
		if span.Timeline < r.runEnd.Timeline {
			end = span.End
		} else if span.Timeline == r.runEnd.Timeline {
			end = min(span.End, r.runEnd.LSN)
		}
	}
	return end, r.runEnd == a.Last.GetEnd() && !a.IsCutOff, nil
}

// assessor judges complete backups by the WAL. It reads little for each, and relies on the listing of the archive for the rest.
type assessor struct {
	*Repository
	// clusterView serves every backup if there is a cluster.
	clusterView *logview.View
	// stored holds the offsets that the archive or the nodes have.
	stored []ids.Range
	isOpen bool
}

// isLackOfWAL tells a property of the log from a failure to reach it.
func isLackOfWAL(err error) bool {
	causes := []error{walformat.ErrMismatch, logview.ErrReleasedWAL, logview.ErrEmptyLog, logview.ErrNoWholeSection, client.ErrReleased}
	return logview.FindGapEnd(err) != 0 || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// assess sets the state of b.
func (s *assessor) assess(ctx context.Context, b *Backup) error {
	reach, err := s.findReach(ctx, b)
	if isLackOfWAL(err) {
		b.setProblem(StateLacksWAL, "%v", err)
		b.isAheadOfArchive = !s.HasCluster && (errors.Is(err, errEndsEarlier) || errors.Is(err, logview.ErrEmptyLog))
		s.assessBeforeStartOver(ctx, b)
		return nil
	}
	b.State, b.Problem, b.Reach = StateRestorable, "", reach
	return err
}

// assessBeforeStartOver keeps a backup whose WAL only the nodes hide from passing for useless.
func (s *assessor) assessBeforeStartOver(ctx context.Context, b *Backup) {
	if !s.HasCluster || s.Snapshot.Branch.TrimOffset == 0 {
		return
	}
	// A failure to read old WAL must neither prevent a new backup nor justify a deletion.
	reach, err := s.findArchivedReach(ctx, b)
	if b.IsBeforeStartOver = !isLackOfWAL(err) && (err != nil || reach.view.IsCutOff); b.IsBeforeStartOver {
		b.setProblem(StateLacksWAL, "it precedes a start-over of the log, so only a restore with --archive and a target can use it")
	}
}

// findArchivedReach is findReach after the loss of the cluster.
func (r *Repository) findArchivedReach(ctx context.Context, b *Backup) (Reach, error) {
	archived := assessor{Repository: &Repository{Snapshot: r.Snapshot, OpenWAL: r.OpenArchivedWAL}}
	return archived.findReach(ctx, b)
}

// open lists the nodes' records first, since they release only what is archived.
func (s *assessor) open(ctx context.Context) (err error) {
	if s.HasCluster {
		if s.clusterView, err = s.OpenWAL(ctx, nil); err != nil {
			return err
		}
		first, end := ids.Point{Offset: s.clusterView.FirstOffset}, ids.Point{Offset: s.clusterView.EndOffset}
		s.stored = []ids.Range{{First: first, End: end}}
	}
	archived, err := s.Snapshot.ListCurrentRanges(ctx)
	s.stored, s.isOpen = append(archived, s.stored...), err == nil
	return err
}

// findRunEnd returns the first offset from offset on that is not stored.
func (s *assessor) findRunEnd(offset client.Offset) client.Offset {
	for {
		index := slices.IndexFunc(s.stored, func(run ids.Range) bool { return run.ContainsOffset(offset) })
		if index < 0 {
			return offset
		}
		offset = s.stored[index].End.Offset
	}
}

func (s *assessor) findReach(ctx context.Context, b *Backup) (Reach, error) {
	start, err := b.getRecoveryStart()
	if err == nil && !s.isOpen {
		err = s.open(ctx)
	}
	a := s.clusterView
	if err == nil && !s.HasCluster {
		a, err = s.OpenWAL(ctx, start)
	}
	if err != nil {
		return Reach{}, err
	}
	line, firstOffset, err := checkOwnWAL(ctx, a, b, start.SystemID)
	if err != nil {
		return Reach{}, err
	}
	runEnd := s.findRunEnd(firstOffset)
	end := walformat.Position{}
	if runEnd > firstOffset {
		if end, err = a.FindEndBefore(ctx, runEnd); err != nil {
			return Reach{}, err
		}
	}
	if end.Compare(b.GetEnd()) < 0 {
		return Reach{}, fmt.Errorf("part of its WAL from %s to %s %w", b.StartLSN, b.EndLSN, logview.ErrReleasedWAL)
	}
	reach := Reach{FirstOffset: firstOffset, End: end, IsLogEnd: end == a.Last.GetEnd() && !a.IsCutOff, view: a, runEnd: end}
	if reach.history, err = a.FindHistory(ctx, end.Timeline); err != nil || includes(reach.history, b.GetEnd()) {
		return reach, err
	}
	reach.End.Timeline, reach.IsLogEnd, reach.history = b.Timeline, false, line
	reach.End.LSN, err = a.FindTimelineEnd(ctx, b.Timeline)
	return reach, err
}

// includes reports whether the timeline with the given history passes through position.
func includes(line walformat.History, position walformat.Position) bool {
	index := line.Find(position.Timeline)
	return index >= 0 && position.LSN <= line[index].End
}

// checkOwnWAL fails unless the log has the start and the end of the WAL that was saved for b.
// It returns the history of the backup's timeline, and the first record that it needs.
func checkOwnWAL(ctx context.Context, a *logview.View, b *Backup, systemID walformat.SystemID) (walformat.History, client.Offset, error) {
	if err := a.CheckSystemID(systemID); err != nil {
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

// findLastTransactionEnd returns the time of the last commit or abort before end, or the zero value if the WAL near end has none.
func findLastTransactionEnd(ctx context.Context, a *logview.View, line walformat.History, end walformat.LSN) (time.Time, error) {
	format, err := a.ReadFormat(ctx, line, end-1)
	var last time.Time
	if err == nil {
		last, err = a.FindTimeBefore(ctx, line, end, format.FindLastTransactionEnd)
	}
	if isLackOfWAL(err) {
		return time.Time{}, nil
	}
	return last.UTC(), err
}

// Range is a period to which one timeline can be restored.
type Range struct {
	Timeline walformat.Timeline `json:"timeline"`
	// From is the earliest target time. Until is that of the last transaction, or From if that is earlier. A target time must precede it.
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
	EndLSN string    `json:"end_lsn"`
	// IsLogEnd is true if a restore without a target has every commit of the log.
	IsLogEnd bool `json:"is_log_end"`
}

// ListRanges returns one range for each end that a backup reaches, oldest first.
func ListRanges(ctx context.Context, backups []*Backup) ([]Range, error) {
	ranges, isListed := []Range{}, map[walformat.Position]bool{}
	for _, b := range backups {
		reach := b.Reach
		if b.State != StateRestorable || isListed[reach.End] {
			continue
		}
		isListed[reach.End] = true
		until, err := findLastTransactionEnd(ctx, reach.view, reach.history, reach.End.LSN)
		if err != nil {
			return nil, err
		} else if until.Before(b.FinishedAt) {
			until = b.FinishedAt
		}
		ranges = append(ranges, Range{reach.End.Timeline, b.FinishedAt, until, reach.End.LSN.String(), reach.IsLogEnd})
	}
	return ranges, nil
}
