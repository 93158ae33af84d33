package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	objectarchive "github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

// minWritebackBytes leaves small files to the kernel, which writes them together.
const minWritebackBytes = 1 << 20

// ErrNoArchive reports a log that has nowhere to keep backups.
var ErrNoArchive = errors.New("the log has no archive, and so no backups; run `epochlog policy set archive_url URL`")

// drillSettings keep a drill from taking the memory or the directories of a live server on its host.
var drillSettings = []string{"shared_buffers=128MB", "huge_pages=off", drillName + "=on"}

// OpenBackups returns the backups in the archive of configuration or, if logClient is nil, in options.ArchiveURL.
func OpenBackups(
	ctx context.Context, logClient *client.Client, configuration *topology.Configuration, options Options,
) (*backup.Repository, error) {
	if logClient == nil {
		snapshot, err := options.openSnapshot(ctx)
		repository := NewArchivedBackups(snapshot, options)
		repository.RecoveryWindow = backup.UnknownWindow
		return repository, err
	}
	url := configuration.Policy.Archive.URL
	if url == "" {
		return nil, ErrNoArchive
	}
	store, err := objectarchive.OpenStore(url, options.getStoreOptions())
	var snapshot *objectarchive.Snapshot
	if err == nil {
		snapshot, err = objectarchive.ReadOwnSnapshot(ctx, store, configuration)
	}
	if err != nil {
		return nil, fmt.Errorf("open the archive at %s: %w", url, err)
	}
	repository := NewArchivedBackups(snapshot, Options{Source: logview.Source{Timeout: options.Timeout}})
	repository.OpenClusterWAL = func(ctx context.Context) (*logview.View, error) {
		return logview.OpenView(ctx, logClient, options.Source)
	}
	repository.RecoveryWindow, repository.KeyID = configuration.GetRecoveryWindow(), configuration.Policy.Archive.KeyID
	return repository, nil
}

// NewArchivedBackups judges every backup by the WAL of snapshot, so that no upload in between passes for the end of a gap.
func NewArchivedBackups(snapshot *objectarchive.Snapshot, options Options) *backup.Repository {
	openGeneration := func(ctx context.Context, generation client.Offset) (*logview.View, error) {
		return options.openGeneration(ctx, snapshot, generation)
	}
	return &backup.Repository{Snapshot: snapshot, OpenGeneration: openGeneration}
}

// Fetch says how a backup is read from the archive.
type Fetch struct {
	Repository *backup.Repository
	JobCount   int
	Progress   backup.Progress
	// IsNamed is true if the operator has chosen the backup.
	IsNamed bool
}

type storedBackup struct {
	Fetch
	backup.Choice
}

// setBackup makes the recovery fetch the backup of choice, and read the WAL by which that was chosen.
func (o *RecoveryOptions) setBackup(fetch Fetch, choice backup.Choice) {
	if o.stored = (&storedBackup{fetch, choice}); o.ArchiveURL != "" {
		o.source = o.newSource(fetch.Repository.Snapshot, choice.Generation)
	}
}

// PlanRecovery returns the backup that RecoverStoredBackup would try first, and the directory of each of its tablespaces.
func PlanRecovery(ctx context.Context, candidates []*backup.Backup, options RecoveryOptions) (backup.Choice, map[string]string, error) {
	if options.ArchiveURL != "" && !options.AllowStale && !options.hasTarget() {
		return backup.Choice{}, nil, fmt.Errorf("%w: %w", ErrNotRestored, errArchiveEnd)
	}
	chosen, err := backup.Choose(ctx, candidates, options.Target)
	if err != nil {
		return backup.Choice{}, nil, fmt.Errorf("%w: %w", ErrNotRestored, err)
	}
	directories := map[string]string{}
	for oid := range chosen.Tablespaces {
		directories[oid] = filepath.Join(datadir.ResolvePath(options.DataDirectory), tablespaceDirectory, oid)
	}
	for oid, directory := range options.Tablespaces {
		if directories[oid] == "" {
			return backup.Choice{}, nil, fmt.Errorf("%w: backup %s has no tablespace with the OID %s", ErrNotRestored, chosen.ID, oid)
		}
		directories[oid] = datadir.ResolvePath(directory)
	}
	return chosen, directories, nil
}

// RecoverStoredBackup is RecoverBackup for the newest of candidates that serves the target. It goes on to the next if that is damaged.
func RecoverStoredBackup(
	ctx context.Context, logClient *client.Client, fetch Fetch, candidates []*backup.Backup, options RecoveryOptions,
) (Recovery, error) {
	if id := findResumedBackupID(options.DataDirectory); id != "" && (!fetch.IsNamed || candidates[0].ID == id) {
		// The directory has the backup's files, its source and its target, whatever has become of the backups since.
		options.stored = &storedBackup{fetch, backup.Choice{Backup: &backup.Backup{Descriptor: backup.Descriptor{ID: id}}}}
		recovery, err := RecoverBackup(ctx, logClient, options)
		recovery.Backup = id
		return recovery, err
	}
	for planned := options; ; {
		chosen, _, err := PlanRecovery(ctx, candidates, planned)
		if err != nil {
			return Recovery{}, err
		}
		planned.Target = chosen.Target // Another backup must end at the same point.
		options.setBackup(fetch, chosen)
		recovery, err := RecoverBackup(ctx, logClient, options)
		if recovery.Backup = chosen.ID; !backup.IsDamage(err) {
			return recovery, err
		}
		options.Report("WARNING: backup %s is damaged: %v", chosen.ID, err)
		chosen.SetDamaged(err)
	}
}

// RunDrill recovers b as far as its WAL goes, in a new directory under parent, and removes that.
func RunDrill(
	ctx context.Context, logClient *client.Client, fetch Fetch, b *backup.Backup, parent string, options RecoveryOptions,
) (_ Recovery, err error) {
	removeAbandonedDrills(parent)
	var space unix.Statfs_t
	if err := unix.Statfs(parent, &space); err != nil {
		return Recovery{}, &os.PathError{Op: "statfs", Path: parent, Err: err}
	}
	// A live database may share that file system.
	if freeBytes := int64(space.Bavail) * space.Bsize; freeBytes < 2*b.ByteCount {
		return Recovery{}, fmt.Errorf("%s has %s free, and the drill needs twice the backup's %s; pass another --directory",
			parent, units.FormatBytes(freeBytes), units.FormatBytes(b.ByteCount))
	}
	lock, err := createDrillDirectory(parent)
	if err != nil {
		return Recovery{}, err
	}
	options.DataDirectory = getDrillDirectory(lock)
	defer func() { err = errors.Join(err, removeDrillDirectory(lock)) }()
	if !b.Reach.IsLogEnd {
		options.Target = backup.Target{LSN: b.EndLSN, Timeline: b.Timeline}
	}
	options.setBackup(fetch, backup.Choice{Backup: b, Target: options.Target, Generation: b.Reach.Generation})
	options.isDrill, options.Settings = true, slices.Concat(drillSettings, options.Settings)
	recovery, err := RecoverBackup(ctx, logClient, options)
	recovery.Backup, recovery.Directory = b.ID, ""
	return recovery, err
}

// extractStoredBackup is extractBackup for a backup in the archive.
func (e extractor) extractStoredBackup(ctx context.Context, stored *storedBackup) (*basebackup.Backup, error) {
	var directoryMutex sync.Mutex
	createDirectory := func(name string) error {
		directoryMutex.Lock()
		defer directoryMutex.Unlock()
		if err := e.linkTablespace(name); err != nil {
			return err
		}
		return os.MkdirAll(filepath.Join(e.directory, name), 0o700)
	}
	err := stored.Repository.ReadExtents(ctx, stored.Backup, stored.JobCount, stored.Progress, func(extent backup.Extent) error {
		if slices.Contains(omittedNames, extent.Name) {
			return nil
		} else if extent.IsDirectory {
			return createDirectory(extent.Name)
		} else if err := createDirectory(filepath.Dir(extent.Name)); err != nil { // An earlier part may be later.
			return err
		}
		return writeExtent(filepath.Join(e.directory, extent.Name), extent)
	})
	if err != nil {
		return nil, err
	}
	b, err := stored.GetBaseBackup()
	if err != nil {
		return nil, err
	}
	return b, e.finishCopy(b)
}

func writeExtent(path string, extent backup.Extent) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(extent.Data, extent.Offset); err == nil && len(extent.Data) >= minWritebackBytes {
		// PostgreSQL flushes every file before its recovery, and reports any failure. This only lets the disk start now.
		_ = unix.SyncFileRange(int(file.Fd()), extent.Offset, int64(len(extent.Data)), unix.SYNC_FILE_RANGE_WRITE)
	}
	return errors.Join(err, file.Close())
}
