package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// firstPageEntries keeps a lookup cheap, and maxPageEntries is the most that S3 lists in one request.
	firstPageEntries = 16
	maxPageEntries   = 1000
)

var (
	// ErrNotFound reports a missing object, or log that the archive does not have.
	ErrNotFound = errors.New("not in the archive")
	// ErrExists reports a conditional write to a key that has an object.
	ErrExists = errors.New("the object exists")
	// ErrFull reports a store that has no space or quota left.
	ErrFull = errors.New("the store is full")
	// ErrDamaged reports an object that fails its checksums or contradicts its name.
	ErrDamaged = errors.New("damaged object")
	// ErrRefused accompanies ErrDamaged if the store serves other objects, but returns an error for this one.
	ErrRefused = errors.New("the store does not serve it")
	// ErrCold reports an object in a storage class that must be restored before a read.
	ErrCold = errors.New("in cold storage")
	// ErrWrongStore reports an unmounted volume, or another directory or bucket than the archive's.
	ErrWrongStore = errors.New("the store is not the cluster's archive")
	// ErrNoCredentials reports an s3:// URL without an endpoint or keys.
	ErrNoCredentials = errors.New("no S3 endpoint or credentials")
)

// Store holds immutable objects under keys of the form "a/b/c". It is safe for
// concurrent use, and every call sees the effects of those that have returned.
type Store interface {
	// Create starts an object, which stays invisible until Commit.
	Create(ctx context.Context, key string) Upload
	// Read fills buffer from the byte at offset. It returns less only at the object's end.
	// After an error, it may still write to buffer.
	Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error)
	// List returns, in order, the keys that are under directory, which may be empty, and sort
	// after the key after. It returns fewer than limit only if there are no more.
	List(ctx context.Context, directory, after string, limit int) ([]Entry, error)
	// ListDirectories returns the names of the directories directly under directory, in any order. Some may have no object.
	ListDirectories(ctx context.Context, directory string) ([]string, error)
	// HasOtherWriter reports whether the object at key, for which a Commit has returned ErrExists, is known to be another process's.
	HasOtherWriter(ctx context.Context, key string) bool
	// Delete succeeds if the object is missing.
	Delete(ctx context.Context, key string) error
	// AbortUploads removes what unfinished uploads under directory have left, if they began before cutoff.
	AbortUploads(ctx context.Context, directory string, cutoff time.Time) error
	// ReadTime returns the present time by the clock of Entry.StoredAt. It needs no free space.
	ReadTime(ctx context.Context) (time.Time, error)
	// GetFingerprint tells apart the places that one URL can name. It is empty if there is none.
	GetFingerprint() string
}

// Upload is an object in the making. It must be committed or aborted.
type Upload interface {
	// Write may return before the store has the data.
	io.Writer
	// Flush waits until the store has all data, and frees the upload's memory. No Write may follow.
	Flush() error
	// Commit durably creates the object, or returns ErrExists and changes nothing.
	Commit() error
	// Abort has no effect after Commit.
	Abort()
}

// Entry is one result of List.
type Entry struct {
	Key       string
	ByteCount int64
	// StoredAt is by the store's clock.
	StoredAt time.Time
	// IsCold is true if a read would give ErrCold. Not every such object is listed so.
	IsCold bool
}

// StoreOptions configures OpenStore.
type StoreOptions struct {
	// SettingsPath names a file with the Settings. If it is empty, does not exist or
	// has only key files, those of an s3:// URL come from the environment.
	SettingsPath string
	// Timeout, if positive, bounds the time for which a Read or List waits for the next byte.
	Timeout time.Duration
	// LimitFile and LimitNetwork, if set, wrap what is written to a file on a device, or sent to a server.
	LimitFile    func(ctx context.Context, device uint64, output io.Writer) io.Writer
	LimitNetwork func(context.Context, io.Reader) io.Reader
}

// OpenStore returns the store at an archive URL. It contacts nothing.
func OpenStore(location string, options StoreOptions) (Store, error) {
	store, err := openPlainStore(location, options)
	if err != nil {
		return nil, err
	}
	return encryptingStore{store, &keyring{settingsPath: options.SettingsPath}}, nil
}

func openPlainStore(location string, options StoreOptions) (Store, error) {
	if err := topology.ValidateArchiveURL(location); err != nil {
		return nil, err
	}
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "file" {
		directory := &fileStore{root: parsed.Path, limit: options.LimitFile}
		return directoryStore{timeoutStore{limitFileCalls(directory, parsed.Path), cmp.Or(options.Timeout, defaultFileTimeout)}, directory}, nil
	}
	store, err := openS3Store(parsed.Host, strings.Trim(parsed.Path, "/"), options)
	if err != nil {
		return nil, err
	} else if options.Timeout > 0 {
		return timeoutStore{store, options.Timeout}, nil
	}
	return store, nil
}

// createRoot does nothing unless store is a directory.
func createRoot(store Store) error {
	if directory, isDirectory := store.(interface{ createRoot() error }); isDirectory {
		return directory.createRoot()
	}
	return nil
}

func createObject(ctx context.Context, store Store, key string, content []byte) error {
	upload := store.Create(ctx, key)
	defer upload.Abort()
	if _, err := upload.Write(content); err != nil {
		return err
	}
	return upload.Commit()
}

func hasObjects(ctx context.Context, store Store, directory string) (bool, error) {
	entries, err := store.List(ctx, directory, "", 1)
	return err == nil && len(entries) > 0, err
}

// listEntries iterates over the keys that List gives, in pages that grow from firstPageEntries.
func listEntries(ctx context.Context, store Store, directory, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for limit := firstPageEntries; ; limit = maxPageEntries {
			entries, err := store.List(ctx, directory, after, limit)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range entries {
				if after = entry.Key; !yield(entry, nil) {
					return
				}
			}
			if len(entries) < limit {
				return
			}
		}
	}
}

// listDocuments iterates over the documents in directory whose names have the hexadecimal
// fields of format, and gives those fields. Any other file is not ours.
func listDocuments(ctx context.Context, store Store, directory, format string) iter.Seq2[[]uint64, error] {
	return func(yield func([]uint64, error) bool) {
		for entry, err := range listEntries(ctx, store, directory, "") {
			fields := make([]uint64, strings.Count(format, "%"))
			pointers := make([]any, len(fields))
			for index := range fields {
				pointers[index] = &fields[index]
			}
			_, _ = fmt.Sscanf(path.Base(entry.Key), format, pointers...) // The comparison below finds a mismatch.
			values := make([]any, len(fields))
			for index, field := range fields {
				values[index] = field
			}
			if (err != nil || entry.Key == directory+"/"+fmt.Sprintf(format, values...)) && !yield(fields, err) {
				return
			}
		}
	}
}

type progressKey struct{}

// observeProgress returns a context in which noteProgress calls observe.
func observeProgress(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, progressKey{}, observe)
}

// noteProgress is for a Store to call whenever bytes have moved, so that a slow store is not taken for a hung one.
func noteProgress(ctx context.Context) {
	if observe, isSet := ctx.Value(progressKey{}).(func()); isSet {
		observe()
	}
	if slots, isSet := ctx.Value(slotsKey{}).(*Slots); isSet {
		slots.progress.Add(1)
	}
}

// isReadRefusal reports a failure that a retry does not change, and that may concern one object or all.
func isReadRefusal(err error) bool {
	return errors.Is(err, fs.ErrPermission) || vfs.IsUnreadable(err) || errors.Is(err, syscall.EISDIR) || isFailedDownload(err)
}

// isUnreadable reports a failure of one object, as opposed to one of the store.
func isUnreadable(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrCold)
}
