package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// uploadDirectoryName holds the files that have no key yet.
	uploadDirectoryName = ".uploads"
	// fileSyncBytes bounds the dirty pages that a flush of the log can queue behind.
	fileSyncBytes = 4 << 20
)

// fileStore keeps each object in the file at its key. A hard link creates it,
// because a link never replaces a file, on NFS either.
type fileStore struct {
	root  string
	limit func(context.Context, io.Writer) io.Writer
}

type fileUpload struct {
	store *fileStore
	key   string
	// file is nil after a failure, which err then holds, and after Abort.
	file          *os.File
	output        io.Writer
	unsyncedBytes int
	err           error
}

func (s *fileStore) getPath(key string) string { return filepath.Join(s.root, filepath.FromSlash(key)) }

func (s *fileStore) Create(ctx context.Context, key string) Upload {
	u := &fileUpload{store: s, key: key}
	directory := s.getPath(uploadDirectoryName)
	if u.err = vfs.OS.MkdirAll(directory); u.err == nil {
		u.file, u.err = os.OpenFile(filepath.Join(directory, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o440)
	}
	if u.output = u.file; s.limit != nil {
		u.output = s.limit(ctx, u.file)
	}
	return u
}

func (u *fileUpload) Write(data []byte) (byteCount int, err error) {
	if u.err == nil {
		byteCount, u.err = u.output.Write(data)
	}
	if u.unsyncedBytes += byteCount; u.err == nil && u.unsyncedBytes >= fileSyncBytes {
		u.unsyncedBytes, u.err = 0, u.file.Sync()
	}
	return byteCount, classifyFileError(u.err)
}

func (u *fileUpload) Commit() error {
	defer u.Abort()
	target := u.store.getPath(u.key)
	if u.err == nil {
		u.err = errors.Join(u.file.Sync(), vfs.OS.MkdirAll(filepath.Dir(target)))
	}
	if u.err != nil {
		return classifyFileError(u.err)
	}
	err := os.Link(u.file.Name(), target)
	if err == nil || errors.Is(err, fs.ErrExist) {
		// The creator of an existing link may have died before this sync.
		if err := vfs.OS.SyncDirectory(filepath.Dir(target)); err != nil {
			return err
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w: %s", ErrExists, target)
	}
	return classifyFileError(err)
}

func (u *fileUpload) Abort() {
	if u.file != nil {
		_ = errors.Join(u.file.Close(), os.Remove(u.file.Name())) // AbortUploads removes a file that stays.
		u.file = nil
	}
}

func classifyFileError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (s *fileStore) Read(_ context.Context, key string, offset int64, buffer []byte) (int, error) {
	file, err := os.Open(s.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s is %w", key, ErrNotFound)
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, err
}

// List reads only the directories on the path to after, and those of its results.
func (s *fileStore) List(_ context.Context, directory, after string, limit int) (entries []Entry, err error) {
	err = fs.WalkDir(os.DirFS(s.root), directory, func(key string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case entry.IsDir() && key+"/" < after && !strings.HasPrefix(after, key+"/"):
			return fs.SkipDir
		case entry.IsDir() || key <= after:
			return nil
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if entries = append(entries, Entry{Key: key, StoredAt: info.ModTime()}); len(entries) == limit {
			return fs.SkipAll
		}
		return nil
	})
	return entries, err
}

func (s *fileStore) Delete(_ context.Context, key string) error {
	if err := os.Remove(s.getPath(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for directory := path.Dir(key); directory != "." && os.Remove(s.getPath(directory)) == nil; {
		directory = path.Dir(directory)
	}
	return nil
}

// AbortUploads covers every directory, since the files do not name their keys.
func (s *fileStore) AbortUploads(ctx context.Context, _ string, cutoff time.Time) error {
	entries, err := s.List(ctx, uploadDirectoryName, "", maxPageEntries)
	for _, entry := range entries {
		if entry.StoredAt.Before(cutoff) {
			err = errors.Join(err, os.RemoveAll(s.getPath(entry.Key)))
		}
	}
	return err
}
