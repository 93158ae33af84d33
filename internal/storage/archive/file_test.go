package archive

import (
	"cmp"
	"os"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// An NFS client repeats a link whose response was lost, and gets EEXIST.
func TestCommitAcceptsOnlyItsOwnExistingLink(t *testing.T) {
	store := &fileStore{root: t.TempDir()}
	createUpload := func() *fileUpload {
		upload := store.Create(t.Context(), "object").(*fileUpload)
		_, err := upload.Write([]byte("content"))
		require.NoError(t, err)
		return upload
	}
	first, second := createUpload(), createUpload()
	require.NoError(t, os.Link(first.file.Name(), store.getPath("object")))
	require.NoError(t, first.Commit())
	require.ErrorIs(t, second.Commit(), ErrExists)
}

func TestFileThatIsDamagedOnItsWayGetsNoKey(t *testing.T) {
	for name, damagedOffset := range map[string]int64{"first sync": 10, "last sync": fileSyncBytes + 10} {
		t.Run(name, func(t *testing.T) {
			store := &fileStore{root: t.TempDir()}
			upload := store.Create(t.Context(), "object").(*fileUpload)
			upload.output = &damagingWriter{upload.file, damagedOffset}
			_, firstError := upload.Write(make([]byte, fileSyncBytes))
			_, secondError := upload.Write(make([]byte, 100))
			require.ErrorIs(t, cmp.Or(firstError, secondError, upload.Commit()), ErrDamaged)
			_, err := store.Read(t.Context(), "object", 0, make([]byte, 1))
			require.ErrorIs(t, err, ErrNotFound)
		})
	}
}

// damagingWriter flips a bit of the byte at offset.
type damagingWriter struct {
	file   *os.File
	offset int64
}

func (w *damagingWriter) Write(data []byte) (int, error) {
	if data = append([]byte(nil), data...); w.offset >= 0 && w.offset < int64(len(data)) {
		data[w.offset] ^= 1
	}
	w.offset -= int64(len(data))
	return w.file.Write(data)
}
