package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	objectarchive "github.com/epochlog/epochlog/internal/storage/archive"
)

const (
	// sourceFile, in pg_wal, holds an archiveSource from the first read of a recovery to its end, also across restarts.
	sourceFile   = "epochlog_wal_source"
	sourceLayout = "version 1\nurl %q\nlog name %q\ncluster %q\nlog %d\ngeneration %d\n"
)

// archiveSource is the WAL in an archive that one recovery reads. It is chosen once, since a later choice may differ:
// pg_control advances, and the store gets start-overs and further clusters.
type archiveSource struct {
	// url and logName are those of the request.
	url, logName string
	cluster      client.ClusterID
	log          ids.LogID
	generation   client.Offset
}

func (o *Options) newSource(snapshot *objectarchive.Snapshot, generation client.Offset) *archiveSource {
	return &archiveSource{o.ArchiveURL, o.LogName, snapshot.GetCluster(), snapshot.Entry.Log, generation}
}

func getSourcePath(directory string) string {
	return filepath.Join(directory, datadir.WALDirectory, sourceFile)
}

// loadSource adopts that of the recovery in DataDirectory, unless the options ask for other WAL.
func (o *Options) loadSource() {
	if o.ArchiveURL == "" || o.source != nil {
		return
	}
	var s archiveSource
	content, _ := os.ReadFile(getSourcePath(o.DataDirectory)) // Without it, the scan fails.
	_, err := fmt.Sscanf(string(content), sourceLayout, &s.url, &s.logName, &s.cluster, &s.log, &s.generation)
	if err == nil && s.url == o.ArchiveURL && s.logName == o.LogName &&
		cmp.Or(o.Cluster, s.cluster) == s.cluster && cmp.Or(o.ArchiveLogID, s.log) == s.log {
		o.source = &s
	}
}

func (s *archiveSource) write(directory string) error {
	return datadir.CreateFile(getSourcePath(directory), func(file *os.File) error {
		_, err := fmt.Fprintf(file, sourceLayout, s.url, s.logName, s.cluster, s.log, s.generation)
		return errors.Join(err, file.Sync())
	})
}

// openOffline opens the archived WAL for a recovery that begins at start, which may be nil.
func (o *Options) openOffline(ctx context.Context, start *datadir.RecoveryStart) (*logview.View, error) {
	o.loadSource()
	snapshot, err := o.openSnapshot(ctx)
	if err != nil {
		return nil, err
	} else if o.source != nil {
		return o.openGeneration(ctx, snapshot, o.source.generation)
	}
	a, generation, err := o.chooseGeneration(ctx, snapshot, start)
	if err == nil && start != nil && start.SystemID == a.SystemID && datadir.IsRecovering(o.DataDirectory) {
		o.source = o.newSource(snapshot, generation)
		err = o.source.write(o.DataDirectory)
	}
	return a, err
}

// chooseGeneration serves a backup that has no pin. It takes the newest generation that has the checkpoint
// in its pg_control, or else the newest that reaches back to start, or else the last.
func (o *Options) chooseGeneration(
	ctx context.Context, snapshot *objectarchive.Snapshot, start *datadir.RecoveryStart,
) (chosen *logview.View, chosenGeneration client.Offset, chosenErr error) {
	generations, err := snapshot.ListGenerations(ctx)
	if err != nil {
		return nil, 0, err
	}
	isChosenSuitable := false
	for index, generation := range slices.Backward(generations) {
		a, err := o.openGeneration(ctx, snapshot, generation)
		if len(generations) == 1 || err != nil && !hasNoUsableEnd(err) {
			return a, generation, err
		}
		isSuitable := err == nil && (start == nil || start.SystemID == a.SystemID && a.First.Compare(start.Position) <= 0)
		if isSuitable {
			if isFound, err := hasCheckpoint(ctx, a, o.DataDirectory, start); isFound || err != nil {
				return a, generation, err
			}
		}
		if index == len(generations)-1 || isSuitable && !isChosenSuitable {
			chosen, chosenGeneration, chosenErr, isChosenSuitable = a, generation, err, isSuitable
		}
	}
	return chosen, chosenGeneration, chosenErr
}

// hasCheckpoint reports whether a has the checkpoint in the pg_control of directory, or start is nil.
func hasCheckpoint(ctx context.Context, a *logview.View, directory string, start *datadir.RecoveryStart) (bool, error) {
	if start == nil || start.Timeline > a.Last.Timeline {
		return start == nil, nil
	}
	control, err := os.ReadFile(filepath.Join(directory, datadir.ControlPath))
	if err != nil {
		return false, err
	}
	b, err := basebackup.NewBackup(walformat.Span{Timeline: start.Timeline, Begin: start.LSN, End: start.LSN}, control)
	if err != nil {
		return false, err
	}
	line, err := a.FindHistory(ctx, start.Timeline)
	if line != nil {
		err = basebackup.CheckBackupOrigin(ctx, a, line, b)
	}
	if errors.Is(err, walformat.ErrMismatch) || errors.Is(err, logview.ErrReleasedWAL) {
		return false, nil
	}
	return line != nil && err == nil, err
}
