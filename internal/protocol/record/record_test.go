package record

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

var (
	sampleEntry = Entry{
		Producer: ids.ProducerID{1}, Sequence: 300, UnresolvedCount: 1, RecordCount: 2,
		Payload: Payload(nil).AppendRecord([]byte("first")).AppendRecord(nil),
	}
	sampleCheckpoint = Checkpoint{
		Terms:         TermHistory{{Term: 2}, {Term: 5, Start: ids.Point{Position: 900, Offset: 7}}},
		ExpiredBefore: 3,
		Producers:     []Producer{{ID: ids.ProducerID{1}, LastActive: 1_800_000_000, Appends: []ProducerAppend{{300, 7}, {301, 9}}}},
	}
)

func sealSampleBatch() Batch {
	return Seal(sampleEntry.AppendTo(make([]byte, HeaderSize)), Header{
		PreviousChecksum: 0xaabbccdd, RecordCount: 2, Term: 5,
		Start: ids.Point{Position: 900, Offset: 7}, UnixNano: 1, Kind: KindRecords,
	})
}

func TestEncodingMatchesTheDocumentedLayout(t *testing.T) {
	require.Equal(t, "batch after the checksum", hex.EncodeToString(sealSampleBatch().Bytes[4:]),
		"50000000"+"ddccbbaa"+"02000000"+"0500000000000000"+"8403000000000000"+"0700000000000000"+"0100000000000000"+"01010000"+
			"01000000000000000000000000000000"+"ac02"+"01"+"02"+"07"+"056669727374"+"00")
	require.Equal(t, "CRC32C check value", computeChecksum([]byte("....123456789")), 0xe3069283)
}

func TestBatchRoundTrip(t *testing.T) {
	sealed := sealSampleBatch()
	parsed, err := Parse(append(slices.Clone(sealed.Bytes), "trailing"...))
	require.Equal(t, "error", errors.Join(err, parsed.Verify()), nil)
	require.Equal(t, "batch", parsed, sealed)
	require.Equal(t, "end", parsed.End(), ids.Point{Position: 980, Offset: 9})
	records := map[ids.Offset]string{}
	for offset, data := range parsed.Records() {
		records[offset] = string(data)
	}
	require.Equal(t, "records", records, map[ids.Offset]string{7: "first", 8: ""})
}

func TestEveryBitFlipAndTruncationIsDetected(t *testing.T) {
	encoded := sealSampleBatch().Bytes
	for bitIndex := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		if batch, err := Parse(damaged); err == nil && batch.Verify() == nil {
			t.Errorf("a flip of bit %d was not detected", bitIndex)
		}
	}
	for length := range encoded {
		if _, err := Parse(encoded[:length]); !errors.Is(err, ErrTruncated) {
			t.Errorf("error for the first %d bytes is %v, expected %v", length, err, ErrTruncated)
		}
	}
}

func parseCheckpoint(body []byte) (Checkpoint, error) {
	terms, _ := ParseCheckpointTerms(body) // The reader must report the same error.
	reader := NewCheckpointReader(body)
	parsed := Checkpoint{Terms: terms, ExpiredBefore: reader.ExpiredBefore}
	for reader.HasProducer() {
		var producer Producer
		if err := reader.ReadProducer(&producer); err != nil {
			return Checkpoint{}, err
		}
		parsed.Producers = append(parsed.Producers, producer)
	}
	return parsed, nil
}

func TestCheckpointRoundTrip(t *testing.T) {
	encoded := sampleCheckpoint.AppendTo(nil)
	parsed, err := parseCheckpoint(encoded)
	require.Equal(t, "error", err, nil)
	require.Equal(t, "checkpoint", parsed, sampleCheckpoint)
	for length := range encoded {
		if _, err := parseCheckpoint(encoded[:length]); !errors.Is(err, ErrCorrupt) {
			t.Errorf("error for the first %d bytes is %v, expected %v", length, err, ErrCorrupt)
		}
	}
}

func TestFindTermSkipsTermsWithoutRecords(t *testing.T) {
	history := TermHistory{{2, ids.Point{}}, {3, ids.Point{Position: 100, Offset: 4}}, {7, ids.Point{Position: 152, Offset: 4}}}
	for offset, expected := range map[ids.Offset]ids.Term{0: 2, 3: 2, 4: 7, 99: 7} {
		require.Equal(t, "term", history.FindTerm(offset), expected)
	}
}

// Each log is the term of each of its batches. A new primary copies a prefix of
// an existing log and extends it, and the result is compared batch by batch.
func TestFindCommonEndMatchesComparison(t *testing.T) {
	getPoint := func(index int) ids.Point {
		return ids.Point{Position: ids.Position(100 * index), Offset: ids.Offset(index)}
	}
	getHistory := func(log []ids.Term) (history TermHistory) {
		for index, term := range log {
			if term != history.LastTerm() {
				history = append(history, TermStart{term, getPoint(index)})
			}
		}
		return history
	}
	rapid.Check(t, func(t *rapid.T) {
		logs := [][]ids.Term{nil}
		drawPrefix := func() []ids.Term {
			log := rapid.SampledFrom(logs).Draw(t, "log")
			return log[:len(log)-rapid.IntRange(0, len(log)).Draw(t, "missing batch count")]
		}
		for term := range ids.Term(6) {
			logs = append(logs, slices.Concat(drawPrefix(), slices.Repeat([]ids.Term{term + 1}, rapid.IntRange(1, 3).Draw(t, "batch count"))))
		}
		left, right, sharedCount := drawPrefix(), drawPrefix(), 0
		for sharedCount < min(len(left), len(right)) && left[sharedCount] == right[sharedCount] {
			sharedCount++
		}
		actual := FindCommonEnd(getHistory(left), getPoint(len(left)), getHistory(right), getPoint(len(right)))
		if actual != getPoint(sharedCount) {
			t.Fatalf("common end of %v and %v is %+v, expected %+v", left, right, actual, getPoint(sharedCount))
		}
	})
}

func FuzzBatches(f *testing.F) {
	f.Add(bytes.Repeat(sealSampleBatch().Bytes, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		for batch, err := range Batches(data) {
			if err != nil {
				return
			}
			resealed, err := Parse(Seal(slices.Clone(batch.Bytes), batch.Header).Bytes)
			require.Equal(t, "error", errors.Join(err, resealed.Verify()), nil)
			resealed.Checksum = batch.Checksum
			require.Equal(t, "header", resealed.Header, batch.Header)
			recordBytes := 0
			for _, data := range batch.Records() {
				recordBytes += len(data) + 1
			}
			if recordBytes > len(batch.Body()) {
				t.Fatalf("a body of %d bytes has %d bytes of records", len(batch.Body()), recordBytes)
			}
		}
	})
}

func FuzzPayload(f *testing.F) {
	f.Add([]byte(sampleEntry.Payload))
	f.Fuzz(func(t *testing.T, data []byte) {
		recordCount, largestBytes, err := Payload(data).Measure()
		lengths := []int{0}
		for data := range Payload(data).Records() {
			lengths = append(lengths, len(data))
		}
		if err == nil {
			require.Equal(t, "record count and largest size", []int{recordCount, largestBytes}, []int{len(lengths) - 1, slices.Max(lengths)})
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(sampleCheckpoint.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		terms, termsError := ParseCheckpointTerms(data)
		parsed, err := parseCheckpoint(data)
		if err != nil {
			return
		}
		reparsed, err := parseCheckpoint(parsed.AppendTo(nil))
		require.Equal(t, "error", errors.Join(err, termsError), nil)
		require.Equal(t, "checkpoint", reparsed, parsed)
		require.Equal(t, "terms", terms, parsed.Terms)
	})
}
