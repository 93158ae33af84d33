package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A witness stores one file, a sequence of envelopes. The first holds fileMagic
// and the version (4 bytes), the second an image, and each later one an
// increment, as protocol buffers. A snapshot replaces the file atomically.
//
// Before each sync, an envelope of zeros fills the last block. So no write touches
// a block with durable records, which a crash during that write could destroy.
//
// Reading stops at the first invalid record. Damage therefore looks like an
// older disk, which the restart rule already assumes that every disk may be.
const (
	// FormatVersion is the version of the witness's file. Later ones have the framing of
	// version 2, and each has fields that an earlier reader would drop.
	FormatVersion = 6

	fileMagic    = "epochlog witness"
	logFileName  = "raft.log"
	lockFileName = "lock"
)

var errNoImage = errors.New("the file has no intact snapshot")

// Bootstrap writes the data directory of one of a new cluster's witnesses.
// Nothing else creates a cluster: a witness with an empty directory only joins.
func Bootstrap(fileSystem vfs.FS, directory string, genesis *topology.View, name string, restoredLogs ...*topology.View) error {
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
	first := newState(genesis, topology.NewHistoryEntry(nil, genesis, topology.Change{Kind: topology.KindGenesis, Actor: "init"}))
	for _, log := range restoredLogs {
		change := topology.Change{Kind: topology.KindCreateLog, Log: log.Log, Name: log.Name, Actor: "init", Reason: "restored"}
		first.putLog(&log.Configuration, topology.NewHistoryEntry(nil, log, change))
	}
	first.index, first.term = 1, 1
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
	blockSize  int64
}

func openStorage(fileSystem vfs.FS, directory string) (*storage, error) {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fileSystem.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	blockSize, err := fileSystem.GetBlockSize(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &storage{fileSystem: fileSystem, path: filepath.Join(directory, logFileName), lock: lock, blockSize: blockSize}, nil
}

// loadReplica returns nil if the directory holds no usable state.
func (s *storage) loadReplica(logger *slog.Logger, observe transitionObserver) (*replica, error) {
	data, unreadableOffsets, err := vfs.SalvageBlocks(s.fileSystem, s.path)
	if err == nil && len(unreadableOffsets) > 0 {
		err = vfs.CheckReads(s.fileSystem, filepath.Dir(s.path))
	}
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
	loaded, err := restoreReplica(stored, observe)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path, err)
	}
	return loaded, nil
}

// replaceImage durably replaces the whole file.
func (s *storage) replaceImage(whole *image) (err error) {
	if err := s.checkAttached(); err != nil {
		return err
	}
	data := appendRecord(encodeHeader(FormatVersion), encodeProto(whole))
	data = append(data, s.encodePadding(int64(len(data)))...)
	if err := errors.Join(s.closeFile(), vfs.WriteFileAtomic(s.fileSystem, s.path, data)); err != nil {
		return fmt.Errorf("write %s: %w", s.path, err)
	}
	s.size = int64(len(data))
	s.file, err = s.fileSystem.Open(s.path, vfs.ReadWrite)
	return err
}

func (s *storage) appendIncrement(increment *image) error {
	return s.appendBytes(appendRecord(nil, encodeProto(increment)))
}

func (s *storage) appendBytes(data []byte) error {
	written, err := s.file.WriteAt(data, s.size)
	s.size += int64(written)
	return err
}

// encodePadding returns a record that extends a file of size bytes to a block boundary.
func (s *storage) encodePadding(size int64) []byte {
	return appendRecord(nil, make([]byte, (s.blockSize-(size+envelope.HeaderSize)%s.blockSize)%s.blockSize))
}

func (s *storage) flush() error {
	if err := s.appendBytes(s.encodePadding(s.size)); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.checkAttached()
}

// checkAttached returns vfs.ErrDetached if a restart would not find the open file.
func (s *storage) checkAttached() error {
	if s.file == nil {
		return nil
	}
	return s.file.CheckPath(s.path)
}

func (s *storage) closeFile() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (s *storage) close() error { return errors.Join(s.closeFile(), s.lock.Close()) }

// encodeHeader has the framing of version 1, so that every build can read the
// version, and refuses a later one instead of taking the file for damaged.
func encodeHeader(version uint32) []byte {
	return envelope.SealUnversioned(binary.LittleEndian.AppendUint32([]byte(fileMagic), version))
}

func appendRecord(buffer, payload []byte) []byte {
	return envelope.Append(buffer, FormatVersion, payload)
}

// splitRecords returns the payloads of the valid records after the header,
// without the padding, and the number of bytes after them.
func splitRecords(data []byte) (payloads [][]byte, ignoredBytes int, err error) {
	header, err := envelope.ParseUnversioned(data)
	if err != nil {
		return nil, 0, errNoImage
	}
	versionBytes, hasMagic := bytes.CutPrefix(header, []byte(fileMagic))
	if !hasMagic || len(versionBytes) != 4 {
		return nil, 0, errors.New("not a witness file")
	}
	parse, headerSize := func(data []byte) ([]byte, error) { return envelope.Parse(data, FormatVersion) }, envelope.HeaderSize
	if version := binary.LittleEndian.Uint32(versionBytes); version == 1 {
		parse, headerSize = envelope.ParseUnversioned, envelope.UnversionedHeaderSize
	} else if version == 0 || version > FormatVersion {
		return nil, 0, fmt.Errorf("format version is %d, but this build reads up to version %d", version, FormatVersion)
	}
	data = data[envelope.UnversionedHeaderSize+len(header):]
	for payload, err := parse(data); err == nil; payload, err = parse(data) {
		if len(payload) > 0 && payload[0] != 0 { // No protocol buffer starts with a zero byte.
			payloads = append(payloads, payload)
		}
		data = data[headerSize+len(payload):]
	}
	return payloads, len(data), nil
}

// parseFile merges the records of a file into one image.
func parseFile(data []byte) (merged *image, ignoredBytes int, err error) {
	payloads, ignoredBytes, err := splitRecords(data)
	if err != nil {
		return nil, 0, err
	}
	if len(payloads) == 0 {
		return nil, 0, errNoImage
	}
	if merged, err = decodeProto(payloads[0]); err != nil {
		return nil, 0, err
	}
	for _, payload := range payloads[1:] {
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
