package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

const (
	// tablespaceDirectory, in a restored data directory, holds the tablespaces that are not restored elsewhere.
	tablespaceDirectory = "tablespaces"
)

var (
	// omittedNames are not copied. tablespace_map would send the recovery into the original's tablespaces.
	omittedNames = []string{basebackup.ManifestName, "tablespace_map", datadir.StandbySignalName, datadir.RecoverySignalName, datadir.PromoteSignalName, "postmaster.pid", datadir.OptionsName, datadir.ControlPath, resumeName}
	// requiredDirectories may be empty, so a manifest does not show them, and a copy through an object store drops them.
	requiredDirectories = []string{
		datadir.WALDirectory, datadir.TablespaceLinkDirectory, "pg_commit_ts", "pg_dynshmem", "pg_logical/mappings", "pg_logical/snapshots", "pg_multixact/members", "pg_multixact/offsets",
		"pg_notify", "pg_replslot", "pg_serial", "pg_snapshots", "pg_stat", "pg_stat_tmp", "pg_subtrans", "pg_twophase",
	}
	// inheritedNames are the parameters that describe an earlier recovery, or the server that was copied.
	inheritedNames = append([]string{
		"restore_command", "archive_cleanup_command", "recovery_end_command", "recovery_target_action", "recovery_target_inclusive", targetTimelineName,
		"recovery_min_apply_delay", "primary_conninfo", "primary_slot_name", "promote_trigger_file", "data_directory",
	}, targetNames...)
)

// extractor copies a backup into directories that were empty.
type extractor struct {
	directory string
	// tablespaces maps the OID of a tablespace to its directory, if that is not the default.
	tablespaces map[string]string
}

type outputFile struct{ file *os.File }

func (f outputFile) Write(data []byte) (int, error) {
	byteCount, err := f.file.Write(data)
	return byteCount, markOutputError(err)
}

func markOutputError(err error) error {
	if err == nil {
		return nil
	}
	return basebackup.OutputError{Err: err}
}

func (e extractor) listRoots() []string {
	return append(slices.Sorted(maps.Values(e.tablespaces)), e.directory)
}

// checkResumable fails unless the directories are still those of an incomplete recovery, since a failed replay clears them.
func (e extractor) checkResumable() error {
	if !datadir.IsArchiveRecovery(e.directory) || datadir.HasFile(e.directory, "postmaster.pid") {
		return fmt.Errorf("%s is not empty: its recovery was completed by other means, or its postmaster.pid shows a server", e.directory)
	}
	for oid, directory := range e.tablespaces {
		if !datadir.IsSameFile(filepath.Join(e.directory, datadir.TablespaceLinkDirectory, oid), directory) {
			return fmt.Errorf("the incomplete recovery in %s does not have the tablespace %s in %s; repeat its --tablespace flags, or delete it first", e.directory, oid, directory)
		}
	}
	return nil
}

// extractBackup verifies the backup while it copies it. PostgreSQL cannot start on the copy until it is
// complete, and then only with a restore_command.
func (e extractor) extractBackup(ctx context.Context, backupDirectory string) (*basebackup.Backup, error) {
	b, err := basebackup.ReadBackup(ctx, backupDirectory, e.copyFile)
	if err != nil {
		return nil, err
	}
	return b, e.finishCopy(b)
}

// finishCopy writes pg_control last.
func (e extractor) finishCopy(b *basebackup.Backup) (err error) {
	for oid := range e.tablespaces {
		if !datadir.HasFile(filepath.Join(e.directory, datadir.TablespaceLinkDirectory), oid) {
			return fmt.Errorf("the backup has no tablespace with the OID %s", oid)
		}
	}
	for _, name := range requiredDirectories {
		err = errors.Join(err, os.MkdirAll(filepath.Join(e.directory, name), 0o700))
	}
	err = errors.Join(err, removeInheritedSettings(e.directory),
		os.WriteFile(filepath.Join(e.directory, datadir.RecoverySignalName), nil, 0o600))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(e.directory, datadir.ControlPath), b.Control, 0o600)
}

func (e extractor) copyFile(file basebackup.BackupFile, verify func(basebackup.BackupFile) error) error {
	if slices.Contains(omittedNames, file.Name) {
		return verify(file)
	}
	path := filepath.Join(e.directory, file.Name)
	if err := e.linkTablespace(file.Name); err != nil {
		return basebackup.OutputError{Err: err}
	} else if file.Content == nil {
		return markOutputError(os.MkdirAll(path, 0o700))
	} else if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return basebackup.OutputError{Err: err}
	}
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return basebackup.OutputError{Err: err}
	}
	file.Content = io.TeeReader(file.Content, outputFile{output})
	if err = verify(file); err == nil {
		_, err = io.Copy(io.Discard, file.Content)
	}
	return errors.Join(err, markOutputError(output.Close()))
}

// linkTablespace creates the tablespace that name is in, if any, unless it exists.
func (e extractor) linkTablespace(name string) error {
	rest, isTablespace := strings.CutPrefix(name, datadir.TablespaceLinkDirectory+"/")
	oid, _, _ := strings.Cut(rest, "/")
	links := filepath.Join(e.directory, datadir.TablespaceLinkDirectory)
	if !isTablespace || datadir.HasFile(links, oid) {
		return nil
	}
	target, isMapped := e.tablespaces[oid]
	if !isMapped {
		target = filepath.Join(e.directory, tablespaceDirectory, oid)
	}
	return errors.Join(os.MkdirAll(target, 0o700), os.MkdirAll(links, 0o700), os.Symlink(target, filepath.Join(links, oid)))
}

// readDirectoryConfiguration returns the settings of a data directory, which may have no postgresql.conf.
func readDirectoryConfiguration(directory string) datadir.Configuration {
	// PostgreSQL itself reports a file that it cannot read.
	files, _ := datadir.ReadOptionalConfigurationFile(filepath.Join(directory, datadir.ConfigurationName), 0)
	automatic, _ := datadir.ReadOptionalConfigurationFile(filepath.Join(directory, datadir.AutoConfigurationName), 0)
	return slices.Concat(files, automatic)
}

// removeInheritedSettings edits the files within directory, and no other that they include.
func removeInheritedSettings(directory string) error {
	settings := readDirectoryConfiguration(directory)
	removedOffsets := make(map[string][]int64)
	for _, entry := range settings {
		if path := datadir.ResolvePath(entry.Path); slices.Contains(inheritedNames, entry.Name) && isWithin(directory, path) {
			removedOffsets[path] = append(removedOffsets[path], entry.Offset)
		}
	}
	for path, offsets := range removedOffsets {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var kept []byte
		offset := int64(0)
		for line := range strings.Lines(string(content)) {
			if !slices.Contains(offsets, offset) {
				kept = append(kept, line...)
			}
			offset += int64(len(line))
		}
		if err := os.WriteFile(path, kept, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// isWithin takes results of resolvePath. A directory is within itself.
func isWithin(directory, path string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}
