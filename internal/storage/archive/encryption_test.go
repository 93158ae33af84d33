package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

type encryptionFixture struct {
	Store
	root, keyPath string
	id            topology.ArchiveKeyID
	keyContent    []byte
}

// newEncryptionFixture lists a key file in the settings, and leaves it to installKey to write that.
func newEncryptionFixture(t testing.TB) *encryptionFixture {
	key, content := GenerateKey()
	settingsPath := filepath.Join(t.TempDir(), "archive.toml")
	f := &encryptionFixture{root: t.TempDir(), keyPath: filepath.Join(filepath.Dir(settingsPath), "a.key"), id: key.GetID(), keyContent: content}
	require.NoError(t, os.WriteFile(settingsPath, []byte("version = 1\nkey_files = ['a.key']\n"), 0o600))
	var err error
	f.Store, err = OpenStore("file://"+f.root, StoreOptions{SettingsPath: settingsPath})
	require.NoError(t, err)
	return f
}

func (f *encryptionFixture) installKey(t testing.TB) *encryptionFixture {
	require.NoError(t, os.WriteFile(f.keyPath, f.keyContent, 0o600))
	return f
}

func generateBytes(count int) []byte {
	content := make([]byte, count)
	_, _ = rand.Read(content)
	return content
}

func TestEncryptedObjectIsReadInAnyRange(t *testing.T) {
	f := newEncryptionFixture(t).installKey(t)
	edges := []int{0, 1, payloadBytes - 1, payloadBytes, payloadBytes + 1, 2 * payloadBytes, 3*payloadBytes + 7}
	for _, size := range edges[1:] {
		key, content := FormatEncryptedKey(fmt.Sprint(size, "/object"), f.id), generateBytes(size)
		require.NoError(t, createObject(t.Context(), f, key, content))
		stored, err := os.ReadFile(filepath.Join(f.root, key))
		require.NoError(t, err)
		require.Equal(t, "the store has the plaintext", size > 16 && bytes.Contains(stored, content[:16]), false)
		entries, err := f.List(t.Context(), fmt.Sprint(size), "", 2)
		require.NoError(t, err)
		require.Equal(t, "listed size", entries[0].ByteCount, int64(size))
		for _, offset := range edges {
			for _, length := range edges {
				buffer := make([]byte, length)
				byteCount, err := f.Read(t.Context(), key, int64(offset), buffer)
				if err != nil || !bytes.Equal(buffer[:byteCount], content[min(offset, size):min(offset+length, size)]) {
					t.Fatalf("reading %d bytes at %d of %d returned %d bytes that differ, or the error %v", length, offset, size, byteCount, err)
				}
			}
		}
	}
}

func TestChangedEncryptedObjectIsDamaged(t *testing.T) {
	f := newEncryptionFixture(t).installKey(t)
	read := func(key string) []byte {
		stored, err := os.ReadFile(filepath.Join(f.root, key))
		require.NoError(t, err)
		return stored
	}
	key, otherKey, content := FormatEncryptedKey("a/one", f.id), FormatEncryptedKey("a/two", f.id), generateBytes(2*payloadBytes+100)
	require.NoError(t, errors.Join(createObject(t.Context(), f, key, content), createObject(t.Context(), f, otherKey, content)))
	intact := read(key)
	flipped := bytes.Clone(intact)
	flipped[packageBytes+50] ^= 1
	for name, changed := range map[string][]byte{
		"a flipped bit": flipped, "another object": read(otherKey), "no last package": intact[:2*packageBytes], "no last byte": intact[:len(intact)-1],
		"swapped packages": bytes.Join([][]byte{intact[packageBytes : 2*packageBytes], intact[:packageBytes], intact[2*packageBytes:]}, nil),
		"the plaintext":    content,
	} {
		path := filepath.Join(f.root, key)
		require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, changed, 0o600)))
		if _, err := f.Read(t.Context(), key, 0, make([]byte, 2*len(content))); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gives the error %v, expected ErrDamaged", name, err)
		}
	}
}

func TestMissingKeyIsNoFaultOfAnObject(t *testing.T) {
	f := newEncryptionFixture(t)
	key := FormatEncryptedKey("a/one", f.id)
	_, otherContent := GenerateKey()
	typo := bytes.Clone(f.keyContent)
	copy(typo[len(typo)-9:], "00000000")
	for name, content := range map[string][]byte{"no file": nil, "another key": otherContent, "a changed key": typo} {
		if err := os.RemoveAll(f.keyPath); content != nil {
			require.NoError(t, errors.Join(err, os.WriteFile(f.keyPath, content, 0o600)))
		}
		_, readError := f.Read(t.Context(), key, 0, make([]byte, 1))
		for _, err := range []error{readError, createObject(t.Context(), f, key, []byte("record")), CheckKey(f.Store, f.id)} {
			if !errors.Is(err, ErrNoKey) || isUnreadable(err) || isReadRefusal(err) || !strings.Contains(err.Error(), string(f.id)) {
				t.Errorf("%s gives the error %v, expected only ErrNoKey with the ID", name, err)
			}
		}
	}
	isFound, err := hasObjects(t.Context(), f, "a")
	require.Equal(t, "an object was stored", isFound || err != nil, false)

	require.NoError(t, os.WriteFile(f.keyPath, fmt.Appendf(nil, "\uFEFF%s\r\n", bytes.TrimSpace(f.keyContent)), 0o600))
	require.NoError(t, createObject(t.Context(), f, key, []byte("record")))
}

// The fixture was written by the first build with encryption.
func TestStoredEncryptedObjectOpens(t *testing.T) {
	f := newEncryptionFixture(t)
	var err error
	f.keyContent, err = os.ReadFile("testdata/encrypted/test.key")
	require.NoError(t, err)
	master, err := ReadKey(f.installKey(t).keyPath)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(f.root, os.DirFS("testdata/encrypted/store")))
	buffer := make([]byte, 100)
	byteCount, err := f.Read(t.Context(), FormatEncryptedKey("a/object", master.GetID()), 0, buffer)
	require.NoError(t, err)
	require.Equal(t, "content", string(buffer[:byteCount]), "a record")
}

func BenchmarkEncryption(b *testing.B) {
	f, content := newEncryptionFixture(b).installKey(b), generateBytes(16<<20)
	for name, id := range map[string]topology.ArchiveKeyID{"plain": "", "encrypted": f.id} {
		key := FormatEncryptedKey("a/object", id)
		b.Run(name+"/write", func(b *testing.B) {
			for b.SetBytes(int64(len(content))); b.Loop(); {
				require.NoError(b, errors.Join(f.Delete(b.Context(), key), createObject(b.Context(), f, key, content)))
			}
		})
		b.Run(name+"/read", func(b *testing.B) {
			for b.SetBytes(maxChunkBytes); b.Loop(); {
				_, err := f.Read(b.Context(), key, 1000, content[:maxChunkBytes])
				require.NoError(b, err)
			}
		})
	}
}

func TestUnencryptedSegmentAfterThePlaintextEndIsIgnored(t *testing.T) {
	f := newFixture(t, new(MemoryStore))
	f.appendSegments(4, 3, 100)
	f.upload(NewUploader(nil))
	segments := f.listSegments()
	for _, end := range []ids.Offset{segments[1].End.Offset, segments[2].End.Offset - 1} {
		f.archive.SetPlaintextEnd(&end)
		require.Equal(t, "the segments", f.listSegments(), segments[:2])
	}
	f.archive.SetPlaintextEnd(nil)
	require.Equal(t, "the segments without archive_key", f.listSegments(), segments)
}

func TestReaderWithoutTheClusterRefusesPlaintextAfterTheKey(t *testing.T) {
	store := newEncryptionFixture(t).installKey(t)
	f, uploader := newFixture(t, store.Store), NewUploader(nil)
	readRanges := func() error {
		snapshot, err := ReadSnapshot(t.Context(), store.Store, Selector{})
		if err == nil {
			_, _, err = snapshot.ListRanges(t.Context())
		}
		return err
	}
	upload := func(id topology.ArchiveKeyID, end *ids.Offset) {
		f.task.KeyID = id
		f.archive.SetPlaintextEnd(end)
		f.appendSegments(2, 3, 100)
		f.upload(uploader)
	}
	upload("", nil)
	upload(store.id, nil) // As 0.4.0 stores them.
	upload("", nil)
	require.NoError(t, readRanges())
	upload(store.id, new(f.log.GetState().End.Offset))
	require.NoError(t, readRanges())
	f.requireRead(f.getArchivedLog(), 0, f.log.GetState().End.Offset)

	// Neither an encrypted segment in its place, nor one after it that fails authentication, hides the forgery.
	segments := f.listSegments()
	replacedPath, lastPath := filepath.Join(store.root, segments[6].Key), filepath.Join(store.root, segments[7].Key)
	forgedPath, _ := ParseEncryptedKey(replacedPath)
	require.NoError(t, os.WriteFile(forgedPath, []byte("forged"), 0o600))
	require.ErrorContains(t, readRanges(), "is not encrypted")
	require.NoError(t, os.Remove(forgedPath))
	upload("", nil)
	require.NoError(t, os.WriteFile(lastPath, generateBytes(2000), 0o600))
	require.ErrorContains(t, readRanges(), "accept_unencrypted = true")
	cluster, err := ReadCluster(t.Context(), store.Store, "") // The store's other logs do not depend on this one.
	require.NoError(t, err)
	require.ErrorContains(t, cluster.Logs[0].CheckEncryption(), "is not encrypted")

	settings := []byte("version = 1\nkey_files = ['a.key']\naccept_unencrypted = true\n")
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(store.keyPath), "archive.toml"), settings, 0o600))
	require.NoError(t, readRanges())
}

func TestReaderWithAKeyRefusesAnArchiveThatWasReplacedByPlaintext(t *testing.T) {
	store := newEncryptionFixture(t).installKey(t)
	f := newFixture(t, store.Store)
	f.appendSegments(2, 3, 100)
	f.upload(NewUploader(nil)) // This is all that remains once the encrypted segments are deleted.
	var failure error
	if _, err := ReadSnapshot(t.Context(), store.Store, Selector{}); err == nil {
		failure = errors.New("the archive is accepted")
	}
	knownbug.ExpectFailure(t, "Without the cluster, a wholly replaced archive looks unencrypted", "is accepted", failure)
}
