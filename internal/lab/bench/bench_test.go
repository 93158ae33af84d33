package bench

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/client"
)

// memoryTarget is a log that misbehaves on its tenth append.
type memoryTarget struct {
	misbehave   func(m *memoryTarget, data []byte) (uint64, error)
	mutex       sync.Mutex
	appendCount int
	records     [][]byte
}

func (m *memoryTarget) store(records ...[]byte) uint64 {
	for _, data := range records {
		m.records = append(m.records, bytes.Clone(data))
	}
	return uint64(len(m.records) - len(records))
}

func (m *memoryTarget) Connect(context.Context, int) (Writer, error) {
	return NewBlockingWriter(2, func(records [][]byte) (uint64, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.appendCount++; m.appendCount == 10 && m.misbehave != nil {
			return m.misbehave(m, records[0])
		}
		return m.store(records...), nil
	}, func() {}), nil
}

func (m *memoryTarget) GetEnd(context.Context) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(len(m.records)), nil
}

func (m *memoryTarget) Follow(ctx context.Context, next uint64, visit func(uint64, []byte)) error {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		m.mutex.Lock()
		records := m.records
		m.mutex.Unlock()
		for ; next < uint64(len(records)); next++ {
			visit(next, records[next])
		}
	}
	return ctx.Err()
}

func TestVerificationCatchesEachKindOfWrongAnswer(t *testing.T) {
	type counts struct{ saved, refused, unknown, mismatched int64 }
	for name, test := range map[string]struct {
		misbehave func(*memoryTarget, []byte) (uint64, error)
		expected  counts
	}{
		"correct":      {nil, counts{saved: 100}},
		"lost":         {func(*memoryTarget, []byte) (uint64, error) { return 9, nil }, counts{saved: 100, mismatched: 1}},
		"repeated":     {func(m *memoryTarget, data []byte) (uint64, error) { return m.store(data, data), nil }, counts{saved: 100, mismatched: 1}},
		"truncated":    {func(m *memoryTarget, data []byte) (uint64, error) { return m.store(data[:len(data)-1]), nil }, counts{saved: 100, mismatched: 1}},
		"wrong offset": {func(m *memoryTarget, data []byte) (uint64, error) { return m.store(data) + 1, nil }, counts{saved: 100, mismatched: 1}},
		"other writer": {func(m *memoryTarget, data []byte) (uint64, error) { return m.store(data, make([]byte, 99)), nil }, counts{saved: 100}},
		"refused":      {func(*memoryTarget, []byte) (uint64, error) { return 0, client.ErrRefused }, counts{saved: 99, refused: 1}},
		"refused but stored": {
			func(m *memoryTarget, data []byte) (uint64, error) { return m.store(data), client.ErrRefused }, counts{saved: 99, refused: 1, mismatched: 1},
		},
		"unknown and stored": {
			func(m *memoryTarget, data []byte) (uint64, error) { return m.store(data), client.ErrUnknown }, counts{saved: 99, unknown: 1},
		},
	} {
		options := Options{Rate: 10_000, Duration: 10 * time.Millisecond, Connections: 3, Size: SizeWAL, Skew: 1}
		report, err := Run(t.Context(), options, &memoryTarget{misbehave: test.misbehave})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual := (counts{report.Saved, report.Refused, report.Unknown, report.Mismatched}); actual != test.expected || !report.Verified {
			t.Errorf("%s: counts are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestOpenLoopChargesAStallToEveryAppendScheduledDuringIt(t *testing.T) {
	const stall = 200 * time.Millisecond
	target := &memoryTarget{misbehave: func(m *memoryTarget, data []byte) (uint64, error) {
		time.Sleep(stall)
		return m.store(data), nil
	}}
	report, err := Run(t.Context(), Options{Rate: 1000, Duration: stall}, target)
	if err != nil || report.P50Ms < toMilliseconds(stall/4) || report.WorstPauseMs < toMilliseconds(stall) {
		t.Fatalf("latency is %+v with error %v, expected most appends to have waited", report.Latency, err)
	}
}

func TestClosedLoopStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	target := new(memoryTarget)
	options := Options{Connections: 3, Depth: 4, BatchSize: 5, Size: 16, Skew: 1, Interval: time.Millisecond, OnInterval: func(interval Interval) {
		if interval.Saved > 0 {
			cancel()
		}
	}}
	report, err := Run(ctx, options, target)
	if err != nil || report.Saved != int64(len(target.records)) || report.Mismatched != 0 || !report.Verified {
		t.Fatalf("report is %+v with error %v, expected %d verified records", report, err, len(target.records))
	}
}

type frozenTarget struct{}

func (frozenTarget) Connect(ctx context.Context, _ int) (Writer, error) {
	return NewBlockingWriter(1, func([][]byte) (uint64, error) {
		<-ctx.Done()
		return 0, errors.New("no answer")
	}, func() {}), nil
}

func TestRunAbortsWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report, err := Run(t.Context(), Options{Timeout: 200 * time.Millisecond, Connections: 2}, frozenTarget{})
		if err == nil || report == nil || report.Unknown != 2 || report.Verified {
			t.Fatalf("report is %+v with error %v, expected an abort with 2 unknown appends", report, err)
		}
	})
}

func TestWALSizes(t *testing.T) {
	w, sizes, totalBytes := newWorkload(Options{Size: SizeWAL}), make([]int, 400_000), 0
	var data []byte
	for index := range sizes {
		id := recordID{connection: uint32(index % 3000), serial: uint64(index)}
		data = w.appendRecord(data[:0], id)
		if parsed, isOurs := w.parseRecord(data); !isOurs || parsed != id || bytes.IndexByte(data, '\n') >= 0 {
			t.Fatalf("record %v parses as %v, or contains a newline", id, parsed)
		}
		sizes[index], totalBytes = len(data), totalBytes+len(data)
	}
	slices.Sort(sizes)
	if mean, median := totalBytes/len(sizes), sizes[len(sizes)/2]; mean < 914 || mean > 974 || median < 70 || median > 74 {
		t.Fatalf("mean is %d and median %d, expected about 944 and 72", mean, median)
	}
}

func TestShares(t *testing.T) {
	if actual := newShares(Options{Connections: 3000, Skew: 1})[0]; math.Abs(actual-0.1165) > 0.001 {
		t.Errorf("the busiest connection's share is %g, expected 0.1165", actual)
	}
	if actual := newShares(Options{Connections: 4}).findConnection(0.99); actual != 3 {
		t.Errorf("the last share belongs to connection %d, expected 3", actual)
	}
}
