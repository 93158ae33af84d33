package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/epochlog/epochlog/client"
)

// A standby has other sources of WAL than the log, so a failed read must not stop it. But PostgreSQL takes
// that failure for the end of the WAL if it is being promoted, which restore_command cannot see. Nor does it ask again
// if the promotion finds it within a restored file. So every promotion is checked at the call that only a promotion makes:
// for the parent's history file, after standby.signal is removed. See journal/postgres-restore.md.
const (
	standbySignalName, recoverySignalName, promoteSignalName = "standby.signal", "recovery.signal", "promote"
	// These files are in pg_wal, which no backup copies. The marker outlasts standby.signal, and so tells a promotion from the end of a recovery.
	standbyMarkerName                       = "epochlog_standby"
	requiredEndName                         = "epochlog_required_end"
	failureRecordName, failureRecordVersion = "epochlog_failed_read", 1
	// defaultPageBytes applies where no page is at hand. Only a special build of PostgreSQL has another size.
	defaultPageBytes = 8192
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
	return filepath.Join(directory, walDirectory, failureRecordName)
}

func getStandbyMarkerPath(directory string) string {
	return filepath.Join(directory, walDirectory, standbyMarkerName)
}

// updateStandbyMarker needs no flush: a server that restarts runs restore_command again before it can be promoted.
// Its value is false if the server started with a target, whatever its files say later.
func updateStandbyMarker(directory string) error {
	switch {
	case readServerFile(directory, standbyMarkerName, new(bool)):
		return nil
	case hasFile(directory, standbySignalName):
		return writeServerFile(directory, standbyMarkerName, !hasRecoveryTarget(directory))
	default:
		return ignoreNotExist(os.Remove(getStandbyMarkerPath(directory)))
	}
}

// serverFile is a file in pg_wal that applies to one start of the server.
type serverFile struct {
	Postmaster string `json:"postmaster"`
	Value      any    `json:"value"`
}

// readServerFile reports whether the file is of the running server. If so, it has set value, which is a pointer.
func readServerFile(directory, name string, value any) bool {
	content, err := os.ReadFile(filepath.Join(directory, walDirectory, name))
	file := serverFile{Value: value}
	return err == nil && json.Unmarshal(content, &file) == nil && file.Postmaster == strconv.Quote(readPostmasterIdentity(directory))
}

func writeServerFile(directory, name string, value any) error {
	content, err := json.Marshal(serverFile{strconv.Quote(readPostmasterIdentity(directory)), value}) // Its path need not be UTF-8.
	return errors.Join(err, os.WriteFile(filepath.Join(directory, walDirectory, name), content, 0o600))
}

// recordRequiredEnd stores the log's end at the start of a recovery that is to replay all of it. `postgres restore`,
// which sets endCheckName, checks the end itself.
func recordRequiredEnd(directory string, openArchive func() (*archive, error)) error {
	if !isArchiveRecovery(directory) || readServerFile(directory, requiredEndName, new(Position)) {
		return nil
	}
	settings, err := readServerConfiguration(directory)
	target := settings.findTarget()
	if timeline := settings.find(targetTimelineName); target.name == "" && timeline.value != "latest" {
		target = timeline
	}
	if target.path != "" {
		return writeServerFile(directory, requiredEndName, Position{}) // The server keeps its target if the file loses it.
	} else if err != nil || target.name != "" || settings.find(endCheckName).value != "" {
		return nil //nolint:nilerr // The settings that cannot be read may have a target.
	}
	a, err := openArchive()
	if err != nil {
		return err
	}
	return writeServerFile(directory, requiredEndName, a.last.getEnd())
}

// checkRecoveryEnd undoes the end of a recovery that lacks commits, as after a restore_command that could not start.
func checkRecoveryEnd(ctx context.Context, logClient *client.Client, options RestoreOptions, parent Timeline, newSegment fileName) error {
	var required Position
	if !readServerFile(options.DataDirectory, requiredEndName, &required) || required == (Position{}) {
		return nil
	}
	return checkBeforeOpening(options.DataDirectory, recoverySignalName, newSegment, func() error {
		replayedLSN, pageBytes, err := readReplayEnd(options.DataDirectory, newSegment)
		replayed := Position{Timeline: parent, LSN: replayedLSN}
		if err != nil || replayed.compare(required) >= 0 {
			return err
		}
		if parent == required.Timeline {
			a, err := openDatabaseArchive(ctx, logClient, &options)
			if err != nil {
				return err
			} else if isBehind, err := a.hasRecordBetween(ctx, replayedLSN, required, pageBytes); !isBehind {
				return err
			}
		}
		return fmt.Errorf("the recovery has ended at %s, but the log reaches %s; correct the cause in the server's log, and start the server again", replayed, required)
	})
}

// checkBeforeOpening runs check for a server that has removed its signal file, and undoes the end of its recovery if that fails.
func checkBeforeOpening(directory, signalName string, newSegment fileName, check func() error) error {
	// Without the signal file, a server that is stopped now would open as a primary at its next start.
	signalPath := filepath.Join(directory, signalName)
	err := errors.Join(os.WriteFile(signalPath, nil, 0o600), syncDirectory(directory))
	if err == nil {
		err = check()
	}
	if err != nil {
		return errors.Join(err, os.Remove(filepath.Join(directory, walDirectory, newSegment.text)))
	}
	return errors.Join(os.Remove(signalPath), syncDirectory(directory))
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

func hasFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// IsStandby reports whether the server in directory is a standby that has not visibly been told to promote.
func IsStandby(directory string) bool {
	return hasFile(directory, standbySignalName) && !hasFile(directory, promoteSignalName)
}

// isRecovering reports whether a server in directory would run restore_command.
func isRecovering(directory string) bool {
	return hasFile(directory, standbySignalName) || hasFile(directory, recoverySignalName)
}

// isArchiveRecovery reports whether a server in directory would open by itself at the end of the WAL.
func isArchiveRecovery(directory string) bool {
	return hasFile(directory, recoverySignalName) && !hasFile(directory, standbySignalName)
}

// restoreForStandby is restoreFile, but marks a failure of the log with ErrRetryLater.
func restoreForStandby(ctx context.Context, logClient *client.Client, options RestoreOptions, name fileName, path string) error {
	directory, startedAt := options.DataDirectory, time.Now()
	record := readFailureRecord(directory)
	// The server asks for each segment of its own pg_wal too, and must not wait for every one.
	if elapsed := startedAt.Sub(record.FailedAt); elapsed >= 0 && elapsed < record.Duration && record.Duration >= options.Timeout {
		return fmt.Errorf("the log did not answer %s ago; %w", elapsed.Round(time.Millisecond), ErrRetryLater)
	}
	err := restoreFile(ctx, logClient, options, name, path)
	if _, isFatal := errors.AsType[misconfigurationError](err); err == nil || isFatal || errors.Is(err, ErrNotFound) || ctx.Err() != nil || !IsStandby(directory) {
		return err
	}
	if writeErr := (failureRecord{FailedAt: time.Now(), Duration: time.Since(startedAt)}).write(directory); writeErr != nil {
		return errors.Join(err, writeErr)
	}
	return fmt.Errorf("%w; %w", err, ErrRetryLater)
}

// checkStandbyBranch withholds a segment that the log's timeline has left from a standby that is to follow that timeline.
// PostgreSQL asks for one if its request for the history file has failed, and repeats that request after ErrNotFound.
func checkStandbyBranch(directory string, name fileName, openArchive func() (*archive, error)) error {
	if !name.isSegment || !hasFile(directory, standbySignalName) {
		return nil
	}
	if settings, err := readServerConfiguration(directory); err != nil || cmp.Or(settings.find(targetTimelineName).value, "latest") != "latest" {
		return nil //nolint:nilerr // The settings that cannot be read may name a timeline.
	}
	a, err := openArchive()
	if err != nil || name.timeline >= a.last.Timeline {
		return err
	}
	start, err := a.locateSegment(name)
	if err != nil {
		return err
	}
	if index := a.history.find(name.timeline); index < 0 || start.LSN+a.segmentBytes > a.history[index].end {
		return fmt.Errorf("the log continues on timeline %d, so this segment is %w", a.last.Timeline, ErrNotFound)
	}
	return nil
}

// findNewSegment returns the first segment of the timeline that a server at the end of its recovery
// is starting, which has no history file yet. It returns false for any other request of parent's history.
func findNewSegment(directory string, parent Timeline) (fileName, bool) {
	// A promotion leaves recovery.signal in place.
	if hasFile(directory, standbySignalName) || hasFile(directory, recoverySignalName) && !hasFile(directory, filepath.Join(walDirectory, standbyMarkerName)) {
		return fileName{}, false
	}
	entries, _ := os.ReadDir(filepath.Join(directory, walDirectory)) // Only a server's directory has it.
	for _, entry := range slices.Backward(entries) {
		name, err := parseFileName(entry.Name())
		if err == nil && name.isSegment && name.timeline > parent && !hasFile(filepath.Join(directory, walDirectory), formatHistoryName(name.timeline)) {
			return name, true
		}
	}
	return fileName{}, false
}

func formatHistoryName(timeline Timeline) string { return fmt.Sprintf("%08X.history", timeline) }

// checkPromotion undoes the promotion of a standby that may lack commits of the log.
func checkPromotion(ctx context.Context, logClient *client.Client, options RestoreOptions, parent Timeline, newSegment fileName) error {
	directory := options.DataDirectory
	if _, err := os.Stat(getStandbyMarkerPath(directory)); err != nil {
		return ignoreNotExist(err)
	}
	if mustReplayAll := true; readServerFile(directory, standbyMarkerName, &mustReplayAll) && !mustReplayAll {
		return nil
	}
	return checkBeforeOpening(directory, standbySignalName, newSegment, func() error {
		if err := checkReplayedLog(ctx, logClient, options, parent, newSegment); err != nil {
			return fmt.Errorf("the promotion is canceled, and the server is a standby again at its next start: %w; "+
				"promote it after `epochlog postgres fence --dsn`, or to give up the commits that it lacks, without restore_command", err)
		}
		return nil
	})
}

// checkReplayedLog fails unless a server has replayed all whole records of the log.
func checkReplayedLog(ctx context.Context, logClient *client.Client, options RestoreOptions, parent Timeline, newSegment fileName) error {
	replayedLSN, pageBytes, err := readReplayEnd(options.DataDirectory, newSegment)
	if err != nil {
		return err
	}
	a, err := openDatabaseArchive(ctx, logClient, &options)
	if errors.Is(err, errEmptyLog) {
		return nil
	} else if err != nil {
		return fmt.Errorf("it may lack commits, since the log cannot be read: %w", err)
	}
	return a.checkReplayed(ctx, Position{Timeline: parent, LSN: replayedLSN}, a.last.Timeline, pageBytes)
}

// checkReplayed fails if a server's recovery ended before timeline, or before a whole record that the archive has of it.
func (a *archive) checkReplayed(ctx context.Context, end Position, timeline Timeline, pageBytes LSN) error {
	timelineEnd, err := a.findTimelineEnd(ctx, timeline)
	logEnd, isBehind := Position{Timeline: timeline, LSN: timelineEnd}, end.Timeline < timeline
	if err == nil && !isBehind {
		isBehind, err = a.hasRecordBetween(ctx, end.LSN, logEnd, pageBytes)
	}
	if isBehind || err != nil {
		return errors.Join(fmt.Errorf("it has replayed up to %s, and the log ends at %s", end, logEnd), err)
	}
	return nil
}

// readReplayEnd returns the end of the records in the first segment of a new timeline, which
// PostgreSQL fills with the WAL that it has replayed, and then with zeros.
func readReplayEnd(directory string, segment fileName) (end, pageBytes LSN, err error) {
	content, err := os.ReadFile(filepath.Join(directory, walDirectory, segment.text))
	if err != nil {
		return 0, 0, err
	}
	format, isUsed := database{segmentBytes: LSN(len(content))}.parseFormat(content)
	start := segment.high<<32 + segment.low*format.segmentBytes
	if !isUsed {
		return start, defaultPageBytes, nil
	}
	first, _ := format.parsePage(start, content)
	end = first.firstRecordLSN
	for record := range format.listRecords(start, content) {
		end = format.getNextRecordLSN(record.lsn, record.length)
	}
	// That skips the header of the next page, which the server has not replayed.
	if page := end - end%format.pageBytes; end == page+format.getPageHeaderBytes(page) {
		end = page
	}
	return end, format.pageBytes, nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
