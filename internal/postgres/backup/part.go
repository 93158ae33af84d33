package backup

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/storage/archive"
)

// A part is one Zstandard frame, with a checksum, of a tar archive. That starts with a global header
// that has partRecord, and continues with directories and extents of files.
const (
	partRecord   = "EPOCHLOG.part"
	offsetRecord = "EPOCHLOG.offset"

	// partBytes is the size at which a part ends. Even without compression, it takes one request to S3.
	partBytes = 7 << 20
	// maxPartBytes also covers the last member's headers, and the growth of data that does not compress.
	maxPartBytes = partBytes + 1<<20
	// extentAlignment is a multiple of each size of a page, so that a restore writes whole ones.
	extentAlignment = 64 << 10
	// MaxJobCount bounds the memory of a command, which has two buffers of maxPartBytes for each job.
	MaxJobCount = 64
)

// DefaultJobCount returns the number of parts in flight that keeps the cores busy while others wait for the store.
func DefaultJobCount() int { return min(2*runtime.GOMAXPROCS(0), 16) }

// Progress takes the bytes of files that are done, and their expected total. It may be called concurrently.
type Progress func(doneBytes, totalBytes int64)

// Extent is a directory, or a range of a file.
type Extent struct {
	// Name is a clean path within the data directory.
	Name        string
	IsDirectory bool
	Offset      int64
	// Data is valid only during the call that gets it.
	Data []byte
}

func newWorkerGroup(ctx context.Context, jobCount int) (*errgroup.Group, context.Context) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(jobCount)
	return group, groupCtx
}

func checkName(name string) error {
	if !filepath.IsLocal(name) || name != path.Clean(name) {
		return fmt.Errorf("the name %q is outside the data directory", name)
	}
	return nil
}

func formatPartName(b *Backup, index int) string { return fmt.Sprint(b.ID, "/", index) }

// partWriter cuts a sequence of files into parts, and stores several at once. It counts them in the backup's descriptor.
type partWriter struct {
	backup  *Backup
	store   func(index int, content []byte) error
	encoder *zstd.Encoder
	group   *errgroup.Group
	// free holds the buffers that no part uses.
	free        chan *partBuffers
	current     *partBuffers
	members     *tar.Writer
	storedBytes atomic.Int64
	ctx         context.Context //nolint:containedctx // The first failed part ends it.
}

type partBuffers struct {
	plain      bytes.Buffer
	compressed []byte
}

func (r *Repository) newPartWriter(ctx context.Context, b *Backup, jobCount int) (*partWriter, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(true),
		zstd.WithEncoderConcurrency(min(jobCount, runtime.GOMAXPROCS(0))))
	if err != nil {
		return nil, err
	}
	w := &partWriter{backup: b, encoder: encoder, free: make(chan *partBuffers, jobCount+1)}
	w.group, w.ctx = errgroup.WithContext(ctx)
	w.store = func(index int, content []byte) error {
		if err := r.Policy.confirm(w.ctx); err != nil { // The part has no row of after this check.
			return err
		}
		return r.createObject(w.ctx, b.getPartKey(index), content)
	}
	for range cap(w.free) {
		w.free <- new(partBuffers)
	}
	return w, nil
}

// startMember makes sure that there is a part with room for extentAlignment bytes, and returns its room.
func (w *partWriter) startMember() (int64, error) {
	if w.current != nil && w.current.plain.Len() > partBytes-extentAlignment {
		if err := w.finishPart(); err != nil {
			return 0, err
		}
	}
	if w.current == nil {
		select {
		case w.current = <-w.free:
		case <-w.ctx.Done():
			return 0, context.Cause(w.ctx)
		}
		w.current.plain.Reset()
		w.current.plain.Grow(maxPartBytes)
		w.members = tar.NewWriter(&w.current.plain)
		records := map[string]string{partRecord: formatPartName(w.backup, w.backup.PartCount)}
		if err := w.members.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: records}); err != nil {
			return 0, err
		}
	}
	return int64(partBytes-w.current.plain.Len()) &^ (extentAlignment - 1), nil
}

func (w *partWriter) addDirectory(name string) error {
	if _, err := w.startMember(); err != nil {
		return err
	}
	return w.members.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: 0o700, Format: tar.FormatPAX})
}

// addFile reads size bytes of content through buffer, and calls onExtent after each extent.
func (w *partWriter) addFile(name string, size int64, content io.Reader, buffer []byte, onExtent func()) error {
	for offset := int64(0); ; {
		room, err := w.startMember()
		if err != nil {
			return err
		}
		header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o600, Size: min(room, size-offset), Format: tar.FormatPAX}
		if offset > 0 {
			header.PAXRecords = map[string]string{offsetRecord: strconv.FormatInt(offset, 10)}
		}
		if err := w.members.WriteHeader(header); err != nil {
			return err
		}
		if _, err := io.CopyBuffer(w.members, io.LimitReader(content, header.Size), buffer); err != nil {
			return err
		}
		offset, w.backup.ByteCount = offset+header.Size, w.backup.ByteCount+header.Size
		onExtent()
		if err := w.members.Flush(); err != nil || offset == size { // It fails if content has ended early.
			return err
		}
	}
}

func (w *partWriter) finishPart() error {
	if err := w.members.Close(); err != nil {
		return err
	}
	buffers, index := w.current, w.backup.PartCount
	w.current, w.backup.PartCount = nil, index+1
	w.group.Go(func() error {
		buffers.compressed = w.encoder.EncodeAll(buffers.plain.Bytes(), buffers.compressed[:0])
		if err := w.store(index, buffers.compressed); err != nil {
			return err
		}
		w.storedBytes.Add(int64(len(buffers.compressed)))
		w.free <- buffers
		return nil
	})
	return nil
}

// finish stores the last part unless cause is set, and waits for all. A failure of the store takes precedence, since it ends the reading.
func (w *partWriter) finish(cause error) error {
	if cause == nil && w.current != nil {
		cause = w.finishPart()
	}
	err := cmp.Or(w.group.Wait(), cause)
	w.backup.StoredBytes = w.storedBytes.Load()
	return err
}

// ReadExtents checks each part of b, and then passes its extents to visit, from jobCount goroutines in any order.
// A part that is missing or damaged gives an error for which IsDamage is true.
func (r *Repository) ReadExtents(ctx context.Context, b *Backup, jobCount int, progress Progress, visit func(Extent) error) error {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxPartBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var nextIndex, doneBytes atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	for range min(jobCount, b.PartCount) {
		group.Go(func() error {
			reader := partReader{r.Snapshot, decoder, make([]byte, maxPartBytes), make([]byte, 0, maxPartBytes)}
			for index := int(nextIndex.Add(1) - 1); index < b.PartCount; index = int(nextIndex.Add(1) - 1) {
				extents, err := reader.readPart(groupCtx, b, index)
				if err := cmp.Or(context.Cause(groupCtx), err); err != nil {
					return err
				}
				for _, extent := range extents {
					if err := visit(extent); err != nil {
						return err
					}
					progress(doneBytes.Add(int64(len(extent.Data))), b.ByteCount)
				}
			}
			return nil
		})
	}
	if err = group.Wait(); err == nil && doneBytes.Load() != b.ByteCount {
		return damageError{b.directory, fmt.Errorf("its parts hold %d bytes, expected %d", doneBytes.Load(), b.ByteCount)}
	}
	return err
}

// partReader must not be used after an error, since the store may still write to compressed.
type partReader struct {
	snapshot          *archive.Snapshot
	decoder           *zstd.Decoder
	compressed, plain []byte
}

// readPart returns extents that are valid until the next call.
func (r partReader) readPart(ctx context.Context, b *Backup, index int) (extents []Extent, err error) {
	key := b.getPartKey(index)
	byteCount, err := r.snapshot.ReadObject(ctx, key, r.compressed)
	if isObjectFailure(err) {
		return nil, damageError{key, err}
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	plain, err := r.decoder.DecodeAll(r.compressed[:byteCount], r.plain)
	if err == nil {
		extents, err = parsePart(plain, formatPartName(b, index))
	}
	if err != nil {
		return nil, damageError{key, err}
	}
	return extents, nil
}

// parsePart returns extents that alias plain.
func parsePart(plain []byte, expectedName string) (extents []Extent, err error) {
	input := bytes.NewReader(plain)
	members := tar.NewReader(input)
	header, err := members.Next()
	if err != nil {
		return nil, err
	} else if name := header.PAXRecords[partRecord]; name != expectedName {
		return nil, fmt.Errorf("it is the part %q, expected %s", name, expectedName)
	}
	for {
		header, err := members.Next()
		if errors.Is(err, io.EOF) {
			return extents, nil
		} else if err != nil {
			return nil, err
		}
		offset, err := strconv.ParseUint(cmp.Or(header.PAXRecords[offsetRecord], "0"), 10, 62)
		if err := cmp.Or(err, checkName(header.Name)); err != nil {
			return nil, err
		}
		data := plain[len(plain)-input.Len():]
		if header.Typeflag != tar.TypeReg && header.Typeflag != tar.TypeDir || header.Size > int64(len(data)) {
			return nil, fmt.Errorf("%q has the type %q and %d bytes, expected a directory or a file within the part",
				header.Name, header.Typeflag, header.Size)
		}
		extents = append(extents, Extent{header.Name, header.Typeflag == tar.TypeDir, int64(offset), data[:header.Size]})
	}
}

type damageError struct {
	key   string
	cause error
}

func (e damageError) Error() string {
	if errors.Is(e.cause, archive.ErrDamaged) {
		return e.cause.Error()
	}
	return fmt.Sprintf("%v %s: %v", archive.ErrDamaged, e.key, e.cause)
}

// IsDamage reports whether err is of a backup's own objects, so that another backup may succeed.
func IsDamage(err error) bool {
	_, isDamage := errors.AsType[damageError](err)
	return isDamage
}
