package archive

import (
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
