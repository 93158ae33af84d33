package postgres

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
)

const (
	walDirectory            = "pg_wal"
	tablespaceLinkDirectory = "pg_tblspc"
	labelPath               = "backup_label"
	controlPath             = "global/pg_control"
	// pg_control starts with the system ID, and has the latest checkpoint's LSN
	// and a copy of its record's data at these offsets.
	controlCheckpointLSNOffset, controlCheckpointOffset = 32, 40
	// checkpointTimeOffset is that of the time within a checkpoint record's data.
	checkpointTimeOffset = 64
	// minControlBytes covers the longest such copy.
	minControlBytes = controlCheckpointOffset + maxShortDataBytes
)

// ErrInvalidBackup marks a base backup that cannot be shown to be complete.
var ErrInvalidBackup = errors.New("not a complete base backup")

// backup is a base backup whose files match its manifest.
type backup struct {
	// ranges is the WAL that makes it consistent, oldest first.
	ranges  []span
	control []byte
	// isFromStandby is true if a server in recovery was copied.
	isFromStandby bool
	// includedWAL covers as much of the last range as the backup's own pg_wal holds.
	includedWAL []walDigest
}

// walDigest is the SHA-256 of the WAL from begin to end, without the padding after a segment switch.
// A standby that has not received all of that keeps a recycled file's content there.
type walDigest struct {
	begin, paddingStart, end LSN
	sum                      []byte
}

func (b *backup) getSystemID() SystemID { return SystemID(binary.NativeEndian.Uint64(b.control)) }

func (b *backup) getCheckpointLSN() LSN {
	return LSN(binary.NativeEndian.Uint64(b.control[controlCheckpointLSNOffset:]))
}

func (b *backup) getStart() Position {
	return Position{Timeline: b.ranges[0].timeline, LSN: b.ranges[0].begin}
}

func (b *backup) getEnd() Position {
	last := b.ranges[len(b.ranges)-1]
	return Position{Timeline: last.timeline, LSN: last.end}
}

// checkVerifiable refuses the backup of a standby without its WAL.
func (b *backup) checkVerifiable() error {
	if !b.isFromStandby || slices.ContainsFunc(b.includedWAL, func(included walDigest) bool { return included.end == b.getEnd().LSN }) {
		return nil
	}
	return fmt.Errorf("%w that can be checked: it is of a standby and lacks its WAL, which alone shows whom that standby followed; "+
		"take it with --wal-method=stream, or from the primary", ErrInvalidBackup)
}

// verifyBackup reads every file of the plain or tar backup in directory. It does
// what pg_verifybackup does, which reads tar only from PostgreSQL 18 on.
func verifyBackup(ctx context.Context, directory string) (*backup, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, err
	}
	return readBackup(ctx, directory, func(file backupFile, verify func(backupFile) error) error { return verify(file) })
}

// readBackup is verifyBackup with a visit of each file, which must pass it to verify.
func readBackup(ctx context.Context, directory string, visit func(file backupFile, verify func(backupFile) error) error) (*backup, error) {
	verified, err := verifyFiles(ctx, directory, visit)
	if _, isOfOutput := errors.AsType[outputError](err); err != nil && ctx.Err() == nil && !isOfOutput {
		err = fmt.Errorf("%s is %w: %w", directory, ErrInvalidBackup, err)
	}
	return verified, err
}

func verifyFiles(ctx context.Context, directory string, visit func(backupFile, func(backupFile) error) error) (*backup, error) {
	listed, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	v := verifier{remaining: listed.files, lastRange: listed.ranges[len(listed.ranges)-1]}
	// Preparing a recovery changes these, and pg_basebackup itself may.
	for _, name := range []string{autoConfigurationName, recoverySignalName, standbySignalName} {
		delete(v.remaining, name)
	}
	err = walkBackup(directory, func(file backupFile) error {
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
	case v.label.Len() == 0 || v.control.Len() < minControlBytes:
		return nil, fmt.Errorf("its %s has %d bytes and its %s has %d", labelPath, v.label.Len(), controlPath, v.control.Len())
	case bytes.Contains(v.label.Bytes(), []byte("\nINCREMENTAL FROM LSN: ")):
		return nil, errors.New("it is incremental; name the full backup that it depends on, or the output of pg_combinebackup")
	}
	isFromStandby := bytes.Contains(v.label.Bytes(), []byte("\nBACKUP FROM: standby\n"))
	return &backup{ranges: listed.ranges, control: v.control.Bytes(), isFromStandby: isFromStandby, includedWAL: v.includedWAL}, nil
}

// verifier compares files with a manifest, and keeps the two that describe the backup.
type verifier struct {
	remaining      map[string]manifestFile
	label, control bytes.Buffer
	lastRange      span
	includedWAL    []walDigest
}

// digestSegment ignores a file of pg_wal that holds nothing of lastRange. A manifest lists no WAL.
func (v *verifier) digestSegment(baseName string, size int64, content io.Reader) error {
	name, nameError := parseFileName(baseName)
	start := name.high<<32 + name.low*LSN(size)
	begin, end := max(start, v.lastRange.begin), min(start+LSN(size), v.lastRange.end)
	if isSegment := nameError == nil && name.isSegment; !isSegment || name.timeline != v.lastRange.timeline || begin >= end {
		return nil
	}
	segment, err := io.ReadAll(io.LimitReader(content, 1<<maxSegmentShift))
	if err != nil || int64(len(segment)) != size {
		return cmp.Or(err, fmt.Errorf("%s has %d bytes, expected %d", baseName, len(segment), size))
	}
	paddingStart := end
	if format, isValid := (database{segmentBytes: LSN(size)}).parseFormat(segment); isValid {
		paddingStart = max(begin, min(end, format.findPaddingStart(start, segment)))
	}
	sum := sha256.Sum256(segment[begin-start : paddingStart-start])
	v.includedWAL = append(v.includedWAL, walDigest{begin, paddingStart, end, sum[:]})
	return nil
}

// verifyFile ignores a file that the manifest does not list.
func (v *verifier) verifyFile(file backupFile) error {
	expected, isListed := v.remaining[file.name]
	switch {
	case file.content == nil:
		return nil
	case path.Dir(file.name) == walDirectory && !isListed:
		return v.digestSegment(path.Base(file.name), file.size, file.content)
	case !isListed:
		return nil
	case file.name == labelPath:
		file.content = io.TeeReader(file.content, &v.label)
	case file.name == controlPath:
		file.content = io.TeeReader(file.content, &v.control)
	}
	delete(v.remaining, file.name)
	return expected.verifyContent(file.content)
}
