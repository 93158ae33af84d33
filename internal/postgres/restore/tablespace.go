package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// maxTablespaceRecordBytes covers the record's headers, an OID and a path of MAXPGPATH.
const maxTablespaceRecordBytes = 1100

var (
	errTablespaceInUse = errors.New("another database has files in that directory, which the replay would overwrite; " +
		"restore on a host or in a container where it is empty, use a later backup, or empty it if that database is lost")
	errTablespaceInDrill = errors.New("a drill writes nothing outside its own directory; take a new backup")
	// errRecordIncomplete reports a record that may create a tablespace, and whose rest a standby would get unchecked with the next segment.
	errRecordIncomplete = errors.New("the log lacks the rest of the segment's last record")
)

// findTablespaceConflict fails as checkTablespaceLocation does if the segment at path creates a tablespace,
// and returns the bytes before that record. PostgreSQL replays it at the original's path, whatever the backup's mapping.
func findTablespaceConflict(ctx context.Context, directory string, name walformat.FileName, path string, openArchive func() (*logview.View, error)) (safeBytes int64, err error) {
	wal, err := os.ReadFile(path)
	format, isValid := walformat.Database{SegmentBytes: walformat.LSN(len(wal))}.ParseFormat(wal)
	if err != nil || !isValid {
		return 0, err
	}
	start, lastEnd := name.High<<32+name.Low*format.SegmentBytes, walformat.LSN(0)
	var candidates []walformat.LSN
	for record := range format.ListRecords(start, wal) {
		if lastEnd = format.GetNextRecordLSN(record.LSN, record.Length); record.RecordType == walformat.TypeCreateTablespace {
			candidates = append(candidates, record.LSN)
		}
	}
	end := start + format.SegmentBytes
	if lastPage, isValid := format.ParsePage(end-format.PageBytes, wal[len(wal)-int(format.PageBytes):]); isValid {
		if lastEnd = max(lastEnd, lastPage.FirstRecordLSN); lastEnd < end && end-lastEnd < walformat.RecordHeaderBytes {
			candidates = append(candidates, lastEnd) // Its type is in the next segment.
		}
	}
	if len(candidates) > 0 && format.SkipBytes(candidates[len(candidates)-1], maxTablespaceRecordBytes) > end {
		rest, err := readRecordRest(ctx, format, walformat.Position{Timeline: name.Timeline, LSN: end}, openArchive)
		if err != nil {
			return 0, err
		}
		wal = append(wal, rest...)
	}
	for _, lsn := range candidates {
		record, hasHeader := format.ParseRecord(start, wal, lsn)
		isCutOff := start+walformat.LSN(len(wal)) == end && (!hasHeader || format.SkipBytes(lsn, record.Length) > end)
		if isCutOff && datadir.HasFile(directory, datadir.StandbySignalName) {
			return int64(lsn - start), errRecordIncomplete
		}
		if data := format.ParseMainData(start, wal, record); record.RecordType == walformat.TypeCreateTablespace && len(data) > 4 {
			location, _, isWhole := bytes.Cut(data[4:], []byte{0})
			if cause := checkTablespaceLocation(directory, string(location)); isWhole && cause != nil {
				conflict := fmt.Errorf("the WAL at %s creates a tablespace in %q, and %w", lsn, location, cause)
				return int64(lsn - start), misconfigurationError{conflict}
			}
		}
	}
	return 0, nil
}

// readRecordRest returns what the log has of the first maxTablespaceRecordBytes of a segment.
func readRecordRest(ctx context.Context, format walformat.Format, segment walformat.Position, openArchive func() (*logview.View, error)) ([]byte, error) {
	a, err := openArchive()
	if err != nil {
		return nil, err
	}
	rest, err := a.ReadWAL(ctx, walformat.History{{Timeline: segment.Timeline, End: walformat.OpenEnd}}, segment.LSN, format.SkipBytes(segment.LSN, maxTablespaceRecordBytes))
	if errors.Is(err, logview.ErrMissingWAL) || errors.Is(err, logview.ErrReleasedWAL) {
		return rest, nil // PostgreSQL cannot replay the record either.
	}
	return rest, err
}

// checkTablespaceLocation fails if the recovery in directory must not create a tablespace in location, which is empty for one in place.
func checkTablespaceLocation(directory, location string) error {
	settings, _ := datadir.ReadServerConfiguration(directory) // The command line is read even if a file is not.
	if location != "" && settings.Find(drillName).Value != "" {
		return errTablespaceInDrill
	} else if isForeignTablespace(directory, location) {
		return errTablespaceInUse
	}
	return nil
}

// isForeignTablespace reports whether location holds a tablespace of the same major version that is not one of the database in directory.
func isForeignTablespace(directory, location string) bool {
	// PostgreSQL fails by itself for a directory that it cannot read.
	version, _ := os.ReadFile(filepath.Join(directory, "PG_VERSION"))
	entries, _ := os.ReadDir(location)
	links, _ := os.ReadDir(filepath.Join(directory, datadir.TablespaceLinkDirectory))
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), "PG_"+strings.TrimSpace(string(version))+"_")
	}) && !slices.ContainsFunc(links, func(link os.DirEntry) bool {
		return datadir.IsSameFile(filepath.Join(directory, datadir.TablespaceLinkDirectory, link.Name()), location)
	})
}
