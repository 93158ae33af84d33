package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/jackc/pglogrepl"
)

// proofTemporaryName has the prefix of the files that PostgreSQL removes from pg_wal at the start of a recovery.
const proofTemporaryName = "xlogtemp.epochlog"

// standbyLabelPattern matches the start LSN and timeline in the backup_label of a standby's base backup, but not in that of pg_rewind.
var standbyLabelPattern = regexp.MustCompile(`(?s)^START WAL LOCATION: (\S+) .*\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n.*\nSTART TIMELINE: (\d+)\n`)

// restoreProofSegments copies the log's segments from its last commit to the start of a standby's backup into pg_wal. Such a backup
// writes no record of its end, so without a later commit the server would have only a checkpoint for checkIdentity.
// It does nothing once the server has renamed backup_label, and fails if the backup's checkpoint is not the log's.
func restoreProofSegments(ctx context.Context, directory string, openArchive func() (*archive, error)) error {
	label, err := os.ReadFile(filepath.Join(directory, labelPath))
	match := standbyLabelPattern.FindSubmatch(label)
	if match == nil {
		return ignoreNotExist(err)
	}
	startLSN, lsnErr := pglogrepl.ParseLSN(string(match[1]))
	timeline, timelineErr := strconv.ParseUint(string(match[2]), 10, 32)
	control, controlErr := os.ReadFile(filepath.Join(directory, controlPath))
	a, err := openArchive()
	if err = errors.Join(lsnErr, timelineErr, controlErr, err); err != nil || Timeline(timeline) > a.last.Timeline {
		return err
	}
	line, err := a.findHistory(ctx, Timeline(timeline))
	if line == nil {
		return err
	}
	if err := a.checkCheckpoint(ctx, line, &backup{control: control}); err != nil {
		return err
	}
	format, err := a.readFormat(ctx, line, startLSN)
	if err != nil {
		return err
	}
	var recordBytes int
	for end := a.getSegmentStart(startLSN); end > a.segmentBytes && startLSN-end < maxCommitSearchBytes && recordBytes < maxComparedBytes; end -= a.segmentBytes {
		segment, err := a.restoreProofSegment(ctx, line, end-a.segmentBytes, filepath.Join(directory, walDirectory))
		if err != nil {
			return err
		}
		segment = format.trimPadding(end-a.segmentBytes, segment)
		for record := range format.listRecords(end-a.segmentBytes, segment) {
			if record.recordType.isUnique() {
				return nil
			}
		}
		recordBytes += len(segment)
	}
	return nil
}

// restoreProofSegment returns the segment at start. It replaces no file in outputDirectory, since that may show a divergence.
func (a *archive) restoreProofSegment(ctx context.Context, line history, start LSN, outputDirectory string) ([]byte, error) {
	name := a.formatSegmentName(Position{Timeline: line.findOwner(start + a.segmentBytes - 1).timeline, LSN: start})
	if hasFile(outputDirectory, name) {
		return os.ReadFile(filepath.Join(outputDirectory, name))
	}
	segment, err := a.readWAL(ctx, line, start, start+a.segmentBytes)
	if err != nil {
		return nil, err
	}
	// The server's archive_command must not get a segment that the database has archived already.
	if err := os.WriteFile(filepath.Join(outputDirectory, "archive_status", name+".done"), nil, 0o600); err != nil {
		return nil, err
	}
	temporaryPath := filepath.Join(outputDirectory, proofTemporaryName)
	err = createFile(temporaryPath, func(file *os.File) error {
		_, err := file.Write(segment)
		return errors.Join(err, file.Sync())
	})
	if err != nil {
		return nil, err
	}
	return segment, errors.Join(os.Rename(temporaryPath, filepath.Join(outputDirectory, name)), syncDirectory(outputDirectory))
}
