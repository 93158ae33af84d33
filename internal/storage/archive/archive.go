// Package archive keeps finished segments of a log in an object store, and reads them back.
// docs/internals/formats.md describes the objects, and journal/archive.md the reasons.
//
// These invariants hold at every moment, for any number of uploaders:
//
//   - An object is written once, conditionally, and holds saved log only.
//   - A segment's name ends a prefix of the log: it has the last batch's term and checksum.
//     So the branches that an override leaves share no name, and a term history selects one.
//   - An uploader commits its segments in order, and older log in reverse order, so a crash leaves no hole.
//   - The history of a term is stored before any segment that ends in it.
//   - No segment needs another object to be read, and the uploader writes every other object
//     again if it is lost. A key that is not ours is ignored.
//   - Every key names its cluster and its log, so two logs write and delete no object in common,
//     except that each may write the proposal of ids.DefaultLog.
package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const (
	// FormatVersion covers the keys and the documents.
	FormatVersion = 4
	// An earlier build ignores the keys of these documents.
	cancellationFormatVersion, proposalFormatVersion = 3, 4
	// documentFormatVersion is that of every other document. Every term stores one, so a build of an earlier
	// version refuses the archive. A build that ignores cancellations only misses a second loss in a gap.
	documentFormatVersion = 2
	// segmentFormatVersion covers the object of a segment, and settingsFormatVersion the settings file.
	segmentFormatVersion, settingsFormatVersion = 1, 1
	// encryptedIndexVersion is that of an index which starts with the end of the log's plaintext. An earlier build refuses it.
	encryptedIndexVersion = 2

	// maxDocumentBytes holds the history of 200,000 terms.
	maxDocumentBytes = 16 << 20
)

// Archive is the part of a store that belongs to one log of one cluster. It is safe for concurrent use.
type Archive struct {
	Identity
	// Suspects, which may be nil, gets the range of each failed read unless it is full. Set it, and Stalls, before the first read.
	Suspects chan<- ids.Range
	Stalls   *Stalls
	store    Store
	// isOwn is true for the archive of the caller's cluster. No other is ever written to.
	isOwn bool
	// isProposed is true if it was opened before the configuration had an ID.
	isProposed bool
	// fingerprint is that of the store in which the identity was last confirmed.
	fingerprint string
	// plaintextEnd is that of topology.Archive. isPlaintextEndStored is true if it is from a segment's index.
	plaintextEnd         atomic.Pointer[ids.Offset]
	isPlaintextEndStored bool

	mutex sync.Mutex
	// indexes holds the segments that were read last.
	indexes []*segmentIndex
}

func getLogDirectory(cluster ids.ClusterID, log ids.LogID) string {
	return fmt.Sprintf("%s/log-%d", cluster, log)
}

func writeDocument(ctx context.Context, store Store, key string, value any) error {
	return writeVersionedDocument(ctx, store, key, documentFormatVersion, value)
}

func writeVersionedDocument(ctx context.Context, store Store, key string, version uint32, value any) error {
	encoded, err := envelope.SealJSON(version, value)
	if err != nil {
		return err
	}
	if err := createObject(ctx, store, key, encoded); err != nil {
		return documentWriteError{err}
	}
	return nil
}

// documentWriteError marks the failure to store a document, after which listings and reads may still work.
type documentWriteError struct{ error }

func (e documentWriteError) Unwrap() error { return e.error }

func ignoreExisting(err error) error {
	if errors.Is(err, ErrExists) {
		return nil
	}
	return err
}

func readDocument(ctx context.Context, store Store, key string, value any) error {
	for size := 4 << 10; ; size *= 16 {
		buffer := make([]byte, size)
		byteCount, err := store.Read(ctx, key, 0, buffer)
		if err != nil {
			return err
		}
		if byteCount < size || size >= maxDocumentBytes {
			return describeEnvelopeError(key, envelope.ParseJSON(buffer[:byteCount], FormatVersion, value))
		}
	}
}

func describeEnvelopeError(key string, err error) error {
	if errors.Is(err, envelope.ErrCorrupt) {
		return fmt.Errorf("%w %s: %w", ErrDamaged, key, err)
	} else if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	return nil
}
