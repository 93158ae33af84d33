// Package envelope gives stored bytes a checksum and a format version.
//
//	 0  checksum  u32  CRC32C of every later byte of the envelope
//	 4  length    u32  of the body
//	 8  version   u32
//	12  body
//
// Integers are little-endian. Files that operators read use the text form; see SealJSON.
package envelope

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

// HeaderSize is the number of bytes before the body.
const HeaderSize = 12

// ErrCorrupt reports an envelope that is incomplete or fails its checksum.
var ErrCorrupt = errors.New("corrupt data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends an envelope of body to buffer.
func Append(buffer []byte, version uint32, body []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, make([]byte, HeaderSize)...), body...)
	Seal(buffer[start:], version)
	return buffer
}

// Seal fills the first HeaderSize bytes of encoded, whose remainder is the body.
func Seal(encoded []byte, version uint32) {
	binary.LittleEndian.PutUint32(encoded[8:], version)
	sealBody(encoded, HeaderSize)
}

func sealBody(encoded []byte, headerSize int) {
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)-headerSize))
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
}

// Parse returns the body of the envelope at the start of data, aliasing it. An
// intact envelope with a version above maxVersion is an error, but not ErrCorrupt.
func Parse(data []byte, maxVersion uint32) (body []byte, err error) {
	if body, err = verifyBody(data, HeaderSize); err != nil {
		return nil, err
	}
	return body, checkVersion(GetVersion(data), maxVersion)
}

// GetVersion returns the version of an envelope that Parse has accepted.
func GetVersion(data []byte) uint32 { return binary.LittleEndian.Uint32(data[8:]) }

// UnversionedHeaderSize is the size of a header without the version field.
const UnversionedHeaderSize = 8

// SealUnversioned returns an envelope without the version field. A witness's
// file starts with one, and in version 1 it had no others.
func SealUnversioned(body []byte) []byte {
	encoded := append(make([]byte, UnversionedHeaderSize), body...)
	sealBody(encoded, UnversionedHeaderSize)
	return encoded
}

// ParseUnversioned is Parse for the result of SealUnversioned.
func ParseUnversioned(data []byte) (body []byte, err error) {
	return verifyBody(data, UnversionedHeaderSize)
}

func verifyBody(data []byte, headerSize int64) ([]byte, error) {
	if int64(len(data)) < headerSize {
		return nil, fmt.Errorf("%w: %d bytes are too few for a header", ErrCorrupt, len(data))
	}
	end := headerSize + int64(binary.LittleEndian.Uint32(data[4:]))
	if end > int64(len(data)) {
		return nil, fmt.Errorf("%w: %d of %d bytes are present", ErrCorrupt, len(data), end)
	}
	return data[headerSize:end], compareChecksums(crc32.Checksum(data[4:end], castagnoli), binary.LittleEndian.Uint32(data))
}

func compareChecksums(actual, expected uint32) error {
	if actual != expected {
		return fmt.Errorf("%w: checksum is %d, expected %d", ErrCorrupt, actual, expected)
	}
	return nil
}

func checkVersion(version, maxVersion uint32) error {
	if version > maxVersion {
		return fmt.Errorf("format version is %d, but this build reads up to version %d", version, maxVersion)
	}
	return nil
}

// textEnvelope is the text form of an envelope.
type textEnvelope struct {
	Version  uint32          `json:"version"`
	Checksum uint32          `json:"checksum"`
	Value    json.RawMessage `json:"value"`
}

// computeChecksum covers the decimal version, a colon, and the value as stored.
func (e *textEnvelope) computeChecksum() uint32 {
	return crc32.Update(crc32.Checksum(fmt.Appendf(nil, "%d:", e.Version), castagnoli), castagnoli, e.Value)
}

// SealJSON encodes value as one line of JSON, with its version and checksum.
func SealJSON(version uint32, value any) ([]byte, error) {
	encodedValue, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	sealed := textEnvelope{Version: version, Value: encodedValue}
	sealed.Checksum = sealed.computeChecksum()
	encoded, err := json.Marshal(sealed)
	return append(encoded, '\n'), err
}

// ParseJSON decodes the result of SealJSON into value. Its errors are those of Parse.
func ParseJSON(data []byte, maxVersion uint32, value any) error {
	var sealed textEnvelope
	if err := json.Unmarshal(data, &sealed); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err := compareChecksums(sealed.computeChecksum(), sealed.Checksum); err != nil {
		return err
	}
	if err := checkVersion(sealed.Version, maxVersion); err != nil {
		return err
	}
	if err := json.Unmarshal(sealed.Value, value); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
