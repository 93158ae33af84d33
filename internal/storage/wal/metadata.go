package wal

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The metadata file is a sequence of records. The first is a snapshot, and each later one holds the changes of one write:
//
//	envelope | JSON of a metadataRecord | zeros up to a block boundary | the same again
//
// The rules:
//
//  1. No write touches a block that holds a durable record, so a crash can tear only the last record.
//  2. Each record has two copies, so damage to one block cannot pass for a torn write and bring back older values.
//  3. Sequence numbers are consecutive in a file, and increase from one file to the next. So a gap is damage, and
//     a block of an earlier file, which a crash can leave at the end, is ignored.
//  4. A process appends only to a file that it has written itself, and only while no write has failed since. Otherwise,
//     and once the file has outgrown its snapshot, it replaces the file atomically.
//
// See journal/many-logs-interfaces.md.
const (
	// MetadataFormatVersion covers the file and the values that a node stores in it. The versions before 5 are those of node.json.
	MetadataFormatVersion = 5
	// MetadataName is the name of the file in the data directory.
	MetadataName = "metadata"

	// The records after a snapshot may take metadataGrowthFactor times its size, or minMetadataGrowthBytes.
	// They are a part of the reserve, at most 1/metadataReserveDivisor, so they never cause the refusal of an append.
	metadataGrowthFactor   = 4
	minMetadataGrowthBytes = 1 << 20
	metadataReserveDivisor = 8
)

// MetadataValues maps keys to JSON values. In a change, nil deletes the key.
type MetadataValues map[string]json.RawMessage

// FormatLogKey returns the key of a log's own metadata, which DeleteLog deletes.
func FormatLogKey(id ids.LogID) string { return fmt.Sprintf(logDirectoryFormat, id) }

type metadataRecord struct {
	Sequence   uint64         `json:"sequence"`
	IsSnapshot bool           `json:"snapshot,omitempty"`
	Values     MetadataValues `json:"values"`
}

// Metadata is the small, durable state of a host and its replicas. The cost of a change does not depend
// on the number of keys, and concurrent changes share a write and a sync. It is safe for concurrent use.
type Metadata struct {
	settings
	loadError error
	// growthBytes is the size of the records that this process has appended to the file.
	growthBytes atomic.Int64
	// clusterVersion is the version.Cluster at which it writes.
	clusterVersion atomic.Uint32

	// The next three fields belong to the Commit that has set isWriting.
	nextSequence uint64
	// fileBytes is 0 if the next write must replace the file.
	fileBytes, maxFileBytes int64

	// mutex guards the remaining fields, and is never held during I/O.
	mutex sync.Mutex
	// values includes the changes in unwritten, which no write has taken yet.
	values, unwritten        MetadataValues
	changeCount, storedCount uint64
	// failedCount is the changeCount at the end of the last write that failed.
	failedCount uint64
	isWriting   bool
	// writeEnded releases all callers that a write has covered at once. Behind a mutex, they would wait for the next write too.
	writeEnded sync.Cond
}

// GetMetadata returns the store's metadata.
func (s *Store) GetMetadata() *Metadata { return s.metadata }

// loadMetadata fails unless the file is intact, missing or corrupt. The last two leave the metadata empty.
func (s *Store) loadMetadata() error {
	m := &Metadata{settings: s.settings, unwritten: MetadataValues{}}
	m.writeEnded.L = &m.mutex
	// A process that was killed may have left its last write or rename visible but not durable.
	if err := errors.Join(s.syncAndDropCache(m.getPath()), s.fs.SyncDirectory(s.dataDirectory)); err != nil {
		return err
	}
	m.values, m.nextSequence, m.loadError = readMetadata(s.fs, m.getPath())
	s.metadata = m
	return ignoreError(ignoreError(m.loadError, fs.ErrNotExist), envelope.ErrCorrupt)
}

// ReadMetadata returns the values in a data directory, without locking or changing it.
func ReadMetadata(fileSystem vfs.FS, dataDirectory string) (MetadataValues, error) {
	values, _, err := readMetadata(fileSystem, filepath.Join(dataDirectory, MetadataName))
	return values, err
}

// readMetadata returns no values with an error. nextSequence is above that of every valid record, even then.
func readMetadata(fileSystem vfs.FS, path string) (values MetadataValues, nextSequence uint64, err error) {
	data, err := vfs.SalvageFile(fileSystem, path)
	if err != nil {
		return MetadataValues{}, 0, err
	}
	for offset := 0; offset < len(data); offset += vfs.MinBlockSize {
		body, err := envelope.Parse(data[offset:], getMetadataVersion(version.Newest))
		if errors.Is(err, envelope.ErrCorrupt) {
			continue
		}
		var stored metadataRecord
		if err == nil {
			err = json.Unmarshal(body, &stored)
		}
		if err != nil {
			return MetadataValues{}, 0, fmt.Errorf("read %s: %w", path, err)
		}
		switch {
		case stored.Sequence < nextSequence:
			continue
		case stored.IsSnapshot && nextSequence == 0:
			values = MetadataValues{}
		case stored.Sequence > nextSequence:
			values = nil
		}
		if values != nil {
			values.apply(stored.Values)
		}
		nextSequence = stored.Sequence + 1
	}
	if values == nil {
		return MetadataValues{}, nextSequence, fmt.Errorf("read %s: %w: both copies of a record are invalid", path, envelope.ErrCorrupt)
	}
	return values, nextSequence, nil
}

func (v MetadataValues) apply(changes MetadataValues) {
	for key, value := range changes {
		if value == nil || string(value) == "null" {
			delete(v, key)
		} else {
			v[key] = value
		}
	}
}

func (m *Metadata) getPath() string { return filepath.Join(m.dataDirectory, MetadataName) }

// SetClusterVersion selects the format of later writes. Until then, it is the oldest.
func (m *Metadata) SetClusterVersion(active version.Cluster) { m.clusterVersion.Store(uint32(active)) }

// getMetadataVersion returns the format version that is written at the cluster version active.
func getMetadataVersion(active version.Cluster) uint32 {
	if version.GateRehearsalMetadata.IsOpen(active) {
		return MetadataFormatVersion + 1
	}
	return MetadataFormatVersion
}

// GetLoadError returns fs.ErrNotExist or envelope.ErrCorrupt if the store was opened without its metadata. The first Commit replaces that file.
func (m *Metadata) GetLoadError() error { return m.loadError }

// hasContent reports whether the file was loaded, or anything was committed since.
func (m *Metadata) hasContent() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.loadError == nil || m.changeCount > 0
}

// GetValue returns the value of the last Commit of key, even if that failed, or nil. The caller must not modify it.
func (m *Metadata) GetValue(key string) json.RawMessage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.values[key]
}

// ListValues returns what GetValue would for each key with prefix.
func (m *Metadata) ListValues(prefix string) MetadataValues {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	values := MetadataValues{}
	for key, value := range m.values {
		if strings.HasPrefix(key, prefix) {
			values[key] = value
		}
	}
	return values
}

// Commit makes changes durable, all or none. After an error that may still happen: the next Commit includes them.
func (m *Metadata) Commit(changes MetadataValues) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.values.apply(changes)
	maps.Copy(m.unwritten, changes)
	m.changeCount++
	ownCount := m.changeCount
	for m.isWriting && m.storedCount < ownCount {
		m.writeEnded.Wait()
	}
	if m.storedCount >= ownCount {
		return nil
	}
	m.isWriting = true
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		if m.isWriting = false; m.storedCount < ownCount {
			m.failedCount = m.changeCount
		}
		m.writeEnded.Broadcast()
	}()
	if m.fileBytes > 0 && m.appendChanges() {
		return nil
	}
	m.fileBytes = 0
	return m.replaceFile()
}

// RepeatFailedCommit makes every value durable that GetValue returns. It writes only if the last write has failed.
func (m *Metadata) RepeatFailedCommit() error {
	m.mutex.Lock()
	hasFailed := m.failedCount > m.storedCount
	m.mutex.Unlock()
	if !hasFailed {
		return nil
	}
	return m.Commit(nil)
}

// appendChanges reports whether it succeeded. If not, replaceFile either succeeds or finds the same fault.
func (m *Metadata) appendChanges() bool {
	data, changeCount, err := m.takeRecord(false)
	if err != nil || m.fileBytes+int64(len(data)) > m.maxFileBytes {
		return false
	}
	file, err := m.fs.Open(m.getPath(), vfs.ReadWrite)
	if err != nil {
		return false
	}
	if err := errors.Join(appendAndSync(file, data, m.fileBytes), file.Close()); err != nil {
		return false
	}
	m.fileBytes += int64(len(data))
	m.setStoredCount(changeCount)
	m.growthBytes.Add(int64(len(data)))
	return true
}

func appendAndSync(file vfs.File, data []byte, expectedBytes int64) error {
	if size, err := file.GetSize(); err != nil || size != expectedBytes {
		return errors.Join(err, vfs.ErrDetached)
	}
	if _, err := file.WriteAt(data, expectedBytes); err != nil {
		return err
	}
	return file.Sync()
}

func (m *Metadata) replaceFile() error {
	data, changeCount, err := m.takeRecord(true)
	if err == nil {
		err = vfs.WriteFileAtomic(m.fs, m.getPath(), data)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", m.getPath(), err)
	}
	m.fileBytes = int64(len(data))
	m.setStoredCount(changeCount)
	m.maxFileBytes = m.fileBytes + min(max(minMetadataGrowthBytes, metadataGrowthFactor*m.fileBytes), m.reserveBytes/metadataReserveDivisor)
	m.growthBytes.Store(0)
	return nil
}

func (m *Metadata) setStoredCount(changeCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.storedCount = changeCount
}

// takeRecord returns both copies of the next record, and the number of changes that it covers.
func (m *Metadata) takeRecord(isSnapshot bool) (data []byte, changeCount uint64, err error) {
	m.mutex.Lock()
	next := metadataRecord{Sequence: m.nextSequence, IsSnapshot: isSnapshot, Values: m.unwritten}
	if isSnapshot {
		next.Values = maps.Clone(m.values)
	}
	m.unwritten, changeCount = MetadataValues{}, m.changeCount
	m.mutex.Unlock()
	m.nextSequence++

	body, err := json.Marshal(next)
	formatVersion := getMetadataVersion(version.Cluster(m.clusterVersion.Load()))
	padded := make([]byte, 0, roundUp(int64(envelope.HeaderSize+len(body)), m.blockSize))
	return bytes.Repeat(envelope.Append(padded, formatVersion, body)[:cap(padded)], 2), changeCount, err
}
