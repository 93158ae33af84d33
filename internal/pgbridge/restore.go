package pgbridge

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/epochlog/epochlog/client"
)

// ErrNotFound means that a file is beyond the end of the WAL. It is the only
// error of Restore that may end a recovery; any other must abort it.
var ErrNotFound = errors.New("beyond the end of the WAL in the log")

var fileNamePattern = regexp.MustCompile(`^([0-9A-F]{8})(?:\.history|([0-9A-F]{8})([0-9A-F]{8}))$`)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Source
	// SkipPartial treats a segment that is not yet complete as not found.
	SkipPartial bool
	// DataDirectory, if it holds a database, must be the one that wrote the WAL.
	DataDirectory string
}

// Restore writes the WAL segment or timeline history file with the given name
// to path. The unwritten rest of a timeline's last segment is zeros.
func Restore(ctx context.Context, logClient *client.Client, options RestoreOptions, name, path string) error {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return fmt.Errorf("%q is not the name of a WAL segment or a timeline history file", name)
	}
	parseField := func(index int) uint64 {
		value, _ := strconv.ParseUint(match[index], 16, 32) // The pattern admits only valid numbers.
		return value
	}
	a, err := openArchive(ctx, logClient, options.Source)
	if err == nil {
		err = a.checkDataDirectory(options.DataDirectory)
	}
	if err != nil {
		return err
	}
	timeline := Timeline(parseField(1))
	if match[2] == "" {
		return a.restoreHistory(timeline, path)
	}
	if parseField(3) >= uint64(1<<32/a.segmentBytes) {
		return fmt.Errorf("%q is not the name of a segment of %d bytes", name, a.segmentBytes)
	}
	start := Position{Timeline: timeline, LSN: LSN(parseField(2))<<32 + LSN(parseField(3))*a.segmentBytes}
	return a.restoreSegment(ctx, start, options.SkipPartial, path)
}

// checkDataDirectory compares system IDs, because PostgreSQL takes another
// database's segment for the end of its own WAL.
func (a *archive) checkDataDirectory(directory string) error {
	control, err := os.ReadFile(filepath.Join(directory, "global", "pg_control"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if len(control) < 8 {
		return fmt.Errorf("global/pg_control in %s has only %d bytes", directory, len(control))
	}
	return a.checkSystemID(SystemID(binary.NativeEndian.Uint64(control)))
}

func (a *archive) restoreHistory(timeline Timeline, path string) error {
	if timeline <= 1 || timeline > a.last.Timeline {
		return ErrNotFound
	}
	// PostgreSQL finds the latest timeline by asking for consecutive numbers.
	// One that the database skipped must exist too, or recovery would stay on
	// an old timeline and miss every later commit.
	file := []byte("# The database in this log did not pass through this timeline.\n")
	if index := a.history.find(timeline); index >= 0 {
		file = a.history[index].file
	}
	return os.WriteFile(path, file, 0o600)
}

func (a *archive) restoreSegment(ctx context.Context, start Position, skipPartial bool, path string) (err error) {
	index, end := a.history.find(start.Timeline), start.LSN+a.segmentBytes
	if index < 0 && start.Timeline < a.last.Timeline {
		return fmt.Errorf("%w: timeline %d is not an ancestor of the log's timeline %d", ErrMismatch, start.Timeline, a.last.Timeline)
	}
	if index < 0 || a.history[index].begin >= end {
		return ErrNotFound
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, file.Close()); err != nil {
			_ = os.Remove(path) // PostgreSQL ignores the file after a failure.
		}
	}()
	output, reached := bufio.NewWriterSize(file, 256<<10), start.LSN
	for _, part := range a.history.listSpans(index, start.LSN, end) {
		if reached, err = a.copySpan(ctx, part, output); err != nil {
			return err
		}
		// Only the end of the log, or of an abandoned branch, may cut a span short.
		if branchLSN := a.history[a.history.find(part.timeline)].end; branchLSN != openEnd && reached < min(part.end, branchLSN) {
			return fmt.Errorf("%w: WAL is missing at %s", ErrMismatch, Position{Timeline: part.timeline, LSN: reached})
		}
	}
	if reached == start.LSN || skipPartial && reached < end {
		return ErrNotFound
	}
	return errors.Join(output.Flush(), file.Truncate(int64(a.segmentBytes)))
}
