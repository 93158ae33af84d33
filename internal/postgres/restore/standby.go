package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	// These files are in pg_wal, which no backup copies. The marker outlasts standby.signal, and so tells a promotion from the end of a recovery.
	standbyMarkerName                       = "epochlog_standby"
	requiredEndName                         = "epochlog_required_end"
	failureRecordName, failureRecordVersion = "epochlog_failed_read", 1
)

// ErrRetryLater marks a failure after which a standby continues with pg_wal and its primary.
var ErrRetryLater = errors.New("the standby continues with its other sources of WAL")

// failureRecord describes a standby's last failed read of the log. Any content that does not parse means the zero value.
type failureRecord struct {
	Version  int           `json:"version"`
	FailedAt time.Time     `json:"failed_at"`
	Duration time.Duration `json:"duration"`
}

func getFailureRecordPath(directory string) string {
	return filepath.Join(directory, datadir.WALDirectory, failureRecordName)
}

func getStandbyMarkerPath(directory string) string {
	return filepath.Join(directory, datadir.WALDirectory, standbyMarkerName)
}

// updateStandbyMarker needs no flush: a server that restarts runs restore_command again before it can be promoted.
// Its value is false if the server started with a target, whatever its files say later.
func updateStandbyMarker(directory string) error {
	switch {
	case datadir.ReadServerFile(directory, standbyMarkerName, new(bool)):
		return nil
	case datadir.HasFile(directory, datadir.StandbySignalName):
		return datadir.WriteServerFile(directory, standbyMarkerName, !hasRecoveryTarget(directory))
	default:
		return datadir.IgnoreNotExist(os.Remove(getStandbyMarkerPath(directory)))
	}
}

// recordRequiredEnd stores the log's end at the start of a recovery that is to replay all of it. `postgres restore`,
// which sets endCheckName, checks the end itself.
func recordRequiredEnd(directory string, openArchive func() (*logview.View, error)) error {
	if !datadir.IsArchiveRecovery(directory) || datadir.ReadServerFile(directory, requiredEndName, new(walformat.Position)) {
		return nil
	}
	settings, err := datadir.ReadServerConfiguration(directory)
	target := findTarget(settings)
	if timeline := settings.Find(targetTimelineName); target.Name == "" && timeline.Value != "latest" {
		target = timeline
	}
	if target.Path != "" {
		return datadir.WriteServerFile(directory, requiredEndName, walformat.Position{}) // The server keeps its target if the file loses it.
	} else if err != nil || target.Name != "" || settings.Find(endCheckName).Value != "" {
		return nil //nolint:nilerr // The settings that cannot be read may have a target.
	}
	a, err := openArchive()
	if err != nil {
		return err
	}
	return datadir.WriteServerFile(directory, requiredEndName, a.Last.GetEnd())
}

// checkRecoveryEnd undoes the end of a recovery that lacks commits, as after a restore_command that could not start.
func checkRecoveryEnd(ctx context.Context, logClient *client.Client, options Options, parent walformat.Timeline, newSegment walformat.FileName) error {
	var required walformat.Position
	if !datadir.ReadServerFile(options.DataDirectory, requiredEndName, &required) || required == (walformat.Position{}) {
		return nil
	}
	return checkBeforeOpening(options.DataDirectory, datadir.RecoverySignalName, newSegment, func() error {
		replayedLSN, pageBytes, err := readReplayEnd(options.DataDirectory, newSegment)
		replayed := walformat.Position{Timeline: parent, LSN: replayedLSN}
		if err != nil || replayed.Compare(required) >= 0 {
			return err
		}
		if parent == required.Timeline {
			a, err := openDatabaseArchive(ctx, logClient, &options)
			if err != nil {
				return err
			} else if isBehind, err := a.HasRecordBetween(ctx, replayedLSN, required, pageBytes); !isBehind {
				return err
			}
		}
		return fmt.Errorf("the recovery has ended at %s, but the log reaches %s; correct the cause in the server's log, and start the server again", replayed, required)
	})
}

// checkBeforeOpening runs check for a server that has removed its signal file, and undoes the end of its recovery if that fails.
func checkBeforeOpening(directory, signalName string, newSegment walformat.FileName, check func() error) error {
	// Without the signal file, a server that is stopped now would open as a primary at its next start.
	signalPath := filepath.Join(directory, signalName)
	err := errors.Join(os.WriteFile(signalPath, nil, 0o600), datadir.SyncDirectory(directory))
	if err == nil {
		err = check()
	}
	if err != nil {
		return errors.Join(err, os.Remove(filepath.Join(directory, datadir.WALDirectory, newSegment.Text)))
	}
	return errors.Join(os.Remove(signalPath), datadir.SyncDirectory(directory))
}

func readFailureRecord(directory string) (record failureRecord) {
	content, err := os.ReadFile(getFailureRecordPath(directory))
	if err != nil || json.Unmarshal(content, &record) != nil || record.Version != failureRecordVersion {
		return failureRecord{}
	}
	return record
}

func (r failureRecord) write(directory string) error {
	r.Version = failureRecordVersion
	content, err := json.Marshal(r)
	return errors.Join(err, os.WriteFile(getFailureRecordPath(directory), content, 0o600))
}

// restoreForStandby is restoreFile, but marks a failure of the log with ErrRetryLater.
func restoreForStandby(ctx context.Context, logClient *client.Client, options Options, name walformat.FileName, path string) error {
	directory, startedAt := options.DataDirectory, time.Now()
	record := readFailureRecord(directory)
	// The server asks for each segment of its own pg_wal too, and must not wait for every one.
	if elapsed := startedAt.Sub(record.FailedAt); elapsed >= 0 && elapsed < record.Duration && record.Duration >= options.Timeout {
		return fmt.Errorf("the log did not answer %s ago; %w", elapsed.Round(time.Millisecond), ErrRetryLater)
	}
	err := restoreFile(ctx, logClient, options, name, path)
	if _, isFatal := errors.AsType[misconfigurationError](err); err == nil || isFatal || errors.Is(err, logview.ErrNotFound) || ctx.Err() != nil || !datadir.IsStandby(directory) {
		return err
	}
	if writeErr := (failureRecord{FailedAt: time.Now(), Duration: time.Since(startedAt)}).write(directory); writeErr != nil {
		return errors.Join(err, writeErr)
	}
	return fmt.Errorf("%w; %w", err, ErrRetryLater)
}

// checkStandbyBranch withholds a segment that the log's timeline has left from a standby that is to follow that timeline.
// PostgreSQL asks for one if its request for the history file has failed, and repeats that request after ErrNotFound.
// It withholds all from a standby that has passed the branch, which would replay a later timeline's record if one starts at its own end.
func checkStandbyBranch(directory string, name walformat.FileName, openArchive func() (*logview.View, error)) error {
	if !name.IsSegment || !datadir.HasFile(directory, datadir.StandbySignalName) {
		return nil
	}
	if settings, err := datadir.ReadServerConfiguration(directory); err != nil || cmp.Or(settings.Find(targetTimelineName).Value, "latest") != "latest" {
		return nil //nolint:nilerr // The settings that cannot be read may name a timeline.
	}
	a, err := openArchive()
	if err != nil {
		return err
	}
	reached, err := datadir.ReadMinRecoveryPoint(directory)
	if index := a.History.Find(reached.Timeline); index >= 0 && reached.LSN > a.History[index].End {
		return fmt.Errorf("this server has replayed up to %s, and the log left that timeline at %s, so it needs pg_rewind; until then each segment is %w",
			reached, a.History[index].End, logview.ErrNotFound)
	} else if err != nil || name.Timeline >= a.Last.Timeline {
		return err
	}
	start, err := a.LocateSegment(name)
	if err != nil {
		return err
	}
	if index := a.History.Find(name.Timeline); index < 0 || start.LSN+a.SegmentBytes > a.History[index].End {
		return fmt.Errorf("the log continues on timeline %d, so this segment is %w", a.Last.Timeline, logview.ErrNotFound)
	}
	return nil
}

// findNewSegment returns the first segment of the timeline that a server at the end of its recovery
// is starting, which has no history file yet. It returns false for any other request of parent's history.
func findNewSegment(directory string, parent walformat.Timeline) (walformat.FileName, bool) {
	// A promotion leaves recovery.signal in place.
	if datadir.HasFile(directory, datadir.StandbySignalName) || datadir.HasFile(directory, datadir.RecoverySignalName) && !datadir.HasFile(directory, filepath.Join(datadir.WALDirectory, standbyMarkerName)) {
		return walformat.FileName{}, false
	}
	entries, _ := os.ReadDir(filepath.Join(directory, datadir.WALDirectory)) // Only a server's directory has it.
	for _, entry := range slices.Backward(entries) {
		name, err := walformat.ParseFileName(entry.Name())
		if err == nil && name.IsSegment && name.Timeline > parent && !datadir.HasFile(filepath.Join(directory, datadir.WALDirectory), walformat.FormatHistoryName(name.Timeline)) {
			return name, true
		}
	}
	return walformat.FileName{}, false
}

// checkPromotion undoes the promotion of a standby that may lack commits of the log.
func checkPromotion(ctx context.Context, logClient *client.Client, options Options, parent walformat.Timeline, newSegment walformat.FileName) error {
	directory := options.DataDirectory
	if _, err := os.Stat(getStandbyMarkerPath(directory)); err != nil {
		return datadir.IgnoreNotExist(err)
	}
	if mustReplayAll := true; datadir.ReadServerFile(directory, standbyMarkerName, &mustReplayAll) && !mustReplayAll {
		return nil
	}
	return checkBeforeOpening(directory, datadir.StandbySignalName, newSegment, func() error {
		if err := checkReplayedLog(ctx, logClient, options, parent, newSegment); err != nil {
			return fmt.Errorf("the promotion is canceled, and the server is a standby again at its next start: %w; "+
				"promote it after `epochlog postgres fence --dsn`, or to give up the commits that it lacks, without restore_command", err)
		}
		return nil
	})
}

// checkReplayedLog fails unless a server has replayed all whole records of the log.
func checkReplayedLog(ctx context.Context, logClient *client.Client, options Options, parent walformat.Timeline, newSegment walformat.FileName) error {
	replayedLSN, pageBytes, err := readReplayEnd(options.DataDirectory, newSegment)
	if err != nil {
		return err
	}
	a, err := openDatabaseArchive(ctx, logClient, &options)
	if errors.Is(err, logview.ErrEmptyLog) {
		return nil
	} else if err != nil {
		return fmt.Errorf("it may lack commits, since the log cannot be read: %w", err)
	}
	end, err := findEndOnTimeline(options.DataDirectory, walformat.Position{Timeline: parent, LSN: replayedLSN}, a.Last.Timeline)
	if err != nil {
		return err
	}
	return checkReplayed(ctx, a, end, a.Last.Timeline, pageBytes)
}

// findEndOnTimeline returns end, or if that is on a later timeline, the position at which the server's history left timeline.
func findEndOnTimeline(directory string, end walformat.Position, timeline walformat.Timeline) (walformat.Position, error) {
	if end.Timeline <= timeline {
		return end, nil
	}
	content, err := os.ReadFile(filepath.Join(directory, datadir.WALDirectory, walformat.FormatHistoryName(end.Timeline)))
	if err != nil {
		return end, err
	}
	history, err := walformat.ParseHistory(end.Timeline, content)
	if err != nil {
		return end, err
	}
	index := history.Find(timeline)
	if index < 0 {
		return end, fmt.Errorf("its timeline %d does not descend from the log's timeline %d", end.Timeline, timeline)
	}
	return walformat.Position{Timeline: timeline, LSN: min(end.LSN, history[index].End)}, nil
}

// checkReplayed fails if a server's recovery ended before timeline, or before a whole record that the archive has of it.
func checkReplayed(ctx context.Context, a *logview.View, end walformat.Position, timeline walformat.Timeline, pageBytes walformat.LSN) error {
	timelineEnd, err := a.FindTimelineEnd(ctx, timeline)
	logEnd, isBehind := walformat.Position{Timeline: timeline, LSN: timelineEnd}, end.Timeline < timeline
	if err == nil && !isBehind {
		isBehind, err = a.HasRecordBetween(ctx, end.LSN, logEnd, pageBytes)
	}
	if isBehind || err != nil {
		return errors.Join(fmt.Errorf("it has replayed up to %s, and the log ends at %s", end, logEnd), err)
	}
	return nil
}

// readReplayEnd returns the end of the records in the first segment of a new timeline, which
// PostgreSQL fills with the WAL that it has replayed, and then with zeros.
func readReplayEnd(directory string, segment walformat.FileName) (end, pageBytes walformat.LSN, err error) {
	content, err := os.ReadFile(filepath.Join(directory, datadir.WALDirectory, segment.Text))
	if err != nil {
		return 0, 0, err
	}
	format, isUsed := walformat.Database{SegmentBytes: walformat.LSN(len(content))}.ParseFormat(content)
	start := segment.High<<32 + segment.Low*format.SegmentBytes
	if !isUsed {
		return start, walformat.DefaultPageBytes, nil
	}
	first, _ := format.ParsePage(start, content)
	end = first.FirstRecordLSN
	for record := range format.ListRecords(start, content) {
		end = format.GetNextRecordLSN(record.LSN, record.Length)
	}
	// That skips the header of the next page, which the server has not replayed.
	if page := end - end%format.PageBytes; end == page+format.GetPageHeaderBytes(page) {
		end = page
	}
	return end, format.PageBytes, nil
}
