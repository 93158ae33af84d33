package basebackup

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// tarNamePattern matches the archive of the data directory, of its WAL or of a tablespace.
var tarNamePattern = regexp.MustCompile(`^(?:base|pg_wal|([0-9]+))\.tar(\.gz|\.lz4|\.zst)?$`)

// BackupFile is a file of a base backup, or a directory if it has no content.
type BackupFile struct {
	// Name is the path within the data directory.
	Name    string
	size    int64
	Content io.Reader
}

// walkBackup visits the files of a plain or tar backup, with those of its tablespaces and WAL.
func walkBackup(directory string, visit func(BackupFile) error) error {
	if datadir.HasFile(directory, "global") {
		return walkPlainFiles(directory, ".", visit)
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		match, prefix := tarNamePattern.FindStringSubmatch(entry.Name()), ""
		if match == nil {
			continue
		} else if tablespace := match[1]; tablespace != "" {
			prefix = path.Join(datadir.TablespaceLinkDirectory, tablespace)
		} else if strings.HasPrefix(entry.Name(), datadir.WALDirectory) {
			prefix = datadir.WALDirectory
		}
		if err := walkTarFile(filepath.Join(directory, entry.Name()), match[2], prefix, visit); err != nil {
			return fmt.Errorf("%s: %w", entry.Name(), err)
		}
	}
	return err
}

// walkPlainFiles follows symbolic links. It skips one that dangles, whose files the manifest then misses.
func walkPlainFiles(root, name string, visit func(BackupFile) error) error {
	info, err := os.Stat(filepath.Join(root, name))
	if err != nil || !info.IsDir() && !info.Mode().IsRegular() || info.Name() == "lost+found" {
		return datadir.IgnoreNotExist(err)
	}
	file, err := os.Open(filepath.Join(root, name))
	if err != nil {
		return err
	}
	defer file.Close()
	if !info.IsDir() {
		return visit(BackupFile{Name: name, size: info.Size(), Content: file})
	}
	var entries []fs.DirEntry
	if err = visit(BackupFile{Name: name}); err == nil {
		entries, err = file.ReadDir(0)
	}
	for _, entry := range entries {
		if err := walkPlainFiles(root, path.Join(name, entry.Name()), visit); err != nil {
			return err
		}
	}
	return err
}

// walkTarFile takes the directory, within the data directory, that the archive's members belong in.
func walkTarFile(tarPath, compressionSuffix, prefix string, visit func(BackupFile) error) error {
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
		switch {
		case errors.Is(err, io.EOF):
			_, err = io.Copy(io.Discard, content) // A compressed stream ends with its checksum.
			return err
		case err != nil:
		case !filepath.IsLocal(header.Name):
			err = fmt.Errorf("the member %q is outside the data directory", header.Name)
		case header.Typeflag == tar.TypeDir:
			err = visit(BackupFile{Name: path.Join(prefix, header.Name)})
		case header.Typeflag == tar.TypeReg:
			err = visit(BackupFile{Name: path.Join(prefix, header.Name), size: header.Size, Content: members})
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
