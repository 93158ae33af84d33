package restore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// checkOwnSegment stops a standby that has applied other WAL than that of the segment at path, which would replace its own file
// and so the evidence. Two servers that are promoted one after the other can take the same timeline.
func checkOwnSegment(directory string, name walformat.FileName, path string) error {
	if !datadir.HasFile(directory, datadir.StandbySignalName) {
		return nil
	}
	checkpoint, err := datadir.ReadRecoveryStart(directory)
	if checkpoint == nil {
		return err
	}
	reached, err := datadir.ReadMinRecoveryPoint(directory)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	database := walformat.Database{SegmentBytes: walformat.LSN(info.Size())}
	start, appliedLSN := name.High<<32+name.Low*database.SegmentBytes, max(checkpoint.LSN, reached.LSN)
	if appliedLSN < start {
		return nil
	}
	own, err := os.ReadFile(filepath.Join(directory, datadir.WALDirectory, name.Text))
	format, isUsed := database.ParseFormat(own)
	if !isUsed || len(own) != int(info.Size()) {
		return datadir.IgnoreNotExist(err)
	}
	restored, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if lsn := findDifferentRecord(format, start, appliedLSN, own, restored); lsn != 0 {
		return misconfigurationError{fmt.Errorf("this server's WAL differs from the log's at %s, so it has written a timeline %d of its own; "+
			"rebuild it from a backup", lsn, name.Timeline)}
	}
	return nil
}

// findDifferentRecord returns the first record of own, up to lastLSN, whose header with its checksum differs in restored, or 0.
// Both are the segment at start, and either may end early.
func findDifferentRecord(format walformat.Format, start, lastLSN walformat.LSN, own, restored []byte) walformat.LSN {
	var previousLSN walformat.LSN
	for record := range format.ListRecords(start, own) {
		// The rest of a recycled page is not linked to its predecessor, and a header that crosses a page may be incomplete.
		isLinked, isWhole := record.Previous == previousLSN, record.LSN%format.PageBytes+walformat.RecordHeaderBytes <= format.PageBytes
		if previousLSN = record.LSN; record.LSN > lastLSN {
			break
		} else if !isLinked || !isWhole {
			continue
		}
		from := record.LSN - start
		if _, hasRecord := format.ParseRecord(start, restored, record.LSN); !hasRecord {
			break
		} else if !bytes.Equal(own[from:from+walformat.RecordHeaderBytes], restored[from:from+walformat.RecordHeaderBytes]) {
			return record.LSN
		}
	}
	return 0
}
