// Package archive tests the archive as its users see it: with real processes, and a real S3 server.
package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	recordBytes = 1 << 10
	// windowRecords is the nodes' history window, of four segments.
	windowRecords = 512
)

var nodeNames = []string{"main-1", "main-2", "main-3", "east-1"}

// fixture is a cluster whose records state their offsets.
type fixture struct {
	*clustertest.Cluster
	t   *testing.T
	url string
	// end is the offset of the next record, and label tells the branches of the log apart.
	end   int
	label string
}

func newTopology() *config.Topology {
	description := clustertest.NewStableTopology()
	policy := &description.Policy
	policy.History, policy.SegmentBytes = topology.HistoryWindow{Bytes: windowRecords * recordBytes}, windowRecords*recordBytes/4
	policy.Archive.Interval = 300 * time.Millisecond
	return description
}

func startFixture(t *testing.T, description *config.Topology) *fixture {
	return &fixture{Cluster: clustertest.Start(t, description), t: t}
}

func startWithDirectory(t *testing.T, description *config.Topology) *fixture {
	t.Parallel()
	description.Policy.Archive.URL = "file://" + t.TempDir()
	f := startFixture(t, description)
	f.url = description.Policy.Archive.URL
	return f
}

func (f *fixture) formatRecords(from, end int) string {
	var records strings.Builder
	for offset := from; offset < end; offset++ {
		fmt.Fprintf(&records, "%-*s\n", recordBytes, fmt.Sprint(f.label, offset))
	}
	return records.String()
}

func (f *fixture) appendRecords(count int) {
	f.t.Helper()
	f.MustRun(f.formatRecords(f.end, f.end+count), "append")
	f.end += count
}

func (f *fixture) awaitArchived() {
	f.t.Helper()
	f.AwaitFullStatus("the log is archived", func(status *admin.Status) bool {
		return status.Archive != nil && len(status.Archive.Ranges) > 0 && int(status.Archive.Ranges[len(status.Archive.Ranges)-1].End) == f.end
	})
}

// awaitComplete waits until the archive has every record, and says so.
func (f *fixture) awaitComplete() {
	f.t.Helper()
	f.AwaitFullStatus("the archive is complete", func(status *admin.Status) bool {
		return status.Archive != nil && status.Archive.IsComplete && slices.Equal(status.Archive.Ranges, []topology.OffsetRange{{End: ids.Offset(f.end)}})
	})
}

func (f *fixture) getDirectory() string { return strings.TrimPrefix(f.url, "file://") }

// damageFile replaces the file, which is read-only.
func (f *fixture) damageFile(path string) {
	content, err := os.ReadFile(path)
	f.Must(err)
	content[len(content)/2] ^= 1
	f.Must(errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path)))
}

// awaitReleased waits until the nodes no longer have the record at offset.
func (f *fixture) awaitReleased(offset int, names ...string) {
	f.t.Helper()
	f.AwaitFullStatus(fmt.Sprint("offset ", offset, " is released"), func(status *admin.Status) bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			first := status.FindMember(name).FirstOffset
			return first == nil || *first <= ids.Offset(offset)
		})
	})
}

func (f *fixture) awaitFinding(code string) {
	f.t.Helper()
	f.AwaitFullStatus("there is a finding "+code, func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool { return finding.Code == code })
	})
}

// requireRead runs read with arguments, and expects the records from the offset from on.
func (f *fixture) requireRead(from int, arguments ...string) {
	f.t.Helper()
	if actual := f.MustRun("", append([]string{"read"}, arguments...)...); actual != f.formatRecords(from, f.end) {
		f.t.Fatalf("read %q returned %d records from %.20q, expected offsets %d to %d", arguments, strings.Count(actual, "\n"), actual, from, f.end)
	}
}

func (f *fixture) requireResult(status int, text string, arguments ...string) {
	f.t.Helper()
	if result := f.Run("", arguments...); result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
		f.t.Fatalf("epochlog %q: expected exit status %d and the text %q, actual %.2000v", arguments, status, text, result)
	}
}

// requireRefusedRead expects the exit status of a refusal, and text. timeout is that of RunFailingRead.
func (f *fixture) requireRefusedRead(timeout time.Duration, text string, flags ...string) {
	f.t.Helper()
	if result := f.RunFailingRead(timeout, flags...); result.Status != 3 || !strings.Contains(result.Stderr, text) {
		f.t.Fatalf("epochlog read %q: expected exit status 3 and the text %q, actual %.2000v", flags, text, result)
	}
}

func (f *fixture) runJSON(result any, arguments ...string) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.MustRun("", append(arguments, "--json")...)), result))
}

func (f *fixture) countChanges(kind topology.Kind) (count int) {
	entries, err := f.GetAdmin().GetHistory(f.NewContext())
	f.Must(err)
	for _, entry := range entries {
		if entry.Change.Kind == kind {
			count++
		}
	}
	return count
}

// listSegmentFiles returns the segments of a file:// archive, in order.
func (f *fixture) listSegmentFiles() (paths []string) {
	f.Must(filepath.WalkDir(strings.TrimPrefix(f.url, "file://"), func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".dare") {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}
