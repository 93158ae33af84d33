package archiver

import (
	"crypto/rand"
	"io/fs"
	"log/slog"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func TestNodeThatMayNotWriteSaysSoAndIsNotElected(t *testing.T) {
	f, store, worker := newFixture(), new(archive.MemoryStore), NewWorker(slog.New(slog.DiscardHandler))
	_, err := archive.Create(t.Context(), store, archive.Identity{ID: "store"})
	require.NoError(t, err)
	f.Members[remote].Stored = nil
	access := &archive.Access{Lifetime: t.Context(), GenerateID: rand.Text, OpenStore: func(string) (archive.Store, error) { return store, nil }}
	for _, test := range []struct {
		commitError error
		uploader    string
	}{{fs.ErrPermission, "synchronous"}, {nil, "local"}} {
		store.Intercept = func(operation, _ string) error {
			if operation == "commit" {
				return test.commitError
			}
			return nil
		}
		for _, job := range worker.TakeJobs(f.now, &Local{Configuration: f.Configuration}) {
			job.Complete(f.now, job.Run(access))
		}
		f.Members[local].Report = worker.GetReport()
		require.Equal(t, "whether a denial is reported", worker.GetReport().Write.Fault != "", test.commitError != nil)
		require.Equal(t, "whether the node reads the archive", worker.getArchive(f.Configuration) != nil, true)
		require.Equal(t, "uploader", f.advance(checkInterval), test.uploader)
	}
}
