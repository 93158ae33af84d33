package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// uploadDirectoryName holds the files that have no key yet.
	uploadDirectoryName = ".uploads"
	// fileSyncBytes bounds the dirty pages that a flush of the log can queue behind.
	fileSyncBytes = 4 << 20
	// The group of the root directory can read the archive, whatever the umask, and nobody else can.
	directoryMode = 0o750 | fs.ModeSetgid
	fileMode      = 0o440
)

// ownDirectoryPattern leaves out the directories of other programs, such as lost+found, which may be unreadable.
var ownDirectoryPattern = regexp.MustCompile(`^[\w-]+$`)

// fileStore keeps each object in the file at its key. A hard link creates it,
// because a link never replaces a file, on NFS either.
type fileStore struct {
	root  string
	limit func(ctx context.Context, device uint64, output io.Writer) io.Writer
	// pinnedRoot is the first directory that was seen at root.
	pinnedRoot atomic.Pointer[rootIdentity]
}

type rootIdentity struct{ device, inode uint64 }

type fileUpload struct {
	ctx   context.Context //nolint:containedctx // It is the lifetime of the upload.
	store *fileStore
	key   string
	// file is nil if it could not be created, and after Abort. err is the first failure.
	file     *os.File
	isClosed bool
	output   io.Writer
	// unsyncedChecksum is the CRC-32 of the unsyncedBytes that follow syncedBytes.
	syncedBytes, unsyncedBytes int64
	unsyncedChecksum           uint32
	err                        error
}

func (s *fileStore) getPath(key string) string { return filepath.Join(s.root, filepath.FromSlash(key)) }

// checkRoot fails once root is not the directory that it was, as after an unmount. So the
// directory under a mount point is never written to, or taken for an archive that lost its objects.
func (s *fileStore) checkRoot() (group int, err error) {
	var status syscall.Stat_t
	switch err := syscall.Stat(s.root, &status); {
	case errors.Is(err, fs.ErrNotExist):
		return 0, fmt.Errorf("%w: the directory %s does not exist", ErrWrongStore, s.root)
	case err != nil:
		return 0, &fs.PathError{Op: "stat", Path: s.root, Err: err}
	}
	current := rootIdentity{status.Dev, status.Ino}
	if s.pinnedRoot.CompareAndSwap(nil, &current); *s.pinnedRoot.Load() != current {
		return 0, fmt.Errorf("%w: %s was unmounted or replaced", ErrWrongStore, s.root)
	}
	return int(status.Gid), nil
}

func (s *fileStore) GetFingerprint() string {
	if _, err := s.checkRoot(); err != nil {
		return ""
	}
	return fmt.Sprint(*s.pinnedRoot.Load())
}

// ReadTime touches root without giving a time, so that an NFS server applies its own clock.
func (s *fileStore) ReadTime(context.Context) (time.Time, error) {
	if err := unix.Utimes(s.root, nil); err != nil {
		return time.Time{}, &fs.PathError{Op: "utimes", Path: s.root, Err: err}
	}
	info, err := os.Stat(s.root)
	if err != nil {
		return time.Time{}, err
	}
	_, err = s.checkRoot()
	return info.ModTime(), err
}

// createRoot creates no parent, so a mistyped or unmounted path is an error.
func (s *fileStore) createRoot() error {
	switch err := os.Mkdir(s.root, directoryMode); {
	case errors.Is(err, fs.ErrExist):
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: the directory %s does not exist; mount it, or correct archive_url", ErrWrongStore, filepath.Dir(s.root))
	case err != nil:
		return err
	}
	return errors.Join(os.Chmod(s.root, directoryMode), vfs.OS.SyncDirectory(filepath.Dir(s.root)))
}

// createDirectory creates the directory of a key, and its parents below root.
func (s *fileStore) createDirectory(directory string, group int) error {
	target := s.getPath(directory)
	if _, err := os.Stat(target); directory == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.createDirectory(path.Dir(directory), group); err != nil {
		return err
	}
	if err := os.Mkdir(target, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	shareWithGroup(target, directoryMode, group)
	return vfs.OS.SyncDirectory(filepath.Dir(target))
}

// shareWithGroup is best effort: the node may not be in group, and some file systems have no modes.
func shareWithGroup(path string, mode fs.FileMode, group int) {
	_ = os.Chown(path, -1, group)
	_ = os.Chmod(path, mode)
}

func (s *fileStore) Create(ctx context.Context, key string) Upload {
	u := &fileUpload{ctx: ctx, store: s, key: key}
	group, err := s.checkRoot()
	if u.err = err; err == nil {
		u.err = s.createDirectory(uploadDirectoryName, group)
	}
	if u.err == nil {
		u.file, u.err = os.OpenFile(s.getPath(uploadDirectoryName+"/"+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
	}
	if u.err == nil {
		shareWithGroup(u.file.Name(), fileMode, group)
	}
	if u.output = u.file; u.err == nil && s.limit != nil {
		u.output = s.limit(ctx, s.pinnedRoot.Load().device, u.file)
	}
	return u
}

func (u *fileUpload) Write(data []byte) (byteCount int, err error) {
	defer noteProgress(u.ctx)
	if u.err == nil {
		byteCount, u.err = u.output.Write(data)
	}
	u.unsyncedChecksum = crc32.Update(u.unsyncedChecksum, crc32.IEEETable, data[:byteCount])
	if u.unsyncedBytes += int64(byteCount); u.err == nil && u.unsyncedBytes >= fileSyncBytes {
		u.err = u.syncAndVerify()
	}
	return byteCount, classifyFileError(u.err)
}

// syncAndVerify reads the new bytes back from the device or the server, since a file system compares no checksum of the writer.
func (u *fileUpload) syncAndVerify() error {
	if err := u.file.Sync(); err != nil {
		return err
	}
	_ = unix.Fadvise(int(u.file.Fd()), 0, 0, unix.FADV_DONTNEED) // A file system that refuses this is read through its cache.
	stored := crc32.NewIEEE()
	if _, err := io.Copy(stored, io.NewSectionReader(u.file, u.syncedBytes, u.unsyncedBytes)); err != nil {
		return err
	} else if stored.Sum32() != u.unsyncedChecksum {
		return fmt.Errorf("%w %s: the %d bytes from byte %d on differ from those that were written", ErrDamaged, u.key, u.unsyncedBytes, u.syncedBytes)
	}
	u.syncedBytes, u.unsyncedBytes, u.unsyncedChecksum = u.syncedBytes+u.unsyncedBytes, 0, 0
	return nil
}

func (u *fileUpload) Flush() error {
	if u.err == nil && !u.isClosed {
		u.isClosed, u.err = true, errors.Join(u.syncAndVerify(), u.file.Close())
	}
	return classifyFileError(u.err)
}

func (u *fileUpload) Commit() error {
	defer u.Abort()
	target := u.store.getPath(u.key)
	_ = u.Flush() // It sets err.
	group, err := u.store.checkRoot()
	if u.err = cmp.Or(err, u.err); u.err == nil {
		u.err = u.store.createDirectory(path.Dir(u.key), group)
	}
	if u.err != nil {
		return classifyFileError(u.err)
	}
	err = os.Link(u.file.Name(), target)
	if err == nil || errors.Is(err, fs.ErrExist) {
		// The creator of an existing link may have died before this sync.
		if err := vfs.OS.SyncDirectory(filepath.Dir(target)); err != nil {
			return err
		}
	}
	if !errors.Is(err, fs.ErrExist) {
		return classifyFileError(err)
	}
	// An NFS client repeats a request whose response was lost, and then finds its own link.
	source, sourceError := os.Stat(u.file.Name()) // The file is closed.
	if linked, err := os.Stat(target); cmp.Or(sourceError, err) == nil && os.SameFile(source, linked) {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrExists, target)
}

// HasOtherWriter is true, since Commit recognizes its own link.
func (s *fileStore) HasOtherWriter(context.Context, string) bool { return true }

func (u *fileUpload) Abort() {
	if u.file != nil {
		_ = errors.Join(u.file.Close(), os.Remove(u.file.Name())) // AbortUploads removes a file that stays.
		u.file = nil
	}
}

func classifyFileError(err error) error {
	if vfs.IsNoSpace(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (s *fileStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	defer noteProgress(ctx)
	file, err := os.Open(s.getPath(key))
	if _, rootError := s.checkRoot(); errors.Is(err, fs.ErrNotExist) {
		return 0, cmp.Or(rootError, fmt.Errorf("%s is %w", key, ErrNotFound))
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	byteCount := 0
	for piece := range slices.Chunk(buffer, indexInterval) { // Each piece is progress, so a slow mount does not pass for a hung object.
		var pieceBytes int
		pieceBytes, err = file.ReadAt(piece, offset+int64(byteCount))
		if byteCount += pieceBytes; err != nil {
			break
		}
		noteProgress(ctx)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, err
}

// List reads only the directories on the path to after, and those of its results.
func (s *fileStore) List(ctx context.Context, directory, after string, limit int) (entries []Entry, err error) {
	defer noteProgress(ctx)
	if _, err := s.checkRoot(); err != nil {
		return nil, err
	}
	directory = cmp.Or(directory, ".")
	err = fs.WalkDir(os.DirFS(s.root), directory, func(key string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return fmt.Errorf("list %s: %w", s.root, err)
		case key == directory:
			return nil
		}
		var next error
		if entry.IsDir() && (key+"/" < after && !strings.HasPrefix(after, key+"/") || !ownDirectoryPattern.MatchString(entry.Name())) {
			next = fs.SkipDir
		}
		// A directory with a segment's name occupies that key.
		if key <= after || entry.IsDir() && !segmentNamePattern.MatchString(entry.Name()) {
			return next
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if entries = append(entries, Entry{Key: key, ByteCount: info.Size(), StoredAt: info.ModTime()}); len(entries) == limit {
			return fs.SkipAll
		}
		return next
	})
	_, rootError := s.checkRoot()
	return entries, cmp.Or(rootError, err)
}

func (s *fileStore) ListDirectories(_ context.Context, directory string) (names []string, err error) {
	entries, err := os.ReadDir(s.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	_, rootError := s.checkRoot()
	return names, cmp.Or(rootError, err)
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
