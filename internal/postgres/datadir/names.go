package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Paths relative to a data directory.
const (
	WALDirectory            = "pg_wal"
	TablespaceLinkDirectory = "pg_tblspc"
	LabelPath               = "backup_label"
	ControlPath             = "global/pg_control"
)

// CreateFile leaves no file if write fails.
func CreateFile(path string, write func(*os.File) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Close()); err != nil {
		_ = os.Remove(path) // PostgreSQL ignores the file after a failure.
	}
	return err
}

// A standby has other sources of WAL than the log, so a failed read must not stop it. But PostgreSQL takes
// that failure for the end of the WAL if it is being promoted, which restore_command cannot see. Nor does it ask again
// if the promotion finds it within a restored file. So every promotion is checked at the call that only a promotion makes:
// for the parent's history file, after standby.signal is removed. See journal/postgres-restore.md.
const (
	StandbySignalName  = "standby.signal"
	RecoverySignalName = "recovery.signal"
	PromoteSignalName  = "promote"
)

// HasFile reports whether directory has an entry with that name.
func HasFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// IsStandby reports whether the server in directory is a standby that has not visibly been told to promote.
func IsStandby(directory string) bool {
	return HasFile(directory, StandbySignalName) && !HasFile(directory, PromoteSignalName)
}

// IsRecovering reports whether a server in directory would run restore_command.
func IsRecovering(directory string) bool {
	return HasFile(directory, StandbySignalName) || HasFile(directory, RecoverySignalName)
}

// IsArchiveRecovery reports whether a server in directory would open by itself at the end of the WAL.
func IsArchiveRecovery(directory string) bool {
	return HasFile(directory, RecoverySignalName) && !HasFile(directory, StandbySignalName)
}

// SyncDirectory makes the entries of path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ResolvePath returns an absolute path, without symbolic links as far as it exists.
func ResolvePath(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory, the next use of the path fails.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(ResolvePath(parent), filepath.Base(path))
	}
	return path
}

// IgnoreNotExist returns nil if err reports a missing file.
func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
