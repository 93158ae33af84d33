package basebackup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// ErrInvalidBackup marks a base backup that cannot be shown to be complete.
var ErrInvalidBackup = errors.New("not a complete base backup")

// Backup is a base backup whose files match its manifest.
type Backup struct {
	// ranges is the WAL that makes it consistent, oldest first.
	ranges  []walformat.Span
	Control []byte
	// Start is what Control says of the recovery.
	Start *datadir.RecoveryStart
	// isFromStandby is true if a server in recovery was copied.
	isFromStandby bool
	// includedWAL covers as much of the last range as the backup's own pg_wal holds.
	includedWAL []walDigest
}

// walDigest is the SHA-256 of the WAL from begin to end, without the padding after a segment switch.
// A standby that has not received all of that keeps a recycled file's content there.
type walDigest struct {
	begin, paddingStart, end walformat.LSN
	sum                      []byte
}

func (b *Backup) getCheckpointLSN() walformat.LSN {
	return walformat.LSN(binary.NativeEndian.Uint64(b.Control[datadir.ControlCheckpointLSNOffset:]))
}

func (b *Backup) getStart() walformat.Position {
	return walformat.Position{Timeline: b.ranges[0].Timeline, LSN: b.ranges[0].Begin}
}

// GetEnd returns the position at which the backup becomes consistent.
func (b *Backup) GetEnd() walformat.Position {
	last := b.ranges[len(b.ranges)-1]
	return walformat.Position{Timeline: last.Timeline, LSN: last.End}
}

// CheckVerifiable refuses the backup of a standby without its WAL.
func (b *Backup) CheckVerifiable() error {
	if !b.isFromStandby || slices.ContainsFunc(b.includedWAL, func(included walDigest) bool { return included.end == b.GetEnd().LSN }) {
		return nil
	}
	return fmt.Errorf("%w that can be checked: it is of a standby and lacks its WAL, which alone shows whom that standby followed; "+
		"take it with --wal-method=stream, or from the primary", ErrInvalidBackup)
}

// verifyBackup reads every file of the plain or tar backup in directory. It does
// what pg_verifybackup does, which reads tar only from PostgreSQL 18 on.
func verifyBackup(ctx context.Context, directory string) (*Backup, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, err
	}
	return ReadBackup(ctx, directory, func(file BackupFile, verify func(BackupFile) error) error { return verify(file) })
}

// ReadBackup is verifyBackup with a visit of each file, which must pass it to verify.
func ReadBackup(ctx context.Context, directory string, visit func(file BackupFile, verify func(BackupFile) error) error) (*Backup, error) {
	verified, err := verifyFiles(ctx, directory, visit)
	if _, isOfOutput := errors.AsType[OutputError](err); err != nil && ctx.Err() == nil && !isOfOutput {
		err = fmt.Errorf("%s is %w: %w", directory, ErrInvalidBackup, err)
	}
	return verified, err
}

func verifyFiles(ctx context.Context, directory string, visit func(BackupFile, func(BackupFile) error) error) (*Backup, error) {
	listed, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	v := verifier{remaining: listed.Files, lastRange: listed.ranges[len(listed.ranges)-1]}
	// Preparing a recovery changes these, and pg_basebackup itself may.
	for _, name := range []string{datadir.AutoConfigurationName, datadir.RecoverySignalName, datadir.StandbySignalName} {
		delete(v.remaining, name)
	}
	err = walkBackup(directory, func(file BackupFile) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return visit(file, v.verifyFile)
	})
	switch {
	case err != nil:
		return nil, err
	case len(v.remaining) > 0:
		return nil, fmt.Errorf("it lacks %d files of its manifest, such as %q", len(v.remaining), slices.Min(slices.Collect(maps.Keys(v.remaining))))
	case v.label.Len() == 0 || v.control.Len() < datadir.MinControlBytes:
		return nil, fmt.Errorf("its %s has %d bytes and its %s has %d", datadir.LabelPath, v.label.Len(), datadir.ControlPath, v.control.Len())
	case bytes.Contains(v.label.Bytes(), []byte("\nINCREMENTAL FROM LSN: ")):
		return nil, errors.New("it is incremental; name the full backup that it depends on, or the output of pg_combinebackup")
	}
	isFromStandby := bytes.Contains(v.label.Bytes(), []byte("\nBACKUP FROM: standby\n"))
	start, err := datadir.ParseRecoveryStart(v.control.Bytes())
	if err != nil {
		return nil, err
	}
	return &Backup{ranges: listed.ranges, Control: v.control.Bytes(), Start: start, isFromStandby: isFromStandby, includedWAL: v.includedWAL}, nil
}

// verifier compares files with a manifest, and keeps the two that describe the backup.
type verifier struct {
	remaining      map[string]manifestFile
	label, control bytes.Buffer
	lastRange      walformat.Span
	includedWAL    []walDigest
}

// digestSegment ignores a file of pg_wal that holds nothing of lastRange. A manifest lists no WAL.
func (v *verifier) digestSegment(baseName string, size int64, content io.Reader) error {
	name, nameError := walformat.ParseFileName(baseName)
	start := name.High<<32 + name.Low*walformat.LSN(size)
	begin, end := max(start, v.lastRange.Begin), min(start+walformat.LSN(size), v.lastRange.End)
	if isSegment := nameError == nil && name.IsSegment; !isSegment || name.Timeline != v.lastRange.Timeline || begin >= end {
		return nil
	}
	segment, err := io.ReadAll(io.LimitReader(content, 1<<logview.MaxSegmentShift))
	if err != nil || int64(len(segment)) != size {
		return cmp.Or(err, fmt.Errorf("%s has %d bytes, expected %d", baseName, len(segment), size))
	}
	paddingStart := end
	if format, isValid := (walformat.Database{SegmentBytes: walformat.LSN(size)}).ParseFormat(segment); isValid {
		paddingStart = max(begin, min(end, format.FindPaddingStart(start, segment)))
	}
	sum := sha256.Sum256(segment[begin-start : paddingStart-start])
	v.includedWAL = append(v.includedWAL, walDigest{begin, paddingStart, end, sum[:]})
	return nil
}

// verifyFile ignores a file that the manifest does not list.
func (v *verifier) verifyFile(file BackupFile) error {
	expected, isListed := v.remaining[file.Name]
	switch {
	case file.Content == nil:
		return nil
	case path.Dir(file.Name) == datadir.WALDirectory && !isListed:
		return v.digestSegment(path.Base(file.Name), file.size, file.Content)
	case !isListed:
		return nil
	case file.Name == datadir.LabelPath:
		file.Content = io.TeeReader(file.Content, &v.label)
	case file.Name == datadir.ControlPath:
		file.Content = io.TeeReader(file.Content, &v.control)
	}
	delete(v.remaining, file.Name)
	return expected.VerifyContent(file.Content)
}

// OutputError is a failure of the copy, which says nothing about the backup.
type OutputError struct{ Err error }

func (e OutputError) Error() string { return e.Err.Error() }
func (e OutputError) Unwrap() error { return e.Err }
