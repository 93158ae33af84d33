package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

var errOwnSegment = fmt.Errorf("already in pg_wal, and its rest is %w", logview.ErrNotFound)

const compareBlockBytes = 256 << 10

// Options configures Restore.
type Options struct {
	logview.Source
	// SkipPartial treats a segment that is not yet complete as not found. It has no
	// effect in a recovery, which may end at any moment and must have every commit.
	SkipPartial bool
	// DataDirectory, if it holds a database, must be the one that wrote the WAL.
	DataDirectory string
	// ArchiveURL, if set, is read in place of a cluster, with the settings in ArchiveSettingsPath or the environment.
	ArchiveURL, ArchiveSettingsPath string
	// Cluster is the ID of the cluster that is read. It may be empty for an archive.
	Cluster client.ClusterID
	// LogName is the name of the log that is read, or empty for `default`.
	LogName string
	// ArchiveLogID, unless it is 0, selects the log in the archive.
	ArchiveLogID ids.LogID
	// source is nil until the WAL in the archive is chosen.
	source *archiveSource
	// StartReadAhead, if set, starts a process that calls ServeReadAhead with
	// listener and the arguments of Restore. It must not wait for that process.
	StartReadAhead func(listener *os.File) error
	// Report, which a recovery needs, takes messages for the operator.
	Report func(format string, arguments ...any)
}

// Restore writes the WAL segment or timeline history file with the given name
// to path. The unwritten rest of a timeline's last segment is zeros.
func Restore(ctx context.Context, logClient *client.Client, options Options, name, path string) error {
	if err := checkTrap(options.DataDirectory, path); err != nil {
		return err
	}
	parsed, err := walformat.ParseFileName(name)
	if err != nil {
		return err
	}
	if err := updateStandbyMarker(options.DataDirectory); err != nil {
		return err
	}
	if options.loadSource(); !parsed.IsSegment {
		newSegment, isEnding := findNewSegment(options.DataDirectory, parsed.Timeline)
		if isEnding {
			if err = checkPromotion(ctx, logClient, options, parsed.Timeline, newSegment); err == nil {
				err = checkRecoveryEnd(ctx, logClient, options, parsed.Timeline, newSegment)
			}
			for _, name := range []string{standbyMarkerName, failureRecordName, requiredEndName, recoveryEndName, keptWALCheckName} {
				_ = os.Remove(filepath.Join(options.DataDirectory, datadir.WALDirectory, name)) // No later start would use it.
			}
			if err == nil {
				_ = os.Remove(getSourcePath(options.DataDirectory)) // It applies only to a recovery.
			}
		}
		// The first timeline has no history. A server that has removed its signal file must not fail for a file that it has.
		if err != nil || parsed.Timeline <= 1 || isEnding && datadir.HasFile(filepath.Join(options.DataDirectory, datadir.WALDirectory), name) {
			return cmp.Or(err, logview.ErrNotFound)
		}
	}
	if datadir.IsStandby(options.DataDirectory) {
		return restoreForStandby(ctx, logClient, options, parsed, path)
	}
	return restoreFile(ctx, logClient, options, parsed, path)
}

func restoreFile(ctx context.Context, logClient *client.Client, options Options, parsed walformat.FileName, path string) error {
	directory := options.DataDirectory
	openArchive := sync.OnceValues(func() (*logview.View, error) { return openDatabaseArchive(ctx, logClient, &options) })
	if datadir.IsRecovering(directory) {
		if err := checkInheritedTarget(ctx, directory, openArchive); err != nil {
			return err
		}
	}
	if err := checkKeptWAL(directory, openArchive); err != nil {
		return err
	}
	if err := recordRequiredEnd(directory, openArchive); err != nil {
		return err
	}
	if err := checkStandbyBranch(directory, parsed, openArchive); err != nil {
		return err
	}
	// PostgreSQL refuses to open before its target, and reads ahead of it. So such a recovery gets whatever can be read.
	isTargeted := datadir.IsArchiveRecovery(directory) && hasRecoveryTarget(directory)
	err := fetchFile(ctx, options, parsed, path, isTargeted, openArchive)
	if !parsed.IsSegment || !datadir.IsRecovering(directory) {
		return err
	}
	if err == nil {
		err = checkOwnSegment(directory, parsed, path)
	}
	if errors.Is(err, errOwnSegment) {
		_, conflict := findTablespaceConflict(ctx, directory, parsed, filepath.Join(directory, datadir.WALDirectory, parsed.Text), openArchive)
		if errors.Is(conflict, errRecordIncomplete) {
			return err
		}
		return cmp.Or(conflict, err)
	} else if err != nil {
		return err
	}
	safeBytes, err := findTablespaceConflict(ctx, directory, parsed, path, openArchive)
	if isTargeted && (errors.Is(err, errTablespaceInUse) || errors.Is(err, errTablespaceInDrill)) {
		options.Report("The recovery fails unless its target is earlier: %v", err)
		return zeroFileFrom(path, safeBytes)
	} else if errors.Is(err, errRecordIncomplete) {
		return zeroFileFrom(path, safeBytes) // The standby asks for this segment again.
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

func fetchFile(ctx context.Context, options Options, parsed walformat.FileName, path string, isTargeted bool, openArchive func() (*logview.View, error)) error {
	name, directory := parsed.Text, options.DataDirectory
	// Read-ahead only saves time. Whatever it does not supply, for any reason,
	// is read from the log, which alone decides between the end and an error.
	if address := findReadAheadAddress(options, path); address != nil && parsed.IsSegment {
		if takeSegment(ctx, address, name, path) == nil {
			return nil
		}
		_ = startReadAhead(address, options.StartReadAhead)
	}
	a, err := openArchive()
	if err != nil {
		return err
	}
	if !parsed.IsSegment {
		return restoreHistory(ctx, a, parsed.Timeline, path)
	}
	start, err := a.LocateSegment(parsed)
	if err != nil {
		return err
	}
	if err := options.checkArchiveEnd(a, start); err != nil && !isTargeted {
		return err
	}
	var walBytes int64
	err = datadir.CreateFile(path, func(file *os.File) error {
		err := a.WriteSegment(ctx, start, options.SkipPartial && !datadir.IsRecovering(directory), file)
		walBytes, _ = file.Seek(0, io.SeekCurrent) // It cannot fail for a regular file.
		if err == nil || !isTargeted || errors.Is(err, logview.ErrNotFound) || ctx.Err() != nil {
			return err
		}
		if walBytes == 0 && start.LSN <= a.RecoveryStart && !datadir.HasFile(filepath.Join(directory, datadir.WALDirectory), name) {
			return err // No target precedes the backup's checkpoint.
		}
		// Even zeros are better than no file, after which PostgreSQL would try the abandoned WAL of the parent timeline.
		options.Report("%s ends at %s, so the recovery fails if its target is later: %v", name, start.LSN+walformat.LSN(walBytes), err)
		return file.Truncate(int64(a.SegmentBytes))
	})
	if err != nil || !datadir.IsRecovering(directory) || walBytes == int64(a.SegmentBytes) || start.Timeline != a.Last.Timeline && !isTargeted {
		return err
	}
	return preferOwnSegment(filepath.Join(directory, datadir.WALDirectory, name), path, walBytes)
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
func openDatabaseArchive(ctx context.Context, logClient *client.Client, options *Options) (a *logview.View, err error) {
	start, err := datadir.ReadRecoveryStart(options.DataDirectory)
	if err != nil {
		return nil, misconfigurationError{err}
	}
	if options.ArchiveURL == "" {
		a, err = OpenForRecovery(ctx, logview.RemoteLog{Client: logClient}, options.Source, options.DataDirectory)
	} else {
		a, err = options.openOffline(ctx, start)
	}
	if err != nil || start == nil {
		return a, err
	}
	// PostgreSQL takes another database's segment for the end of its own WAL.
	if err := a.CheckSystemID(start.SystemID); err != nil {
		return nil, misconfigurationError{err}
	}
	a.RecoveryStart = start.LSN
	return a, nil
}

func restoreHistory(ctx context.Context, a *logview.View, timeline walformat.Timeline, path string) error {
	file, err := a.GetHistoryFile(ctx, timeline)
	if err != nil {
		return err
	}
	return os.WriteFile(path, file, 0o600)
}
