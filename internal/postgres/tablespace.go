package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// maxTablespaceRecordBytes covers the record's headers, an OID and a path of MAXPGPATH.
const maxTablespaceRecordBytes = 1100

var errTablespaceInUse = errors.New("another database has files in that directory, which the replay would overwrite; " +
	"restore on a host or in a container where it is empty, use a later backup, or empty it if that database is lost")

// findTablespaceConflict fails with errTablespaceInUse if the segment at path creates a tablespace in a directory that is
// in use, and returns the bytes before that record. PostgreSQL replays it at the original's path, whatever the backup's mapping.
func findTablespaceConflict(ctx context.Context, directory string, name fileName, path string, openArchive func() (*archive, error)) (safeBytes int64, err error) {
	wal, err := os.ReadFile(path)
	format, isValid := database{segmentBytes: LSN(len(wal))}.parseFormat(wal)
	if err != nil || !isValid {
		return 0, err
	}
	start, lastEnd := name.high<<32+name.low*format.segmentBytes, LSN(0)
	var candidates []LSN
	for record := range format.listRecords(start, wal) {
		if lastEnd = format.getNextRecordLSN(record.lsn, record.length); record.recordType == typeCreateTablespace {
			candidates = append(candidates, record.lsn)
		}
	}
	end := start + format.segmentBytes
	if lastPage, isValid := format.parsePage(end-format.pageBytes, wal[len(wal)-int(format.pageBytes):]); isValid {
		if lastEnd = max(lastEnd, lastPage.firstRecordLSN); lastEnd < end && end-lastEnd < recordHeaderBytes {
			candidates = append(candidates, lastEnd) // Its type is in the next segment.
		}
	}
	if len(candidates) > 0 && format.skipBytes(candidates[len(candidates)-1], maxTablespaceRecordBytes) > end {
		rest, err := readRecordRest(ctx, format, Position{Timeline: name.timeline, LSN: end}, openArchive)
		if err != nil {
			return 0, err
		}
		wal = append(wal, rest...)
	}
	for _, lsn := range candidates {
		record, _ := format.parseRecord(start, wal, lsn)
		if data := format.parseMainData(start, wal, record); record.recordType == typeCreateTablespace && len(data) > 4 {
			if location, _, isWhole := bytes.Cut(data[4:], []byte{0}); isWhole && isForeignTablespace(directory, string(location)) {
				return int64(lsn - start), misconfigurationError{fmt.Errorf("the WAL at %s creates a tablespace in %q, and %w", lsn, location, errTablespaceInUse)}
			}
		}
	}
	return 0, nil
}

// readRecordRest returns what the log has of the first maxTablespaceRecordBytes of a segment.
func readRecordRest(ctx context.Context, format walFormat, segment Position, openArchive func() (*archive, error)) ([]byte, error) {
	a, err := openArchive()
	if err != nil {
		return nil, err
	}
	rest, err := a.readWAL(ctx, history{{timeline: segment.Timeline, end: openEnd}}, segment.LSN, format.skipBytes(segment.LSN, maxTablespaceRecordBytes))
	if errors.Is(err, errMissingWAL) || errors.Is(err, errReleasedWAL) {
		return rest, nil // PostgreSQL cannot replay the record either.
	}
	return rest, err
}

// isForeignTablespace reports whether location holds a tablespace of the same major version that is not one of the database in directory.
func isForeignTablespace(directory, location string) bool {
	// PostgreSQL fails by itself for a directory that it cannot read.
	version, _ := os.ReadFile(filepath.Join(directory, "PG_VERSION"))
	entries, _ := os.ReadDir(location)
	links, _ := os.ReadDir(filepath.Join(directory, tablespaceLinkDirectory))
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), "PG_"+strings.TrimSpace(string(version))+"_")
	}) && !slices.ContainsFunc(links, func(link os.DirEntry) bool {
		return isSameFile(filepath.Join(directory, tablespaceLinkDirectory, link.Name()), location)
	})
}
