package archive

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	keyFilePrefix = "epochlog-archive-key-1:"
	secretBytes   = 32
)

// ErrNoKey reports an encryption key that no file of the settings has. It says nothing about the object.
var ErrNoKey = errors.New("missing encryption key")

// Key is a secret from which the key of each object is derived.
type Key struct{ secret []byte }

// GenerateKey returns a new key, and the content of its file.
func GenerateKey() (key Key, content []byte) {
	key.secret = make([]byte, secretBytes)
	_, _ = rand.Read(key.secret) // It never returns an error.
	return key, fmt.Appendf(nil, "%s%s:%x\n", keyFilePrefix, key.GetID(), key.secret)
}

// ReadKey reads a key's file. No error quotes its content.
func ReadKey(path string) (Key, error) {
	content, err := pki.ReadKeyFile(path)
	if err != nil {
		return Key{}, err
	}
	fields, hasPrefix := bytes.CutPrefix(bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\uFEFF"))), []byte(keyFilePrefix))
	id, encoded, _ := bytes.Cut(fields, []byte(":"))
	secret, err := hex.DecodeString(string(encoded))
	if key := (Key{secret}); hasPrefix && err == nil && len(secret) == secretBytes && key.GetID() == topology.ArchiveKeyID(id) {
		return key, nil
	}
	return Key{}, fmt.Errorf("%s is not an intact file from `epochlog archive key create`", path)
}

func (k Key) derive(purpose string, byteCount int) []byte {
	derived, _ := hkdf.Expand(sha256.New, k.secret, purpose, byteCount) // It fails only for a much longer output.
	return derived
}

// GetID returns the public name of the key. A wrong key thus cannot pass for a damaged object.
func (k Key) GetID() topology.ArchiveKeyID {
	return topology.ArchiveKeyID(hex.EncodeToString(k.derive("id", topology.ArchiveKeyIDDigits/2)))
}

// keyring holds the keys of a settings file. It is safe for concurrent use.
type keyring struct {
	settingsPath string
	// keys maps a topology.ArchiveKeyID to its Key.
	keys sync.Map
}

// findKey reads the files again if it lacks the key, so that a new one needs no restart.
func (r *keyring) findKey(id topology.ArchiveKeyID) (Key, error) {
	if key, isKnown := r.keys.Load(id); isKnown {
		return key.(Key), nil
	}
	settings, failures := ReadSettings(r.settingsPath)
	for _, path := range settings.KeyFiles {
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(r.settingsPath), path)
		}
		key, err := ReadKey(path)
		if err == nil && key.GetID() == id {
			r.keys.Store(id, key)
			return key, nil
		}
		failures = errors.Join(failures, err)
	}
	remedy := "add its file to key_files in " + r.settingsPath
	if r.settingsPath == "" {
		remedy = "pass --archive-settings, with a file whose key_files has it"
	}
	if failures != nil {
		// The cause is not wrapped, since a key file that is unreadable must not pass for an object that is.
		remedy += " (" + failures.Error() + ")"
	}
	return Key{}, fmt.Errorf("%w %s; %s", ErrNoKey, id, remedy)
}
