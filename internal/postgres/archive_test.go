package postgres

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// writeWAL appends wal in chunks whose sizes vary widely from segment to
// segment, which misleads interpolation.
func writeWAL(cluster *clustertest.Cluster, logClient *client.Client, c *cursor, wal []byte) {
	pipeline := logClient.NewPipeline(cluster.NewContext())
	for buffer := []byte(nil); len(wal) > 0; {
		count := min(len(wal), 100<<(c.next.LSN>>20%3*5))
		records, rest := c.advance(&buffer, wal[:count])
		cluster.Must(pipeline.Append(func(client.Offset, error) {}, records...))
		wal = wal[count-len(rest):]
	}
	cluster.Must(pipeline.Close())
}

func TestRestoreRebuildsEverySegment(t *testing.T) {
	const segmentBytes, startLSN, branchLSN = 1 << 20, 2 << 20, 7<<20 + 8192
	cluster := clustertest.Start(t, nil)
	logClient, random := cluster.NewClient(), rand.NewChaCha8([32]byte{})
	// Both slices are indexed by LSN. Timeline 1 goes on for 100 bytes after the branch.
	first, second := make([]byte, branchLSN+100), make([]byte, 10<<20+500)
	_, _ = random.Read(first)
	_, _ = random.Read(second)
	copy(second, first[:branchLSN])
	binary.NativeEndian.PutUint32(first[branchLSN+pageHeaderBytes:], 100-pageHeaderBytes+1)
	binary.NativeEndian.PutUint32(first[branchLSN+32:], 100-32)

	c := &cursor{database: testDatabase, next: Position{Timeline: 1, LSN: startLSN}}
	writeWAL(cluster, logClient, c, first[startLSN:])
	a, err := openArchive(t.Context(), logClient, Source{})
	cluster.Must(err)
	if partial, whole := a.checkAbandonedWAL(t.Context(), branchLSN, 8192), a.checkAbandonedWAL(t.Context(), branchLSN+32, 8192); partial != nil || !errors.Is(whole, ErrMismatch) {
		t.Fatalf("abandoning a partial record gave %v and a whole one %v, expected nil and ErrMismatch", partial, whole)
	}
	c.next, c.isInSection, c.historyFile = Position{Timeline: 2, LSN: branchLSN}, false, fmt.Appendf(nil, "1\t%s\n", LSN(branchLSN))
	writeWAL(cluster, logClient, c, second[branchLSN:])

	path := filepath.Join(t.TempDir(), "segment")
	for timeline, wal := range map[int][]byte{1: first, 2: second, 3: nil} {
		for segment := range 12 {
			name := fmt.Sprintf("%08X%016X", timeline, segment)
			err := Restore(t.Context(), logClient, RestoreOptions{}, name, path)
			isAbsent := segment*segmentBytes >= len(wal) || timeline == 2 && segment < branchLSN/segmentBytes
			if errors.Is(err, ErrNotFound) != isAbsent || (err == nil) != (!isAbsent && segment >= startLSN/segmentBytes) {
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
	if err := Restore(t.Context(), logClient, RestoreOptions{SkipPartial: true}, "00000002000000000000000A", path); !errors.Is(err, ErrNotFound) {
		t.Fatalf("the partial segment gave %v with SkipPartial, expected ErrNotFound", err)
	}
}
