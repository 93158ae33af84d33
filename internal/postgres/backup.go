package postgres

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

const (
	walDirectory = "pg_wal"
	labelPath    = "backup_label"
	controlPath  = "global/pg_control"
	// pg_control starts with the system ID, and has the latest checkpoint's LSN
	// and a copy of its record's data at these offsets.
	controlCheckpointLSNOffset, controlCheckpointOffset = 32, 40
	// minControlBytes covers the longest such copy.
	minControlBytes = controlCheckpointOffset + maxShortDataBytes
)

// ErrInvalidBackup marks a base backup that cannot be shown to be complete.
var ErrInvalidBackup = errors.New("not a complete base backup")

// tarNamePattern matches the archive of the data directory, of its WAL or of a tablespace.
var tarNamePattern = regexp.MustCompile(`^(?:base|pg_wal|([0-9]+))\.tar(\.gz|\.lz4|\.zst)?$`)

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

// walDigest is the SHA-256 of the WAL from begin to end.
type walDigest struct {
	begin, end LSN
	sum        []byte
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

// verifyBackup reads every file of the plain or tar backup in directory. It does
// what pg_verifybackup does, which reads tar only from PostgreSQL 18 on.
func verifyBackup(ctx context.Context, directory string) (*backup, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	verified, err := verifyFiles(ctx, directory, entries)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%s is %w: %w", directory, ErrInvalidBackup, err)
	}
	return verified, err
}

func verifyFiles(ctx context.Context, directory string, entries []fs.DirEntry) (*backup, error) {
	content, err := os.ReadFile(filepath.Join(directory, "backup_manifest"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("it has no backup_manifest, so pg_basebackup is still running, was interrupted or had --no-manifest")
	} else if err != nil {
		return nil, err
	}
	listed, err := parseManifest(content)
	if err != nil {
		return nil, fmt.Errorf("backup_manifest: %w", err)
	}
	v := verifier{remaining: listed.files, lastRange: listed.ranges[len(listed.ranges)-1]}
	// Preparing a recovery changes these, and pg_basebackup itself may.
	for _, name := range []string{"postgresql.auto.conf", "recovery.signal", "standby.signal"} {
		delete(v.remaining, name)
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "global" }) {
		err = v.verifyPlainFiles(ctx, directory)
	} else {
		err = v.verifyTarFiles(ctx, directory, entries)
	}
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
	digest := sha256.New()
	_, err := io.CopyN(io.Discard, content, int64(begin-start))
	if err == nil {
		_, err = io.CopyN(digest, content, int64(end-begin))
	}
	v.includedWAL = append(v.includedWAL, walDigest{begin, end, digest.Sum(nil)})
	return err
}

func (v *verifier) digestPlainSegments(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			err = v.digestSegment(entry.Name(), info.Size(), file)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// verifyFile ignores a file that the manifest does not list.
func (v *verifier) verifyFile(ctx context.Context, name string, content io.Reader) error {
	expected, isListed := v.remaining[name]
	if !isListed || ctx.Err() != nil {
		return ctx.Err()
	}
	delete(v.remaining, name)
	switch name {
	case labelPath:
		content = io.TeeReader(content, &v.label)
	case controlPath:
		content = io.TeeReader(content, &v.control)
	}
	return expected.verifyContent(content)
}

func (v *verifier) verifyPlainFiles(ctx context.Context, directory string) error {
	for _, name := range slices.Sorted(maps.Keys(v.remaining)) {
		file, err := os.Open(filepath.Join(directory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(v.verifyFile(ctx, name, file), file.Close()); err != nil {
			return err
		}
	}
	return v.digestPlainSegments(filepath.Join(directory, walDirectory))
}

func (v *verifier) verifyTarFiles(ctx context.Context, directory string, entries []fs.DirEntry) error {
	for _, entry := range entries {
		match, prefix := tarNamePattern.FindStringSubmatch(entry.Name()), ""
		if match == nil {
			continue
		} else if tablespace := match[1]; tablespace != "" {
			prefix = path.Join("pg_tblspc", tablespace)
		} else if strings.HasPrefix(entry.Name(), walDirectory) {
			prefix = walDirectory
		}
		if err := v.verifyTarFile(ctx, filepath.Join(directory, entry.Name()), match[2], prefix); err != nil {
			return fmt.Errorf("%s: %w", entry.Name(), err)
		}
	}
	return nil
}

// verifyTarFile takes the directory, within the data directory, that the archive's members belong in.
func (v *verifier) verifyTarFile(ctx context.Context, tarPath, compressionSuffix, prefix string) error {
	file, err := os.Open(tarPath)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := newDecompressor(bufio.NewReader(file), compressionSuffix)
	if err != nil {
		return err
	}
	defer content.Close()
	for members := tar.NewReader(content); ; {
		header, err := members.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, content) // A compressed stream ends with its checksum.
			return err
		} else if err != nil {
			return err
		}
		if name := path.Join(prefix, header.Name); path.Dir(name) == walDirectory {
			err = v.digestSegment(path.Base(name), header.Size, members)
		} else {
			err = v.verifyFile(ctx, name, members)
		}
		if err != nil {
			return err
		}
	}
}

func newDecompressor(compressed io.Reader, suffix string) (io.ReadCloser, error) {
	switch suffix {
	case ".gz":
		return gzip.NewReader(compressed)
	case ".lz4":
		return io.NopCloser(lz4.NewReader(compressed)), nil
	case ".zst":
		decoder, err := zstd.NewReader(compressed)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	default:
		return io.NopCloser(compressed), nil
	}
}
