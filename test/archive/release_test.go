package archive

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestReleaseInAFullStoreGivesUpOnlyTheLogThatItNames(t *testing.T) {
	t.Parallel()
	server, f := s3test.Start(t), startFixture(t, newTopology())
	var settings string
	for _, name := range nodeNames {
		settings = filepath.Join(filepath.Dir(f.GetConfigPath(name)), config.ArchiveSettingsFileName)
		s3test.WriteSettings(t, settings, server.Endpoint)
	}
	var isFull atomic.Bool
	var firstKey atomic.Pointer[string]
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut && isFull.Load() {
			s3test.WriteError(writer, http.StatusInsufficientStorage, "InsufficientStorage")
			return
		} else if firstSegmentPattern.MatchString(request.URL.Path) {
			firstKey.Store(new(strings.TrimPrefix(request.URL.Path, "/"+s3test.Bucket+"/")))
		}
		server.ServeHTTP(writer, request)
	})
	f.url = "s3://" + s3test.Bucket + "/logs"
	f.appendRecords(10)
	f.MustRun("", "policy", "set", "archive_url", f.url)
	f.awaitComplete()
	f.appendRecords(windowRecords)
	f.awaitComplete()

	archivedEnd := f.end
	isFull.Store(true)
	f.appendRecords(3 * windowRecords)
	f.awaitFinding("archive_full")
	f.MustRun("", "archive", "release", "--yes")
	f.awaitReleased(archivedEnd, nodeNames...)
	f.awaitFinding("archive_gap")
	require.Equal(t, "count of missing ranges", len(f.GetStatus().Archive.Missing), 0)
	f.requireResult(0, "The archive is intact from offset 0", "verify")

	server.DeleteObject(t, *firstKey.Load())
	f.awaitFinding("archive_log_missing")
	isFull.Store(false)
	f.awaitArchived()
	f.AwaitFullStatus("the store has recorded the gap", func(status *admin.Status) bool {
		return len(status.Configuration.Archive.Released) == 0
	})
	var shown struct{ Missing []topology.OffsetRange }
	f.runJSON(&shown, "archive", "show", f.url, "--archive-settings", settings)
	if len(shown.Missing) != 1 || shown.Missing[0].First != 0 || shown.Missing[0].End > 10 {
		t.Fatalf("without the cluster, %v is missing, expected only the first segment", shown.Missing)
	}
	f.AwaitFullStatus("the cluster reports the same", func(status *admin.Status) bool {
		return slices.Equal(status.Archive.Missing, shown.Missing)
	})
}
