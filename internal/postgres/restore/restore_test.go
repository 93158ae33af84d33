package restore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestRestoreRebuildsEverySegment(t *testing.T) {
	const segmentBytes, startLSN, branchLSN = 1 << 20, 2 << 20, 7<<20 + 8192
	cluster := clustertest.Start(t, nil)
	logClient, random := cluster.NewClient(), rand.NewChaCha8([32]byte{})
	// Both slices are indexed by LSN. Timeline 1 goes on for 100 bytes after the branch.
	first, second := make([]byte, branchLSN+100), make([]byte, 10<<20+500)
	_, _ = random.Read(first)
	_, _ = random.Read(second)
	copy(second, first[:branchLSN])
	binary.NativeEndian.PutUint32(first[branchLSN+walformat.PageHeaderBytes:], 100-walformat.PageHeaderBytes+1)
	binary.NativeEndian.PutUint32(first[branchLSN+32:], 100-32)

	c := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: startLSN}}
	logtest.WriteWAL(cluster, logClient, c, first[startLSN:])
	a, err := logview.OpenView(t.Context(), logClient, logview.Source{})
	cluster.Must(err)
	if partial, whole := lineage.CheckAbandonedWAL(t.Context(), a, walformat.Position{Timeline: 1, LSN: branchLSN}, 8192), lineage.CheckAbandonedWAL(t.Context(), a, walformat.Position{Timeline: 1, LSN: branchLSN + 32}, 8192); partial != nil || !errors.Is(whole, walformat.ErrMismatch) {
		t.Fatalf("abandoning a partial record gave %v and a whole one %v, expected nil and ErrMismatch", partial, whole)
	}
	c.Next, c.IsInSection, c.HistoryFile = walformat.Position{Timeline: 2, LSN: branchLSN}, false, fmt.Appendf(nil, "1\t%s\n", walformat.LSN(branchLSN))
	logtest.WriteWAL(cluster, logClient, c, second[branchLSN:])

	path := filepath.Join(t.TempDir(), "segment")
	for timeline, wal := range map[int][]byte{1: first, 2: second, 3: nil} {
		for segment := range 12 {
			name := fmt.Sprintf("%08X%016X", timeline, segment)
			err := Restore(t.Context(), logClient, Options{}, name, path)
			isAbsent := segment*segmentBytes >= len(wal) || timeline == 2 && segment < branchLSN/segmentBytes
			if errors.Is(err, logview.ErrNotFound) != isAbsent || (err == nil) != (!isAbsent && segment >= startLSN/segmentBytes) {
				t.Fatalf("%s: error is %v", name, err)
			}
			if err == nil {
				expected := make([]byte, segmentBytes)
				copy(expected, wal[segment*segmentBytes:])
				if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("%s differs from the WAL that was written (error: %v)", name, err)
				}
			}
		}
	}
	if err := Restore(t.Context(), logClient, Options{SkipPartial: true}, "00000002000000000000000A", path); !errors.Is(err, logview.ErrNotFound) {
		t.Fatalf("the partial segment gave %v with SkipPartial, expected ErrNotFound", err)
	}
}

func TestArchiveSkipsStrayRecordsAndTracksFences(t *testing.T) {
	const segmentBytes = 1 << 20
	cluster := clustertest.Start(t, nil)
	logClient, wal := cluster.NewClient(), make([]byte, 6*segmentBytes+500)
	_, _ = rand.NewChaCha8([32]byte{}).Read(wal)
	c := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: segmentBytes}}
	appendOthers := func(records ...[]byte) {
		offset, err := logClient.Append(t.Context(), records...)
		cluster.Must(err)
		c.Offset = offset + client.Offset(len(records))
	}
	strays := slices.Repeat([][]byte{[]byte("hello"), nil, []byte("PGWL is how this line of text starts, by chance")}, 100)
	fence, laterFence, lift := logview.EncodeMarker(c.Database, logview.KindFence, 1), logview.EncodeMarker(c.Database, logview.KindFence, 2), logview.EncodeMarker(c.Database, logview.KindLift, 1)
	for end := 1.5 * segmentBytes; int(c.Next.LSN) < len(wal); end += 0.5 * segmentBytes {
		logtest.WriteWAL(cluster, logClient, c, wal[c.Next.LSN:min(int(end), len(wal))])
		appendOthers(append(strays, fence, lift)...)
	}
	for index, step := range []struct {
		records  [][]byte
		expected walformat.Timeline
	}{{strays, 0}, {[][]byte{fence}, 1}, {strays, 1}, {[][]byte{laterFence, fence}, 2}, {[][]byte{lift}, 0}, {strays, 0}, {[][]byte{fence}, 1}} {
		appendOthers(step.records...)
		a, err := logview.OpenView(t.Context(), logClient, logview.Source{})
		if err != nil || a.Fence.Timeline != step.expected || a.Last.GetEnd() != c.Next {
			t.Fatalf("step %d: the archive is %+v with error %v, expected fenced timeline %d and the end %s", index, a, err, step.expected, c.Next)
		}
	}
	path := filepath.Join(t.TempDir(), "segment")
	for segment := 1; segment <= 6; segment++ {
		cluster.Must(Restore(t.Context(), logClient, Options{}, fmt.Sprintf("%08X%016X", 1, segment), path))
		expected := make([]byte, segmentBytes)
		copy(expected, wal[segment*segmentBytes:])
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("segment %d differs from the WAL that was written (error: %v)", segment, err)
		}
	}
}

func TestRecordsAfterAnAbortedRecordAreNotAbandoned(t *testing.T) {
	const pageBytes, startLSN, recordLSN = 8192, 1 << 20, 2<<20 - 2*8192 + 64
	cluster := clustertest.Start(t, nil)
	logClient, wal := cluster.NewClient(), make([]byte, 2<<20+2*pageBytes+100)
	binary.NativeEndian.PutUint32(wal[recordLSN:], 1<<20)
	lastPage := len(wal) - 100
	for page := startLSN; page < lastPage; page += pageBytes {
		binary.NativeEndian.PutUint16(wal[page+walformat.PageFlagsIndex:], walformat.FlagContinuation)
	}
	c := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: startLSN}}
	for _, end := range []int{lastPage, len(wal)} {
		logtest.WriteWAL(cluster, logClient, c, wal[c.Next.LSN:end])
		a, err := logview.OpenView(t.Context(), logClient, logview.Source{})
		cluster.Must(err)
		if actual, err := a.HasRecordAfter(t.Context(), recordLSN, pageBytes); err != nil || actual != (end > lastPage) {
			t.Errorf("with WAL up to %d, hasRecordAfter is %t with error %v", end, actual, err)
		}
	}
}
