package vfs

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/storage/envelope"
)

// WriteDocument atomically and durably stores value as versioned, checksummed
// JSON.
func WriteDocument(fileSystem FS, path string, version uint32, value any) error {
	encoded, err := envelope.SealJSON(version, value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFileAtomic(fileSystem, path, encoded)
}

// ReadDocument decodes into value what WriteDocument stored with a version up
// to maxVersion. It returns envelope.ErrCorrupt for a damaged document.
func ReadDocument(fileSystem FS, path string, maxVersion uint32, value any) error {
	encoded, err := ReadFile(fileSystem, path)
	if err != nil {
		return err
	}
	if err := envelope.ParseJSON(encoded, maxVersion, value); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
