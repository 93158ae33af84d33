package logview_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const gappedSegmentBytes, gappedSegmentCount = 1 << 20, 8

// gappedLog holds nil for each record that cannot be read.
type gappedLog [][]byte

type gappedReader struct {
	log       gappedLog
	next, end client.Offset
}

func (l gappedLog) GetBounds(context.Context) (client.Bounds, error) {
	return client.Bounds{SavedOffset: client.Offset(len(l))}, nil
}

func (l gappedLog) NewReader(options client.ReadOptions) logview.RecordReader {
	r := &gappedReader{log: l}
	if options.From != nil {
		r.next = *options.From
	}
	r.end = r.next + client.Offset(options.Count)
	return r
}

func (r *gappedReader) Next(context.Context) (client.Record, error) {
	if r.next >= r.end {
		return client.Record{}, io.EOF
	} else if index := slices.IndexFunc(r.log[r.next:], func(data []byte) bool { return data != nil }); index > 0 {
		return client.Record{}, &wire.Error{Code: wire.CodeUnavailable, NextOffset: r.next + client.Offset(index)}
	}
	r.next++
	return client.Record{Offset: r.next - 1, Data: r.log[r.next-1]}, nil
}

func (r *gappedReader) GetNode() string               { return "" }
func (r *gappedReader) GetSavedOffset() client.Offset { return client.Offset(len(r.log)) }
func (r *gappedReader) Close()                        {}

// addGaps returns how much of each segment precedes its first lost record, or -1 if it lost none.
func (l gappedLog) addGaps(random *rand.Rand) []int {
	expectedBytes := slices.Repeat([]int{-1}, gappedSegmentCount)
	for range 1 + random.IntN(4) {
		first := random.IntN(len(l) - 3)
		for offset := first; offset < min(len(l)-3, first+1<<random.IntN(6)); offset++ {
			if lost, err := logview.ParseChunk(client.Record{Offset: client.Offset(offset), Data: l[offset]}); err == nil {
				if index, byteCount := lost.LSN/gappedSegmentBytes, int(lost.LSN%gappedSegmentBytes); expectedBytes[index] < 0 || byteCount < expectedBytes[index] {
					expectedBytes[index] = byteCount
				}
				if l[offset] = nil; lost.Kind == logview.KindSection {
					l[offset+1] = nil // One append holds both.
				}
			}
		}
	}
	return expectedBytes
}

func TestAGapCostsOnlyTheWALInIt(t *testing.T) {
	const segmentBytes, segmentCount = gappedSegmentBytes, gappedSegmentCount
	wal, path := make([]byte, segmentCount*segmentBytes), filepath.Join(t.TempDir(), "segment")
	_, _ = rand.NewChaCha8([32]byte{}).Read(wal)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		var log gappedLog
		for c := (&logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1}}); int(c.Next.LSN) < len(wal); {
			records, _ := c.Advance(new([]byte), wal[c.Next.LSN:min(len(wal), int(c.Next.LSN)+1+random.IntN(128<<10))])
			if log = append(log, records...); random.IntN(4) == 0 {
				log, c.Offset = append(log, []byte("stray")), c.Offset+1
			}
		}
		for index, expected := range log.addGaps(random) {
			a, err := logview.OpenViewOf(t.Context(), log, logview.Source{})
			require.NoError(t, err)
			file, err := os.Create(path)
			require.NoError(t, err)
			err = a.WriteSegment(t.Context(), walformat.Position{Timeline: 1, LSN: walformat.LSN(index * segmentBytes)}, false, file)
			actual, readErr := os.ReadFile(path)
			require.NoError(t, errors.Join(readErr, file.Close()))
			isWhole := expected < 0
			if isWhole {
				expected = segmentBytes
			}
			if (err == nil) != isWhole || errors.Is(err, logview.ErrNotFound) || !bytes.Equal(actual, wal[index*segmentBytes:][:expected]) {
				t.Fatalf("seed %d: segment %d has %d bytes and the error %v, expected %d bytes", seed, index, len(actual), err, expected)
			}
		}
	}
}
