package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/client"
)

var backupLabelPattern = regexp.MustCompile(`(?m)^START WAL LOCATION: ([0-9A-F]+/[0-9A-F]+) \(file ([0-9A-F]{8})`)

// TrimPlan says where the WAL that a base backup needs begins.
type TrimPlan struct {
	// Offset is the first record that the backup needs.
	Offset client.Offset `json:"offset"`
	// RecordCount is the number of records before it.
	RecordCount uint64   `json:"record_count"`
	Timeline    Timeline `json:"timeline"`
	LSN         string   `json:"lsn"`
}

// PlanTrim returns the offset before which a base backup needs no record. It
// fails unless the log holds the start of the backup's WAL, since trimming for
// a backup that cannot be restored would leave none that can.
func PlanTrim(ctx context.Context, logClient *client.Client, source Source, backupDirectory string) (TrimPlan, error) {
	start, err := readBackupStart(backupDirectory)
	if err != nil {
		return TrimPlan{}, fmt.Errorf("read the base backup in %s: %w", backupDirectory, err)
	}
	a, err := openDatabaseArchive(ctx, logClient, source, backupDirectory)
	if err != nil {
		return TrimPlan{}, err
	}
	index := a.history.find(start.Timeline)
	if index < 0 || start.LSN < a.history[index].begin || start.LSN >= a.history[index].end {
		return TrimPlan{}, fmt.Errorf("%w: the backup starts at %s, which does not lead to the log's end at %s", ErrMismatch, start, a.last.getEnd())
	}
	if start.compare(a.last.getEnd()) >= 0 {
		return TrimPlan{}, fmt.Errorf("%w yet: it ends at %s, and the backup starts at %s; wait for the receiver to catch up", ErrMismatch, a.last.getEnd(), start)
	}
	// Recovery reads whole segments, and this one may begin on an ancestor.
	part := a.history.listSpans(index, a.getSegmentStart(start.LSN), start.LSN+1)[0]
	needed := Position{Timeline: part.timeline, LSN: part.begin}
	offset, isFound, err := a.findSection(ctx, needed)
	if err != nil {
		return TrimPlan{}, fmt.Errorf("the backup cannot be restored from this log: %w", err)
	}
	if !isFound {
		return TrimPlan{}, fmt.Errorf("%w: WAL is missing at %s", ErrMismatch, needed)
	}
	return TrimPlan{Offset: offset, RecordCount: uint64(offset - a.firstOffset), Timeline: needed.Timeline, LSN: needed.LSN.String()}, nil
}

// readBackupStart reads backup_label, or backup_manifest for a tar backup.
func readBackupStart(directory string) (Position, error) {
	label, err := os.ReadFile(filepath.Join(directory, "backup_label"))
	if errors.Is(err, fs.ErrNotExist) {
		return readManifestStart(directory)
	} else if err != nil {
		return Position{}, err
	}
	match := backupLabelPattern.FindSubmatch(label)
	if match == nil {
		return Position{}, errors.New("backup_label has no START WAL LOCATION")
	}
	timeline, _ := strconv.ParseUint(string(match[2]), 16, 32) // The pattern admits only valid numbers.
	lsn, err := pglogrepl.ParseLSN(string(match[1]))
	return Position{Timeline: Timeline(timeline), LSN: lsn}, err
}

func readManifestStart(directory string) (Position, error) {
	content, err := os.ReadFile(filepath.Join(directory, "backup_manifest"))
	if errors.Is(err, fs.ErrNotExist) {
		return Position{}, errors.New("the directory has neither backup_label nor backup_manifest")
	} else if err != nil {
		return Position{}, err
	}
	var manifest struct {
		Ranges []struct {
			Timeline Timeline `json:"Timeline"`
			StartLSN string   `json:"Start-LSN"`
		} `json:"WAL-Ranges"`
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return Position{}, fmt.Errorf("backup_manifest: %w", err)
	}
	if len(manifest.Ranges) == 0 {
		return Position{}, errors.New("backup_manifest has no WAL-Ranges")
	}
	oldest := manifest.Ranges[len(manifest.Ranges)-1] // PostgreSQL lists the newest timeline first.
	lsn, err := pglogrepl.ParseLSN(oldest.StartLSN)
	return Position{Timeline: oldest.Timeline, LSN: lsn}, err
}
