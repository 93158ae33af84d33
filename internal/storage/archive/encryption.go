package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/minio/sio"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	encryptedExtension = ".dare"
	// DARE 2.0 seals each payload by itself, which permits a ranged read.
	payloadBytes = 64 << 10
	packageBytes = payloadBytes + 32
)

// FormatEncryptedKey returns the key under which a store of OpenStore encrypts an object with id. That is key itself if id is empty.
func FormatEncryptedKey(key string, id topology.ArchiveKeyID) string {
	if id == "" {
		return key
	}
	return key + "." + string(id) + encryptedExtension
}

// ParseEncryptedKey is the inverse of FormatEncryptedKey.
func ParseEncryptedKey(key string) (plainKey string, id topology.ArchiveKeyID) {
	stem, isEncrypted := strings.CutSuffix(key, encryptedExtension)
	if index := strings.LastIndexByte(stem, '.'); isEncrypted && index >= 0 {
		if id = topology.ArchiveKeyID(stem[index+1:]); id.IsValid() {
			return stem[:index], id
		}
	}
	return key, ""
}

// encryptingStore encrypts the objects whose keys are from FormatEncryptedKey. Its offsets and sizes are those of the plaintext.
type encryptingStore struct {
	Store
	keys *keyring
}

// CheckKey returns ErrNoKey unless store can encrypt with id, or that is empty.
func CheckKey(store Store, id topology.ArchiveKeyID) error {
	encrypting, canEncrypt := store.(encryptingStore)
	if id == "" {
		return nil
	} else if !canEncrypt {
		return fmt.Errorf("%w %s; the store has no settings", ErrNoKey, id)
	}
	_, err := encrypting.keys.findKey(id)
	return err
}

func (s encryptingStore) createRoot() error { return createRoot(s.Store) }

// newConfig derives a key from the object's name, so that no object verifies under the name of another.
func (s encryptingStore) newConfig(key string, id topology.ArchiveKeyID) (sio.Config, error) {
	master, err := s.keys.findKey(id)
	if err != nil {
		return sio.Config{}, err
	}
	return sio.Config{MinVersion: sio.Version20, MaxVersion: sio.Version20, Key: master.derive("object "+key, secretBytes)}, nil
}

func (s encryptingStore) Create(ctx context.Context, key string) Upload {
	_, id := ParseEncryptedKey(key)
	if id == "" {
		return s.Store.Create(ctx, key)
	}
	config, err := s.newConfig(key, id)
	if err != nil {
		return &encryptedUpload{err: err}
	}
	upload := &encryptedUpload{stored: s.Store.Create(ctx, key)}
	upload.writer, upload.err = sio.EncryptWriter(struct{ io.Writer }{upload.stored}, config)
	return upload
}

// encryptedUpload has no stored upload if its key is missing, and no writer once it is sealed.
type encryptedUpload struct {
	stored Upload
	writer io.WriteCloser
	err    error
}

func (u *encryptedUpload) Write(data []byte) (byteCount int, err error) {
	if u.err == nil {
		byteCount, u.err = u.writer.Write(data)
	}
	return byteCount, u.err
}

// seal writes the last package, which marks the end.
func (u *encryptedUpload) seal() error {
	if u.err == nil && u.writer != nil {
		u.err, u.writer = u.writer.Close(), nil
	}
	return u.err
}

func (u *encryptedUpload) Flush() error {
	if err := u.seal(); err != nil {
		return err
	}
	return u.stored.Flush()
}

func (u *encryptedUpload) Commit() error {
	if err := u.seal(); err != nil {
		return err
	}
	return u.stored.Commit()
}

func (u *encryptedUpload) Abort() {
	if u.stored != nil {
		u.stored.Abort()
	}
}

var ciphertextBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (s encryptingStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	_, id := ParseEncryptedKey(key)
	if id == "" {
		return s.Store.Read(ctx, key, offset, buffer)
	}
	config, err := s.newConfig(key, id)
	if err != nil {
		return 0, err
	}
	first, end := offset/payloadBytes, (offset+int64(len(buffer))+payloadBytes-1)/payloadBytes
	pooled, ciphertextBytes := ciphertextBuffers.Get().(*bytes.Buffer), int(end-first)*packageBytes
	pooled.Grow(ciphertextBytes)
	ciphertext := pooled.AvailableBuffer()[:ciphertextBytes]
	byteCount, err := s.Store.Read(ctx, key, first*packageBytes, ciphertext)
	if err != nil {
		return 0, err // The store may still write to the buffer, so it is not reused.
	}
	defer ciphertextBuffers.Put(pooled)
	config.SequenceNumber = uint32(first)
	if byteCount, err = decryptRange(ciphertext[:byteCount], config, offset%payloadBytes, buffer); err != nil {
		return 0, fmt.Errorf("%w %s: it fails authentication, so it was changed after its encryption: %w", ErrDamaged, key, err)
	}
	return byteCount, nil
}

// decryptRange fills buffer from the byte skippedBytes of whole packages. It returns less only at the object's end.
func decryptRange(ciphertext []byte, config sio.Config, skippedBytes int64, buffer []byte) (byteCount int, err error) {
	if len(ciphertext) == 0 {
		return 0, nil
	}
	reader, err := sio.DecryptReader(bytes.NewReader(ciphertext), config)
	if err == nil {
		_, err = io.CopyN(io.Discard, reader, skippedBytes)
	}
	if err == nil {
		byteCount, err = io.ReadFull(reader, buffer)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // An end without the last package is a sio.Error.
		return byteCount, nil
	}
	return byteCount, err
}

func (s encryptingStore) List(ctx context.Context, directory, after string, limit int) ([]Entry, error) {
	entries, err := s.Store.List(ctx, directory, after, limit)
	for index, entry := range entries {
		if _, id := ParseEncryptedKey(entry.Key); id != "" {
			plaintextBytes, _ := sio.DecryptedSize(uint64(entry.ByteCount)) // An impossible size gives 0, which no such object has.
			entries[index].ByteCount = int64(plaintextBytes)
		}
	}
	return entries, err
}
