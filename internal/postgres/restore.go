package postgres

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
)

// ErrNotFound means that a file is beyond the end of the WAL. After any error
// of Restore but this one and ErrRetryLater, the recovery must abort.
var ErrNotFound = errors.New("beyond the end of the WAL in the log")

var errOwnSegment = fmt.Errorf("already in pg_wal, and its rest is %w", ErrNotFound)

const compareBlockBytes = 256 << 10

// RestoreCommandPrefix precedes restore-wal in a restore_command. PostgreSQL takes any status up to 125 for the end of the
// WAL, and without memory or a free PID, the Go runtime or the shell exits with 2 before any code of the command has run.
const RestoreCommandPrefix = "trap 'test $? -le 1 || exit 200' EXIT; "

var fileNamePattern = regexp.MustCompile(`^([0-9A-F]{8})(?:\.history|([0-9A-F]{8})([0-9A-F]{8}))$`)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Source
	// SkipPartial treats a segment that is not yet complete as not found. It has no
	// effect in a recovery, which may end at any moment and must have every commit.
	SkipPartial bool
	// DataDirectory, if it holds a database, must be the one that wrote the WAL.
	DataDirectory string
	// ArchiveURL, if set, is read in place of a cluster, with the settings in ArchiveSettingsPath or the environment.
	ArchiveURL, ArchiveSettingsPath string
	// Cluster is the ID of the cluster that is read. It may be empty for an archive.
	Cluster client.ClusterID
	// StartReadAhead, if set, starts a process that calls ServeReadAhead with
	// listener and the arguments of Restore. It must not wait for that process.
	StartReadAhead func(listener *os.File) error
	// Report, which a recovery needs, takes messages for the operator.
	Report func(format string, arguments ...any)
}

// fileName is the parsed name of a WAL segment or a timeline history file.
type fileName struct {
	text      string
	timeline  Timeline
	isSegment bool
	// high is the upper 32 bits of a segment's LSN, and low its index below them.
	high, low LSN
}

func parseFileName(text string) (fileName, error) {
	match := fileNamePattern.FindStringSubmatch(text)
	if match == nil {
		return fileName{}, fmt.Errorf("%q is not the name of a WAL segment or a timeline history file", text)
	}
	parseField := func(index int) LSN {
		value, _ := strconv.ParseUint(match[index], 16, 32) // The pattern admits only valid numbers.
		return LSN(value)
	}
	return fileName{text: text, timeline: Timeline(parseField(1)), isSegment: match[2] != "", high: parseField(2), low: parseField(3)}, nil
}

func (d database) locateSegment(name fileName) (Position, error) {
	if name.low >= 1<<32/d.segmentBytes {
		return Position{}, fmt.Errorf("%q is not the name of a segment of %d bytes", name.text, d.segmentBytes)
	}
	return Position{Timeline: name.timeline, LSN: name.high<<32 + name.low*d.segmentBytes}, nil
}

func (d database) formatSegmentName(start Position) string {
	return fmt.Sprintf("%08X%08X%08X", start.Timeline, uint64(start.LSN>>32), uint64(start.LSN%(1<<32)/d.segmentBytes))
}

// skipSegments returns the start of the segment that is count after start.
func (d database) skipSegments(start Position, count int) Position {
	return Position{Timeline: start.Timeline, LSN: start.LSN + LSN(count)*d.segmentBytes}
}

// Restore writes the WAL segment or timeline history file with the given name
// to path. The unwritten rest of a timeline's last segment is zeros.
func Restore(ctx context.Context, logClient *client.Client, options RestoreOptions, name, path string) error {
	parsed, err := parseFileName(name)
	if err != nil {
		return err
	}
	if err := updateStandbyMarker(options.DataDirectory); err != nil {
		return err
	}
	if !parsed.isSegment {
		newSegment, isEnding := findNewSegment(options.DataDirectory, parsed.timeline)
		if isEnding {
			if err = checkPromotion(ctx, logClient, options, parsed.timeline, newSegment); err == nil {
				err = checkRecoveryEnd(ctx, logClient, options, parsed.timeline, newSegment)
			}
			for _, name := range []string{standbyMarkerName, failureRecordName, requiredEndName, recoveryEndName} {
				_ = os.Remove(filepath.Join(options.DataDirectory, walDirectory, name)) // No later start would use it.
			}
		}
		// The first timeline has no history. A server that has removed its signal file must not fail for a file that it has.
		if err != nil || parsed.timeline <= 1 || isEnding && hasFile(filepath.Join(options.DataDirectory, walDirectory), name) {
			return cmp.Or(err, ErrNotFound)
		}
	}
	if IsStandby(options.DataDirectory) {
		return restoreForStandby(ctx, logClient, options, parsed, path)
	}
	return restoreFile(ctx, logClient, options, parsed, path)
}

func restoreFile(ctx context.Context, logClient *client.Client, options RestoreOptions, parsed fileName, path string) error {
	directory := options.DataDirectory
	openArchive := sync.OnceValues(func() (*archive, error) { return openDatabaseArchive(ctx, logClient, &options) })
	if isRecovering(directory) {
		if err := checkInheritedTarget(ctx, directory, openArchive); err != nil {
			return err
		}
	}
	if err := recordRequiredEnd(directory, openArchive); err != nil {
		return err
	}
	if err := checkStandbyBranch(directory, parsed, openArchive); err != nil {
		return err
	}
	// PostgreSQL refuses to open before its target, and reads ahead of it. So such a recovery gets whatever can be read.
	isTargeted := isArchiveRecovery(directory) && hasRecoveryTarget(directory)
	err := fetchFile(ctx, options, parsed, path, isTargeted, openArchive)
	if parsed.isSegment && isRecovering(directory) && (err == nil || errors.Is(err, errOwnSegment)) {
		// The recovery needs none of that WAL, and a log that was trimmed to the backup has none.
		if err := restoreProofSegments(ctx, directory, openArchive); err != nil && !errors.Is(err, errReleasedWAL) {
			options.Report("The WAL before the backup was not restored, so without a later commit this server may be refused with `cannot prove`: %v", err)
		}
	}
	if !parsed.isSegment || !isArchiveRecovery(directory) {
		return err
	}
	if errors.Is(err, errOwnSegment) {
		_, conflict := findTablespaceConflict(ctx, directory, parsed, filepath.Join(directory, walDirectory, parsed.text), openArchive)
		return cmp.Or(conflict, err)
	} else if err != nil {
		return err
	}
	safeBytes, err := findTablespaceConflict(ctx, directory, parsed, path, openArchive)
	if isTargeted && errors.Is(err, errTablespaceInUse) {
		options.Report("The recovery fails unless its target is earlier: %v", err)
		return zeroFileFrom(path, safeBytes)
	}
	return err
}

func zeroFileFrom(path string, offset int64) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return cmp.Or(os.Truncate(path, offset), os.Truncate(path, info.Size()))
}

func fetchFile(ctx context.Context, options RestoreOptions, parsed fileName, path string, isTargeted bool, openArchive func() (*archive, error)) error {
	name, directory := parsed.text, options.DataDirectory
	// Read-ahead only saves time. Whatever it does not supply, for any reason,
	// is read from the log, which alone decides between the end and an error.
	if address := findReadAheadAddress(options, path); address != nil && parsed.isSegment {
		if takeSegment(ctx, address, name, path) == nil {
			return nil
		}
		_ = startReadAhead(address, options.StartReadAhead)
	}
	a, err := openArchive()
	if err != nil {
		return err
	}
	if !parsed.isSegment {
		return a.restoreHistory(ctx, parsed.timeline, path)
	}
	start, err := a.locateSegment(parsed)
	if err != nil {
		return err
	}
	if err := options.checkArchiveEnd(a, start); err != nil && !isTargeted {
		return err
	}
	var walBytes int64
	err = createFile(path, func(file *os.File) error {
		err := a.writeSegment(ctx, start, options.SkipPartial && !isRecovering(directory), file)
		walBytes, _ = file.Seek(0, io.SeekCurrent) // It cannot fail for a regular file.
		if err == nil || !isTargeted || errors.Is(err, ErrNotFound) || ctx.Err() != nil {
			return err
		}
		if walBytes == 0 && start.LSN <= a.recoveryStart && !hasFile(filepath.Join(directory, walDirectory), name) {
			return err // No target precedes the backup's checkpoint.
		}
		// Even zeros are better than no file, after which PostgreSQL would try the abandoned WAL of the parent timeline.
		options.Report("%s ends at %s, so the recovery fails if its target is later: %v", name, start.LSN+LSN(walBytes), err)
		return file.Truncate(int64(a.segmentBytes))
	})
	if err != nil || !isRecovering(directory) || walBytes == int64(a.segmentBytes) || start.Timeline != a.last.Timeline && !isTargeted {
		return err
	}
	return preferOwnSegment(filepath.Join(directory, walDirectory, name), path, walBytes)
}

// createFile leaves no file if write fails.
func createFile(path string, write func(*os.File) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Close()); err != nil {
		_ = os.Remove(path) // PostgreSQL ignores the file after a failure.
	}
	return err
}

// preferOwnSegment removes the partial segment at path and returns ErrNotFound if
// the server's own file already has its walBytes of WAL. PostgreSQL would replace
// that file, and a standby that streams may have replayed more of it than the log holds.
func preferOwnSegment(ownPath, path string, walBytes int64) error {
	own, err := os.Open(ownPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer own.Close()
	restored, err := os.Open(path)
	if err != nil {
		return err
	}
	defer restored.Close()
	ownInfo, ownErr := own.Stat()
	restoredInfo, err := restored.Stat()
	if err = errors.Join(ownErr, err); err != nil || os.SameFile(ownInfo, restoredInfo) || ownInfo.Size() != restoredInfo.Size() {
		return err
	}
	ownBlock, restoredBlock := make([]byte, compareBlockBytes), make([]byte, compareBlockBytes)
	for ; walBytes > 0; walBytes -= compareBlockBytes {
		count := min(walBytes, compareBlockBytes)
		_, ownErr := io.ReadFull(own, ownBlock[:count])
		_, err := io.ReadFull(restored, restoredBlock[:count])
		if err = errors.Join(ownErr, err); err != nil || !bytes.Equal(ownBlock[:count], restoredBlock[:count]) {
			return err
		}
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return errOwnSegment
}

// openDatabaseArchive opens the WAL of the database in options.DataDirectory.
func openDatabaseArchive(ctx context.Context, logClient *client.Client, options *RestoreOptions) (a *archive, err error) {
	start, err := readRecoveryStart(options.DataDirectory)
	if err != nil {
		return nil, misconfigurationError{err}
	}
	if options.ArchiveURL == "" {
		a, err = openForRecovery(ctx, remoteLog{logClient}, options.Source, options.DataDirectory)
	} else {
		a, err = options.openOffline(ctx, start)
	}
	if err != nil || start == nil {
		return a, err
	}
	// PostgreSQL takes another database's segment for the end of its own WAL.
	if err := a.checkSystemID(start.systemID); err != nil {
		return nil, misconfigurationError{err}
	}
	a.recoveryStart = start.LSN
	return a, nil
}

// recoveryStart is a database, and where its replay starts.
type recoveryStart struct {
	systemID SystemID
	Position
	// checkpointTime is when the checkpoint began, rounded down to a second.
	checkpointTime time.Time
}

// readRecoveryStart returns nil if directory holds no database.
func readRecoveryStart(directory string) (*recoveryStart, error) {
	control, err := os.ReadFile(filepath.Join(directory, controlPath))
	if err != nil {
		return nil, ignoreNotExist(err)
	} else if len(control) < minControlBytes {
		return nil, fmt.Errorf("%s in %s has only %d bytes", controlPath, directory, len(control))
	}
	return parseRecoveryStart(control), nil
}

// parseRecoveryStart takes at least minControlBytes of pg_control.
func parseRecoveryStart(control []byte) *recoveryStart {
	checkpoint := control[controlCheckpointOffset:] // It starts with its redo LSN and its timeline.
	return &recoveryStart{
		systemID:       SystemID(binary.NativeEndian.Uint64(control)),
		Position:       Position{LSN: LSN(binary.NativeEndian.Uint64(checkpoint)), Timeline: Timeline(binary.NativeEndian.Uint32(checkpoint[8:]))},
		checkpointTime: time.Unix(int64(binary.NativeEndian.Uint64(checkpoint[checkpointTimeOffset:])), 0),
	}
}

func (a *archive) restoreHistory(ctx context.Context, timeline Timeline, path string) error {
	file, err := a.getHistoryFile(ctx, timeline)
	if err != nil {
		return err
	}
	return os.WriteFile(path, file, 0o600)
}
