package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Anyone who can write to the store can add an unencrypted object. The cluster knows the offset from which it has stored none.
// A reader without the cluster takes that from the index of the last encrypted segment, which cannot be changed without the key.

// SetPlaintextEnd makes the readers of a ignore every unencrypted segment that ends after end, unless that is nil.
func (a *Archive) SetPlaintextEnd(end *ids.Offset) { a.plaintextEnd.Store(end) }

// AdmitsPlaintext reports whether an unencrypted object with the record at offset can be the cluster's own.
func (l *Log) AdmitsPlaintext(offset ids.Offset) bool {
	end := l.archive.plaintextEnd.Load()
	return end == nil || offset < *end
}

// checkEncryption returns errForeignKey for a segment that lacks the encryption of its log. Only the cluster can tell that
// from the end of archive_key, so any other reader gets an error that it cannot skip.
func (l *Log) checkEncryption(segment *Segment) error {
	switch {
	case segment.KeyID != "" || segment.End.Offset == 0 || l.AdmitsPlaintext(segment.End.Offset-1):
		return nil
	case !l.archive.isPlaintextEndStored:
		return errForeignKey
	default:
		return fmt.Errorf("%s is not encrypted, although the log was from offset %d on, so someone without the key may have stored it. "+
			"Move it away or, if archive_key was unset, add accept_unencrypted = true to the archive's settings file",
			segment.Key, *l.archive.plaintextEnd.Load())
	}
}

// loadPlaintextEnd applies the offset in the store to s, whose Last is set. It does nothing for a reader without keys.
func (s *Snapshot) loadPlaintextEnd(ctx context.Context) error {
	encrypting, canDecrypt := s.archive.store.(encryptingStore)
	if !canDecrypt {
		return nil
	}
	settings, err := ReadSettings(encrypting.keys.settingsPath)
	if err != nil || len(settings.KeyFiles) == 0 || settings.AcceptsUnencrypted {
		return err
	}
	x, err := s.findAuthenticIndex(ctx)
	if err != nil || x == nil {
		return err
	}
	s.archive.SetPlaintextEnd(x.plaintextEnd)
	s.archive.isPlaintextEndStored = true
	return nil
}

// CheckEncryption fails if Last lacks the encryption of its log. It precedes any use of the log's records, and concerns no other log.
func (s *Snapshot) CheckEncryption() error { return s.checkEncryption(&s.Last) }

// findAuthenticIndex returns that of the last encrypted segment that can be read, or nil. It lists the log only if that is not Last.
func (s *Snapshot) findAuthenticIndex(ctx context.Context) (*segmentIndex, error) {
	if x, err := s.readFirstAuthentic(ctx, []Segment{s.Last}); x != nil || err != nil {
		return x, err
	}
	var encrypted []Segment
	for segment, err := range s.ListSegments(ctx, 0) {
		if err != nil {
			return nil, err
		} else if segment.KeyID != "" && segment.Key != s.Last.Key {
			encrypted = append(encrypted, segment)
		}
	}
	slices.Reverse(encrypted)
	return s.readFirstAuthentic(ctx, encrypted)
}

func (s *Snapshot) readFirstAuthentic(ctx context.Context, segments []Segment) (*segmentIndex, error) {
	missingKeys := map[topology.ArchiveKeyID]bool{"": true}
	for _, segment := range segments {
		if missingKeys[segment.KeyID] || segment.IsCold {
			continue
		}
		switch x, err := s.archive.readIndex(ctx, segment); {
		case errors.Is(err, ErrNoKey):
			missingKeys[segment.KeyID] = true
		case !isUnreadable(err):
			return x, err
		}
	}
	return nil, nil //nolint:nilnil // The archive may precede the key.
}
