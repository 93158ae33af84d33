package encodings

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"path"
	"reflect"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// binaryValues has a value of each of declarations.binaryTypes. A test finds one that is missing.
var binaryValues = []any{
	new(wire.Append), new(wire.AppendResult), new(wire.CloseProducer), new(wire.Commit), new(wire.CommitResult), new(wire.SegmentData), new(wire.Ship), new(wire.Ack),
	new(wire.ControlPart), new(wire.Cursor), new(wire.Signal), new(wire.Heartbeat), new(wire.LinkSelect), new(wire.ReadData),
	new(wire.LinkPart), new(record.Checkpoint), new(record.Consumer), new(record.Entry), new(record.Payload),
}

func formatValueType(value any) string {
	t := reflect.TypeOf(value).Elem()
	return strings.TrimPrefix(t.PkgPath(), internalPrefix) + "." + t.Name()
}

// fillValue derives each field from its path, so that a new field changes no other. A version.Cluster becomes active.
func fillValue(value reflect.Value, fieldPath string, active version.Cluster) {
	seed := uint64(crc32.ChecksumIEEE([]byte(fieldPath)))
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.Type() == reflect.TypeFor[version.Cluster]():
		value.SetUint(uint64(active))
	case value.CanUint():
		value.SetUint(seed)
	case value.CanInt():
		value.SetInt(int64(seed % 1000))
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString(fmt.Sprintf("%x", seed))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), fieldPath, active)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), fieldPath+"."+value.Type().Field(index).Name, active)
		}
	case kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), fmt.Sprint(fieldPath, index), active)
		}
	}
}

func newFilled[T any](active version.Cluster) (value T) {
	fillValue(reflect.ValueOf(&value).Elem(), "", active)
	return value
}

// addBinarySamples calls each method of binaryValues whose name starts with Append.
func (e entrySet) addBinarySamples(active version.Cluster) {
	for _, template := range binaryValues {
		value := reflect.New(reflect.TypeOf(template).Elem())
		fillValue(value.Elem(), "", active)
		for index := range value.NumMethod() {
			name, method := value.Type().Method(index).Name, value.Method(index)
			if !strings.HasPrefix(name, "Append") {
				continue
			}
			arguments := make([]reflect.Value, method.Type().NumIn())
			for index := range arguments {
				arguments[index] = reflect.New(method.Type().In(index)).Elem()
				fillValue(arguments[index], "argument", active)
			}
			encode := func() []byte { return bytes.Clone(method.Call(arguments)[0].Bytes()) }
			e.addBytes(formatValueType(template)+"."+name, encode())
			e.addFlagSamples(formatValueType(template)+"."+name, value.Elem(), encode)
		}
	}
	header := newFilled[record.Header](active)
	e.addBytes("protocol/record.Seal", record.Seal(append(make([]byte, record.HeaderSize), "body"...), header).Bytes)
	e.addBytes("storage/envelope.Append", envelope.Append(nil, 1, []byte("body")))
	e.addBytes("storage/envelope.SealUnversioned", envelope.SealUnversioned([]byte("body")))
	document, _ := envelope.SealJSON(1, "value")
	e.addBytes("storage/envelope.SealJSON", document)
}

// addFlagSamples clears each encoded bool field of value in turn. With all of them set, two could be swapped unnoticed.
func (e entrySet) addFlagSamples(name string, value reflect.Value, encode func() []byte) {
	if value.Kind() != reflect.Struct {
		return
	}
	filled := encode()
	for index := range value.NumField() {
		field := value.Field(index)
		if field.Kind() != reflect.Bool || !field.CanSet() {
			continue
		}
		field.SetBool(false)
		if cleared := encode(); !bytes.Equal(cleared, filled) {
			e[name+"."+value.Type().Field(index).Name] = fmt.Sprintf("cleared sha256 %x", sha256.Sum256(cleared))
		}
		field.SetBool(true)
	}
}

// addTextSamples has the values inside JSON strings that no declaration shows.
func (e entrySet) addTextSamples(t *testing.T) {
	for _, key := range topology.PolicyKeys {
		e["protocol/topology.PolicyKeys."+key] = "key"
	}
	for right := topology.Rights(1); right&topology.AllRights != 0; right <<= 1 {
		text, err := right.MarshalText()
		require.NoError(t, err)
		e[fmt.Sprintf("protocol/topology.Rights.MarshalText.%d", uint8(right))] = "text " + string(text)
	}
	var inventory wire.Inventory
	inventory.Set(wire.BucketCount+5, 7)
	digests, err := inventory.NewPoll(0).Digests.MarshalText()
	require.NoError(t, err)
	e["protocol/wire.Digests.MarshalText"] = fmt.Sprintf("sha256 %x", sha256.Sum256(digests))
}

func (e entrySet) addBytes(name string, data []byte) { e[name] = fmt.Sprintf("bytes %x", data) }

// addPostgresSamples has a record of each kind.
func (e entrySet) addPostgresSamples() {
	database := walformat.Database{SystemID: 7, SegmentBytes: 1 << 20}
	cursor := logview.Cursor{
		Database: database, Next: walformat.Position{Timeline: 2, LSN: 3 << 20}, Offset: 9, HistoryFile: []byte("history"),
		State: "{}", Fence: logview.Fence{Timeline: 1, Time: 5},
	}
	records, _ := cursor.Advance(new([]byte), []byte("wal"))
	records = append(records, logview.EncodeFence(database, logview.Fence{Timeline: 1}))
	records = append(records, logview.EncodeMarker(database, logview.KindLift, 1))
	cursor.IsCompressing = true
	compressed, _ := cursor.Advance(new([]byte), make([]byte, 1000))
	// The block after the header depends on the compressor's release and on the processor.
	for index, encoded := range append(records, compressed[0][:logview.HeaderBytes]) {
		e.addBytes(fmt.Sprintf("postgres/logview.record%d", index), encoded)
	}
}

// addDirectorySamples has the digest of each file of a node that was killed with two logs, each with log in its journal.
func (e entrySet) addDirectorySamples(t *testing.T, active version.Cluster) {
	memory := vfs.NewMemory(0)
	store, err := wal.OpenStore(wal.Options{FS: memory, Directory: "/data", ReserveBytes: 1 << 20, JournalBytes: 64 << 10})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	store.GetMetadata().SetClusterVersion(active)
	require.NoError(t, store.GetMetadata().Commit(wal.MetadataValues{"key": json.RawMessage("1")}))
	named, err := store.CreateLog(5)
	require.NoError(t, err)
	for _, log := range []*wal.Log{store.ListLogs()[0], named} {
		writeSampleLog(t, store, log)
	}
	e.addFileDigests(t, memory, "/data")
}

func (e entrySet) addFileDigests(t *testing.T, memory vfs.FS, name string) {
	if children, err := memory.List(name); err == nil {
		for _, child := range children {
			e.addFileDigests(t, memory, path.Join(name, child))
		}
		return
	}
	content, err := vfs.ReadFile(memory, name)
	require.NoError(t, err)
	content = bytes.TrimRight(content, "\x00") // Preallocated space is no part of a format.
	if len(content) > 0 {
		e["storage/wal"+name] = fmt.Sprintf("sha256 %x", sha256.Sum256(content))
	}
}

func writeSampleLog(t *testing.T, store *wal.Store, log *wal.Log) {
	var last record.Batch
	appendBatch := func(kind record.Kind, recordCount int, body []byte) {
		header := record.Header{
			Kind: kind, RecordCount: recordCount, Term: 1, Start: last.End(), UnixNano: 1, PreviousChecksum: last.Checksum,
		}
		last = record.Seal(append(make([]byte, record.HeaderSize), body...), header)
		require.NoError(t, log.Append(last.Bytes))
	}
	payload := record.Payload(nil).AppendRecord([]byte("data"))
	entry := record.Entry{Producer: ids.ProducerID{1}, Sequence: 1, RecordCount: 1, Payload: payload}
	var terms record.TermHistory
	for range 2 {
		appendBatch(record.KindCheckpoint, 0, (&record.Checkpoint{Terms: terms}).AppendTo(nil))
		require.NoError(t, log.Flush())
		appendBatch(record.KindRecords, 1, entry.AppendTo(nil))
		require.NoError(t, log.Flush())
		terms = log.GetState().Terms
	}
	require.NoError(t, log.RecordSaved(last.End()))
	appendBatch(record.KindRecords, 1, entry.AppendTo(nil))
	write := log.StartJournalWrite()
	for hasWork := write == nil; hasWork; { // The first attempt asks for the journal.
		var err error
		hasWork, err = store.Maintain()
		require.NoError(t, err)
	}
	if write == nil {
		write = log.StartJournalWrite()
	}
	require.NoError(t, write.Execute())
}
