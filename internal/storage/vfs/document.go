package vfs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrCorrupt reports a document that is malformed or fails its checksum.
var ErrCorrupt = errors.New("corrupt document")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// document is the stored envelope of a value.
type document struct {
	Version  int             `json:"version"`
	Checksum uint32          `json:"checksum"`
	Value    json.RawMessage `json:"value"`
}

// computeChecksum returns the CRC32C of the decimal version, a colon, and the
// value as stored.
func (d *document) computeChecksum() uint32 {
	return crc32.Update(crc32.Checksum(fmt.Appendf(nil, "%d:", d.Version), castagnoli), castagnoli, d.Value)
}

// WriteDocument atomically and durably stores value as versioned, checksummed
// JSON.
func WriteDocument(fileSystem FS, path string, version int, value any) error {
	encodedValue, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	envelope := document{Version: version, Value: encodedValue}
	envelope.Checksum = envelope.computeChecksum()
	var encoded bytes.Buffer
	if err := json.NewEncoder(&encoded).Encode(envelope); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFileAtomic(fileSystem, path, encoded.Bytes())
}

// ReadDocument decodes into value what WriteDocument stored with the same
// version. An intact document of another version is an error, but not
// ErrCorrupt.
func ReadDocument(fileSystem FS, path string, version int, value any) error {
	encoded, err := ReadFile(fileSystem, path)
	if err != nil {
		return err
	}
	var envelope document
	if err := json.Unmarshal(encoded, &envelope); err != nil {
		return fmt.Errorf("%w %s: %w", ErrCorrupt, path, err)
	}
	if actual := envelope.computeChecksum(); actual != envelope.Checksum {
		return fmt.Errorf("%w %s: checksum is %d, expected %d", ErrCorrupt, path, actual, envelope.Checksum)
	}
	if envelope.Version != version {
		return fmt.Errorf("%s has format version %d, but this build reads version %d", path, envelope.Version, version)
	}
	if err := json.Unmarshal(envelope.Value, value); err != nil {
		return fmt.Errorf("%w %s: %w", ErrCorrupt, path, err)
	}
	return nil
}
