package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A witness stores one file, a sequence of records:
//
//	record = checksum (4) | length (4) | payload (length)
//
// Integers are little-endian, and the CRC32C covers the length and the payload.
// The first payload is fileMagic and the version (4). The second is an image,
// and each later one an increment, as protocol buffers. A snapshot replaces the
// file atomically.
//
// Reading stops at the first invalid record. Damage therefore looks like an
// older disk, which the restart rule already assumes that every disk may be.
const (
	// FormatVersion is the version of the witness's file.
	FormatVersion = 1

	fileMagic        = "epochlog witness"
	logFileName      = "raft.log"
	lockFileName     = "lock"
	recordHeaderSize = 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errNoImage = errors.New("the file has no intact snapshot")
)

// Bootstrap writes the data directory of one of a new cluster's witnesses.
// Nothing else creates a cluster: a witness with an empty directory only joins.
func Bootstrap(fileSystem vfs.FS, directory string, genesis *topology.Configuration, name string) error {
	if genesis.FindWitnessByName(name) == nil {
		return fmt.Errorf("the first configuration has no witness named %q", name)
	}
	store, err := openStorage(fileSystem, directory)
	if err != nil {
		return err
	}
	if _, err := vfs.ReadFile(fileSystem, store.path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already exists", store.path), err, store.close())
	}
	first := &state{Configuration: genesis, index: 1, term: 1}
	first.appendHistory(topology.NewHistoryEntry(nil, genesis, topology.Change{Kind: topology.KindGenesis, Actor: "init"}))
	err = store.replaceImage(&image{Term: new(first.term), Commit: new(first.index), Snapshot: first.encodeSnapshot()})
	return errors.Join(err, store.close())
}

// storage is the data directory. It accepts increments after replaceImage.
type storage struct {
	fileSystem vfs.FS
	path       string
	lock       io.Closer
	file       vfs.File
	size       int64
}

func openStorage(fileSystem vfs.FS, directory string) (*storage, error) {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fileSystem.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	return &storage{fileSystem: fileSystem, path: filepath.Join(directory, logFileName), lock: lock}, nil
}

// loadReplica returns nil if the directory holds no usable state.
func (s *storage) loadReplica(logger *slog.Logger) (*replica, error) {
	data, err := vfs.ReadFile(s.fileSystem, s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	stored, ignoredBytes, err := parseFile(data)
	if errors.Is(err, errNoImage) {
		logger.Error("witness file is damaged; continuing as with an empty disk", "path", s.path)
		return nil, s.fileSystem.Rename(s.path, s.path+".damaged")
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path, err)
	}
	if ignoredBytes > 0 {
		logger.Warn("ignoring the torn or damaged end of the witness file", "path", s.path, "bytes", ignoredBytes)
	}
	loaded, err := restoreReplica(stored)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path, err)
	}
	return loaded, nil
}

// replaceImage durably replaces the whole file.
func (s *storage) replaceImage(whole *image) (err error) {
	data := appendRecord(nil, binary.LittleEndian.AppendUint32([]byte(fileMagic), FormatVersion))
	data = appendRecord(data, encodeProto(whole))
	if err := errors.Join(s.closeFile(), vfs.WriteFileAtomic(s.fileSystem, s.path, data)); err != nil {
		return fmt.Errorf("write %s: %w", s.path, err)
	}
	s.size = int64(len(data))
	s.file, err = s.fileSystem.Open(s.path, vfs.ReadWrite)
	return err
}

func (s *storage) appendIncrement(increment *image) error {
	written, err := s.file.WriteAt(appendRecord(nil, encodeProto(increment)), s.size)
	s.size += int64(written)
	return err
}

func (s *storage) flush() error { return s.file.Sync() }

func (s *storage) closeFile() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (s *storage) close() error { return errors.Join(s.closeFile(), s.lock.Close()) }

func appendRecord(buffer, payload []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(len(payload)))
	buffer = append(buffer, payload...)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoli))
	return buffer
}

// splitRecords returns the payloads of the valid records at the start of data,
// and the number of bytes after them.
func splitRecords(data []byte) (payloads [][]byte, ignoredBytes int) {
	for len(data) >= recordHeaderSize {
		end := recordHeaderSize + int64(binary.LittleEndian.Uint32(data[4:]))
		if end > int64(len(data)) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:end], castagnoli) {
			break
		}
		payloads, data = append(payloads, data[recordHeaderSize:end]), data[end:]
	}
	return payloads, len(data)
}

// parseFile merges the records of a file into one image.
func parseFile(data []byte) (merged *image, ignoredBytes int, err error) {
	payloads, ignoredBytes := splitRecords(data)
	if len(payloads) == 0 {
		return nil, 0, errNoImage
	}
	versionBytes, hasMagic := bytes.CutPrefix(payloads[0], []byte(fileMagic))
	if !hasMagic || len(versionBytes) != 4 {
		return nil, 0, errors.New("not a witness file")
	}
	if version := binary.LittleEndian.Uint32(versionBytes); version != FormatVersion {
		return nil, 0, fmt.Errorf("format version is %d, but this build reads version %d", version, FormatVersion)
	}
	if len(payloads) == 1 {
		return nil, 0, errNoImage
	}
	if merged, err = decodeProto(payloads[1]); err != nil {
		return nil, 0, err
	}
	for _, payload := range payloads[2:] {
		increment, err := decodeProto(payload)
		if err != nil {
			return nil, 0, err
		}
		mergeIncrement(merged, increment)
	}
	return merged, ignoredBytes, nil
}

// mergeIncrement lets new entries replace those at the same and later indexes.
func mergeIncrement(merged, increment *image) {
	merged.Term, merged.Vote, merged.Commit = increment.Term, increment.Vote, increment.Commit
	if len(increment.Entries) == 0 {
		return
	}
	keptCount := len(merged.Entries)
	for keptCount > 0 && merged.Entries[keptCount-1].GetIndex() >= increment.Entries[0].GetIndex() {
		keptCount--
	}
	merged.Entries = append(merged.Entries[:keptCount], increment.Entries...)
}
