package restore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// proofTemporaryName has the prefix of the files that PostgreSQL removes from pg_wal at the start of a recovery.
const proofTemporaryName = "xlogtemp.epochlog"

// standbyLabelPattern matches the start LSN and timeline in the backup_label of a standby's base backup, but not in that of pg_rewind.
var standbyLabelPattern = regexp.MustCompile(`(?s)^START WAL LOCATION: (\S+) .*\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n.*\nSTART TIMELINE: (\d+)\n`)

// restoreProofSegments copies the log's segments from its last commit to the start of a standby's backup into pg_wal. Such a backup
// writes no record of its end, so without a later commit the server would have only a checkpoint for checkIdentity.
// It does nothing once the server has renamed backup_label, and fails if the backup's checkpoint is not the log's.
func restoreProofSegments(ctx context.Context, directory string, openArchive func() (*logview.View, error)) error {
	label, err := os.ReadFile(filepath.Join(directory, datadir.LabelPath))
	match := standbyLabelPattern.FindSubmatch(label)
	if match == nil {
		return datadir.IgnoreNotExist(err)
	}
	startLSN, lsnErr := pglogrepl.ParseLSN(string(match[1]))
	timeline, timelineErr := strconv.ParseUint(string(match[2]), 10, 32)
	control, controlErr := os.ReadFile(filepath.Join(directory, datadir.ControlPath))
	a, err := openArchive()
	if err = errors.Join(lsnErr, timelineErr, controlErr, err); err != nil || walformat.Timeline(timeline) > a.Last.Timeline {
		return err
	}
	line, err := a.FindHistory(ctx, walformat.Timeline(timeline))
	if line == nil {
		return err
	}
	if err := basebackup.CheckCheckpoint(ctx, a, line, &basebackup.Backup{Control: control}); err != nil {
		return err
	}
	format, err := a.ReadFormat(ctx, line, startLSN)
	if err != nil {
		return err
	}
	var recordBytes int
	for end := a.GetSegmentStart(startLSN); end > a.SegmentBytes && startLSN-end < logview.MaxCommitSearchBytes && recordBytes < logview.MaxComparedBytes; end -= a.SegmentBytes {
		segment, err := restoreProofSegment(ctx, a, line, end-a.SegmentBytes, filepath.Join(directory, datadir.WALDirectory))
		if err != nil {
			return err
		}
		segment = format.TrimPadding(end-a.SegmentBytes, segment)
		for record := range format.ListRecords(end-a.SegmentBytes, segment) {
			if record.RecordType.IsUnique() {
				return nil
			}
		}
		recordBytes += len(segment)
	}
	return nil
}

// restoreProofSegment returns the segment at start. It replaces no file in outputDirectory, since that may show a divergence.
func restoreProofSegment(ctx context.Context, a *logview.View, line walformat.History, start walformat.LSN, outputDirectory string) ([]byte, error) {
	name := a.FormatSegmentName(walformat.Position{Timeline: line.FindOwner(start + a.SegmentBytes - 1).Timeline, LSN: start})
	if datadir.HasFile(outputDirectory, name) {
		return os.ReadFile(filepath.Join(outputDirectory, name))
	}
	segment, err := a.ReadWAL(ctx, line, start, start+a.SegmentBytes)
	if err != nil {
		return nil, err
	}
	// The server's archive_command must not get a segment that the database has archived already.
	if err := os.WriteFile(filepath.Join(outputDirectory, "archive_status", name+".done"), nil, 0o600); err != nil {
		return nil, err
	}
	temporaryPath := filepath.Join(outputDirectory, proofTemporaryName)
	err = datadir.CreateFile(temporaryPath, func(file *os.File) error {
		_, err := file.Write(segment)
		return errors.Join(err, file.Sync())
	})
	if err != nil {
		return nil, err
	}
	return segment, errors.Join(os.Rename(temporaryPath, filepath.Join(outputDirectory, name)), datadir.SyncDirectory(outputDirectory))
}
