package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const timestampLayout = "2006-01-02 15:04:05.999999-07"

var majorVersionPattern = regexp.MustCompile(`^\d+`)

// ErrNotRestored marks a failure of RecoverBackup that left nothing in its directories.
var ErrNotRestored = errors.New("nothing was restored")

// RecoveryOptions configures RecoverBackup.
type RecoveryOptions struct {
	// Options selects the WAL. Its DataDirectory receives the database.
	Options
	// BackupDirectory holds the backup, unless RecoverStoredBackup has set stored.
	BackupDirectory string
	stored          *storedBackup
	// isDrill is true if the caller removes the directory, so that a failure needs no way to continue.
	isDrill bool
	// RestoreCommand is the command line of restore-wal for the same WAL, without FILE and PATH.
	RestoreCommand []string
	Target         backup.Target
	// targetSettings is the result of resolveTarget.
	targetSettings []string
	// IsStandby leaves a standby that has not started, instead of replaying the log. PrimaryConnInfo, if set, is where it streams from.
	IsStandby       bool
	PrimaryConnInfo string
	// Tablespaces maps an OID to a directory. Others are restored within DataDirectory.
	Tablespaces map[string]string
	// AllowUnverifiedBackup accepts the backup of a standby without its WAL.
	AllowUnverifiedBackup bool
	// BinaryDirectory, if set, has PostgreSQL's programs.
	BinaryDirectory string
	// Settings holds NAME=VALUE pairs for the server that recovers.
	Settings []string
}

// Recovery says where a recovery ended.
type Recovery struct {
	Directory string `json:"directory"`
	// Backup is the ID of the backup, if that came from the archive.
	Backup string `json:"backup,omitempty"`
	// IsStandby is true if nothing was replayed. Timeline and LSN are then the backup's start.
	IsStandby bool `json:"is_standby,omitempty"`
	// Timeline and LSN are the end of the WAL that was replayed. The database continues on NewTimeline.
	Timeline    walformat.Timeline `json:"timeline"`
	LSN         string             `json:"lsn"`
	NewTimeline walformat.Timeline `json:"new_timeline"`
	// LastCommitTime is that of the last transaction that was replayed, or nil if there was none.
	LastCommitTime *time.Time `json:"last_commit_time"`
	// IsLogEnd is true if the recovery had no target, and has replayed all that the log held at its start.
	IsLogEnd bool `json:"is_log_end"`
}

func (o *RecoveryOptions) hasTarget() bool {
	return !o.Target.Time.IsZero() || o.Target.Name != "" || o.Target.LSN != 0
}

// RecoverBackup copies a base backup, replays the log in the copy, and leaves it shut down and without any recovery
// setting. After a failure of the replay, a call with the same backup and target continues it. logClient is nil for an archive.
func RecoverBackup(ctx context.Context, logClient *client.Client, options RecoveryOptions) (Recovery, error) {
	options.DataDirectory = datadir.ResolvePath(options.DataDirectory)
	output := extractor{directory: options.DataDirectory, tablespaces: make(map[string]string)}
	for oid, directory := range options.Tablespaces {
		output.tablespaces[oid] = datadir.ResolvePath(directory)
	}
	description, err := options.checkRequest()
	if err != nil {
		return Recovery{}, fmt.Errorf("%w: %w", ErrNotRestored, err)
	}
	resumePath := filepath.Join(output.directory, resumeName)
	if options.loadResumeFile(description) {
		if err := output.checkResumable(); err != nil {
			return Recovery{}, fmt.Errorf("%w: %w", ErrNotRestored, err)
		}
		options.Report("Continuing the recovery in %s.", output.directory)
	} else if err := options.prepareCopy(ctx, logClient, output); err != nil {
		return Recovery{}, fmt.Errorf("%w: %w", ErrNotRestored, err)
	}
	if options.IsStandby {
		return options.prepareStandby(output)
	}
	// The file is absent during the replay, so that it proves that no other command is at work, and that the copy is durable.
	if err := datadir.IgnoreNotExist(os.Remove(resumePath)); err != nil {
		return Recovery{}, err
	}
	recovery, err := options.replayLog(ctx, logClient)
	if errors.Is(err, ErrNotRestored) || err != nil && options.isDrill {
		return Recovery{}, errors.Join(err, clearDirectories(output.listRoots()))
	} else if err != nil {
		if saveErr := syncFileSystems(output.listRoots()); saveErr != nil {
			return Recovery{}, errors.Join(err, saveErr)
		}
		return Recovery{}, errors.Join(fmt.Errorf("%w\n%s is not usable: correct the cause and repeat this command to continue, or delete that directory", err, output.directory),
			options.writeResumeFile(description))
	}
	return recovery, nil
}

// checkRequest returns the result of formatRequest.
func (o *RecoveryOptions) checkRequest() (string, error) {
	if os.Geteuid() == 0 {
		return "", errors.New("PostgreSQL does not run as root; run this command as the user that will run the database")
	}
	backupID, err := o.identifyBackup()
	if err != nil {
		return "", err
	}
	if o.ArchiveURL != "" && !o.AllowStale && !o.hasTarget() {
		return "", errArchiveEnd
	}
	for _, setting := range o.Settings {
		if name, _, hasValue := strings.Cut(setting, "="); !hasValue || slices.Contains(inheritedNames, strings.ToLower(strings.ReplaceAll(name, "-", "_"))) {
			return "", fmt.Errorf("--setting %q must have the form NAME=VALUE, and not be a parameter of the recovery itself", setting)
		}
	}
	return o.formatRequest(backupID), nil
}

func (o *RecoveryOptions) identifyBackup() (string, error) {
	if o.stored != nil {
		return o.stored.ID, nil
	}
	listed, err := basebackup.ReadManifest(o.BackupDirectory)
	if err != nil {
		return "", fmt.Errorf("%s is %w: %w", o.BackupDirectory, basebackup.ErrInvalidBackup, err)
	}
	return listed.Checksum, nil
}

func (o *RecoveryOptions) copyBackup(ctx context.Context, output extractor) (*basebackup.Backup, error) {
	if o.stored != nil {
		o.Report("Fetching backup %s to %s.", o.stored.ID, output.directory)
		return output.extractStoredBackup(ctx, o.stored)
	}
	o.Report("Copying %s to %s.", o.BackupDirectory, output.directory)
	return output.extractBackup(ctx, o.BackupDirectory)
}

// prepareCopy leaves the directories empty if it fails.
func (o *RecoveryOptions) prepareCopy(ctx context.Context, logClient *client.Client, output extractor) error {
	roots := output.listRoots()
	for index, root := range roots {
		entries, err := os.ReadDir(root)
		switch {
		case datadir.IgnoreNotExist(err) != nil:
			return err
		case datadir.HasFile(root, resumeName) && datadir.IsArchiveRecovery(root):
			return fmt.Errorf("%s holds an incomplete recovery of another backup, or to another target; delete it first", root)
		case slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != "lost+found" }):
			return fmt.Errorf("%s is not empty", root)
		case o.stored == nil && isWithin(datadir.ResolvePath(o.BackupDirectory), root):
			return fmt.Errorf("%s is within the backup", root)
		case slices.Contains(roots[:index], root):
			return fmt.Errorf("%s is named twice", root)
		}
	}
	// A wrong context, or a host without PostgreSQL, must not show only after a long copy.
	if _, err := openDatabaseArchive(ctx, logClient, &o.Options); err != nil {
		return err
	}
	if o.stored != nil && !o.IsStandby && (o.BinaryDirectory == "" || o.isDrill) {
		if _, err := findBinaryDirectory(ctx, majorVersionPattern.FindString(o.stored.ServerVersion), o.BinaryDirectory); err != nil {
			return err
		}
	}
	for _, root := range roots {
		if err := cmp.Or(os.MkdirAll(root, 0o700), os.Chmod(root, 0o700)); err != nil {
			return err
		}
	}
	// Two commands must not copy into one directory, or remove each other's files.
	if err := os.Mkdir(filepath.Join(output.directory, "global"), 0o700); err != nil {
		return err
	}
	b, err := o.copyBackup(ctx, output)
	var a *logview.View
	if err == nil && o.source != nil {
		err = o.source.write(output.directory)
	}
	if err == nil {
		a, err = openDatabaseArchive(ctx, logClient, &o.Options)
	}
	if err == nil {
		err = o.checkOrigin(ctx, a, b)
	}
	if err == nil {
		o.targetSettings, err = o.resolveTarget(ctx, a, b)
	}
	if err == nil {
		err = o.ensureKeptWAL(ctx, a)
	}
	if err != nil {
		return errors.Join(err, clearDirectories(roots))
	}
	return nil
}

// checkOrigin refuses the backup of another database, or of a copy. PostgreSQL would replay the log
// over a copy's files, if both have a checkpoint at the same position.
func (o *RecoveryOptions) checkOrigin(ctx context.Context, a *logview.View, b *basebackup.Backup) error {
	if err := b.CheckVerifiable(); err != nil && !o.AllowUnverifiedBackup {
		return fmt.Errorf("%w; if that standby has never followed a copy of the database, pass --allow-unverified-backup", err)
	} else if a.IsCutOff && !o.hasTarget() {
		return fmt.Errorf("WAL at %s: %w", a.Last.GetEnd(), errCutOff)
	} else if end := b.GetEnd(); end.Compare(a.Last.GetEnd()) > 0 {
		if o.AllowStale {
			return o.checkTarget(ctx, a, b) // The backup's own WAL may make it consistent.
		}
		return fmt.Errorf("%w: it ends at %s, and the backup at %s, so the backup is of a copy, or the receiver has not yet saved its WAL", walformat.ErrMismatch, a.Last.GetEnd(), end)
	}
	line, err := a.FindHistory(ctx, b.GetEnd().Timeline)
	if err != nil {
		return err
	} else if line == nil {
		return fmt.Errorf("%w: the backup is of a copy on timeline %d, of which the log has no WAL", walformat.ErrMismatch, b.GetEnd().Timeline)
	}
	if err := basebackup.CheckBackupOrigin(ctx, a, line, b); err != nil {
		return err
	}
	if err := checkAncestor(ctx, a, b.GetEnd(), cmp.Or(o.Target.Timeline, a.Last.Timeline)); err != nil {
		return err
	}
	return o.checkTarget(ctx, a, b)
}

// checkTarget refuses a target before the backup's checkpoint. PostgreSQL would stop at its first chance, and open with
// later rows. It refuses by itself a target between that checkpoint and the backup's end.
func (o *RecoveryOptions) checkTarget(ctx context.Context, a *logview.View, b *basebackup.Backup) error {
	start := b.Start
	if o.Target.LSN != 0 && o.Target.LSN <= start.LSN {
		return fmt.Errorf("--target-lsn %s is before the backup, which has the WAL up to %s applied; use an older backup", o.Target.LSN, start.LSN)
	} else if o.Target.Time.IsZero() || !mayFollow(start, o.Target.Time) {
		return nil
	}
	searched := *start
	if o.stored != nil { // The WAL before it may have expired, but it has a commit of its own.
		searched.Position = b.GetEnd()
	}
	committedBy, err := findLastCommitTime(ctx, a, &searched)
	if err == nil && o.Target.Time.Before(committedBy) {
		err = fmt.Errorf("--target-time %s is before the backup, which has the transactions up to %s; use an older backup",
			o.Target.Time.UTC().Format(timestampLayout), committedBy.UTC().Format(timestampLayout))
	}
	return err
}

// checkAncestor fails unless timeline descends from a backup's end. PostgreSQL would advise to remove backup_label.
func checkAncestor(ctx context.Context, a *logview.View, backupEnd walformat.Position, timeline walformat.Timeline) error {
	line, err := a.FindHistory(ctx, timeline)
	if err != nil {
		return err
	} else if line == nil {
		return fmt.Errorf("the log has no timeline %d; its latest is %d", timeline, a.Last.Timeline)
	} else if index := line.Find(backupEnd.Timeline); index < 0 || backupEnd.LSN > line[index].End {
		return fmt.Errorf("timeline %d does not descend from the backup, which ends at %s; use an older backup, or pass --target-timeline %d",
			timeline, backupEnd, backupEnd.Timeline)
	}
	return nil
}

func (o *RecoveryOptions) formatRestoreCommand() string {
	var words []string
	for _, argument := range o.RestoreCommand {
		words = append(words, strings.ReplaceAll(datadir.ShellQuote(argument), "%", "%%"))
	}
	return RestoreCommandPrefix + strings.Join(words, " ") + " %f %p"
}

// replayLog fails with ErrNotRestored if the result must not be used.
func (o *RecoveryOptions) replayLog(ctx context.Context, logClient *client.Client) (Recovery, error) {
	version, err := os.ReadFile(filepath.Join(o.DataDirectory, "PG_VERSION"))
	if err != nil {
		return Recovery{}, err
	}
	binaryDirectory, err := findBinaryDirectory(ctx, strings.TrimSpace(string(version)), o.BinaryDirectory)
	if err != nil {
		return Recovery{}, err
	}
	a, err := openDatabaseArchive(ctx, logClient, &o.Options)
	if err != nil {
		return Recovery{}, err
	}
	targets := o.targetSettings
	settings := slices.Concat(o.Settings, targets, []string{"restore_command=" + o.formatRestoreCommand()})
	server := postmaster{binaryDirectory, o.DataDirectory, settings, o.Report, a.SegmentBytes}
	o.Report("Replaying the log, which ends at %s.", a.Last.GetEnd())
	lastCommitTime, err := server.runRecovery(ctx)
	if err != nil && datadir.IsRecovering(o.DataDirectory) {
		return Recovery{}, err
	}
	// Without recovery.signal, a server could be started on the copy.
	var line walformat.History
	var end walformat.Position
	if err == nil {
		line, err = readNewestHistory(o.DataDirectory)
	}
	if err == nil { // The parent is the timeline that was followed, even if the replay ended before that began.
		end = walformat.Position{Timeline: line[len(line)-2].Timeline, LSN: line[len(line)-1].Begin}
	}
	// PostgreSQL takes any WAL that does not continue its own for the end. A later timeline is that of a failover since the start.
	if err == nil && !o.hasTarget() && end.Timeline <= a.Last.Timeline {
		if err = checkReplayed(ctx, a, end, cmp.Or(o.Target.Timeline, a.Last.Timeline), walformat.DefaultPageBytes); err != nil {
			err = fmt.Errorf("the recovery is incomplete: %w", err)
		}
	}
	if err != nil {
		return Recovery{}, fmt.Errorf("%w: %w", ErrNotRestored, err)
	}
	recovery := Recovery{Directory: o.DataDirectory, Timeline: line.FindOwner(end.LSN - 1).Timeline, LSN: end.LSN.String(), NewTimeline: line.GetTimeline(), IsLogEnd: len(targets) == 0}
	if !lastCommitTime.IsZero() {
		recovery.LastCommitTime = new(lastCommitTime.UTC())
	}
	return recovery, nil
}

// readNewestHistory reads the history file that the recovery in directory has written.
func readNewestHistory(directory string) (walformat.History, error) {
	var timeline walformat.Timeline
	entries, err := os.ReadDir(filepath.Join(directory, datadir.WALDirectory))
	for _, entry := range entries {
		if name, err := walformat.ParseFileName(entry.Name()); err == nil && !name.IsSegment {
			timeline = max(timeline, name.Timeline)
		}
	}
	content, readErr := os.ReadFile(filepath.Join(directory, datadir.WALDirectory, walformat.FormatHistoryName(timeline)))
	if err := cmp.Or(err, readErr); err != nil {
		return nil, err
	}
	line, err := walformat.ParseHistory(timeline, content)
	if err == nil && len(line) < 2 {
		err = fmt.Errorf("%s names no parent", walformat.FormatHistoryName(timeline))
	}
	return line, err
}

// clearDirectories removes what a recovery has written to directories that were empty.
func clearDirectories(directories []string) error {
	var failures []error
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		failures = append(failures, datadir.IgnoreNotExist(err), datadir.IgnoreNotExist(os.Remove(filepath.Join(directory, datadir.ControlPath))))
		for _, entry := range entries {
			if entry.Name() != "lost+found" {
				failures = append(failures, os.RemoveAll(filepath.Join(directory, entry.Name())))
			}
		}
	}
	return errors.Join(failures...)
}

func syncFileSystems(directories []string) error {
	for _, path := range directories {
		directory, err := os.Open(path)
		if err == nil {
			err = errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
