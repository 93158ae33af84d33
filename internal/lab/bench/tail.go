package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
)

const (
	// probeInterval is coprime to the primary's tick, so that probes meet it in
	// every phase.
	probeInterval = 13 * time.Millisecond
	// maxTailSamples bounds the arrival times that a run keeps.
	maxTailSamples = 100_000_000
)

// TailOptions describes a measurement of tail readers.
type TailOptions struct {
	// Node is the name of the node that every reader follows.
	Node    string
	Readers int
	// Duration is how long to append probes, after a Warmup in which they are
	// only checked. The readers use it to catch up on what was written while
	// they connected.
	Duration, Warmup time.Duration
	// Timeout bounds the wait for a connection, a probe's acknowledgement, and
	// the readers' last probes.
	Timeout time.Duration
}

// Validate returns an error that names the first invalid option.
func (o TailOptions) Validate() error {
	switch {
	case o.Readers < 1 || o.Duration < probeInterval || o.Timeout <= 0:
		return fmt.Errorf("readers (%d) and timeout (%s) must be positive, and duration (%s) at least %s", o.Readers, o.Timeout, o.Duration, probeInterval)
	case o.Warmup < 0:
		return fmt.Errorf("warmup is %s, expected at least 0", o.Warmup)
	case o.getProbeCount() > maxTailSamples/o.Readers:
		return fmt.Errorf("readers (%d) times probes (%d, one every %s) exceeds %d", o.Readers, o.getProbeCount(), probeInterval, maxTailSamples)
	}
	return nil
}

func (o TailOptions) getProbeCount() int { return int((o.Warmup + o.Duration) / probeInterval) }

// TailReport is the result of RunTail.
type TailReport struct {
	Readers int `json:"readers"`
	Probes  int `json:"probes"`
	// Latency is the time from a probe's acknowledgement to its arrival at a
	// reader, or zero if it arrived first, over all probes and readers.
	Latency
	// MegabytesPerSecond is what all readers together received, which includes
	// the records of other writers.
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
}

// tailRun is the state of one call of RunTail. Times count from start.
type tailRun struct {
	options TailOptions
	client  *client.Client
	// prefix tells this run's probes from all other records. A serial number follows it.
	prefix    []byte
	start     time.Time
	byteCount atomic.Int64
}

// RunTail measures how soon saved records reach readers that follow one node.
// It appends small probe records, and fails unless every reader receives each
// once and in order. Writer and readers share a process, and so a clock.
func RunTail(ctx context.Context, options TailOptions, logClient *client.Client) (*TailReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	r := &tailRun{options: options, client: logClient, prefix: []byte(rand.Text())}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	readers, err := r.openReaders(ctx)
	for _, reader := range readers {
		defer reader.Close()
	}
	if err != nil {
		return nil, err
	}
	r.start = time.Now()
	arrivals := make([][]time.Duration, len(readers))
	var following sync.WaitGroup
	for index, reader := range readers {
		following.Go(func() {
			var err error
			if arrivals[index], err = r.receiveProbes(ctx, reader); err != nil {
				abort(fmt.Errorf("reader %d of %d: %w", index+1, len(readers), err))
			}
		})
	}
	acknowledgements, err := r.appendProbes(ctx)
	if err != nil {
		abort(err)
	}
	watchdog := time.AfterFunc(options.Timeout, func() { abort(fmt.Errorf("a reader lacks the last probe after %s", options.Timeout)) })
	following.Wait()
	watchdog.Stop()
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return r.buildReport(acknowledgements, arrivals), nil
}

// openReaders returns readers that have received a marker record, and so are
// connected. The caller closes them, after an error too.
func (r *tailRun) openReaders(ctx context.Context) ([]*client.Reader, error) {
	// A mistyped node name must leave no record in the log.
	check := r.client.NewReader(client.ReadOptions{Node: r.options.Node, Count: 1, Timeout: r.options.Timeout})
	defer check.Close()
	if _, err := check.Next(ctx); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	appending, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	marker, err := r.client.Append(appending, []byte("tail benchmark"))
	if err != nil {
		return nil, err
	}
	readers := make([]*client.Reader, r.options.Readers)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index := range readers {
		readers[index] = r.client.NewReader(client.ReadOptions{
			Node: r.options.Node, From: &marker, MinOffset: &marker, Follow: true, Timeout: r.options.Timeout,
		})
		group.Go(func() error {
			_, err := readers[index].Next(ctx)
			return err
		})
	}
	return readers, group.Wait()
}

// appendProbes returns the time of each probe's acknowledgement.
func (r *tailRun) appendProbes(ctx context.Context) ([]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.Warmup+r.options.Duration+r.options.Timeout)
	defer cancel()
	acknowledgements := make([]time.Duration, r.options.getProbeCount())
	pipeline := r.client.NewPipeline(ctx)
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for serial := range acknowledgements {
		<-ticker.C
		probe := binary.BigEndian.AppendUint64(bytes.Clone(r.prefix), uint64(serial))
		if err := pipeline.Append(func(client.Offset, error) { acknowledgements[serial] = time.Since(r.start) }, probe); err != nil {
			_ = pipeline.Close() // It fails for the same cause.
			return nil, err
		}
	}
	return acknowledgements, pipeline.Close()
}

// receiveProbes returns the time of each probe's arrival.
func (r *tailRun) receiveProbes(ctx context.Context, reader *client.Reader) ([]time.Duration, error) {
	arrivals := make([]time.Duration, 0, r.options.getProbeCount())
	byteCount := 0
	for len(arrivals) < cap(arrivals) {
		record, err := reader.Next(ctx)
		if err != nil {
			return nil, err
		}
		byteCount += len(record.Data)
		serial, isProbe := bytes.CutPrefix(record.Data, r.prefix)
		if !isProbe {
			continue
		}
		if len(serial) != 8 || binary.BigEndian.Uint64(serial) != uint64(len(arrivals)) {
			return nil, fmt.Errorf("offset %d holds probe %#x, expected %#x", record.Offset, serial, len(arrivals))
		}
		arrivals = append(arrivals, time.Since(r.start))
	}
	r.byteCount.Add(int64(byteCount))
	return arrivals, nil
}

func (r *tailRun) buildReport(acknowledgements []time.Duration, arrivals [][]time.Duration) *TailReport {
	elapsed := time.Since(r.start)
	latencies, firstSerial := newHistogram(), int(r.options.Warmup/probeInterval)
	for _, readerArrivals := range arrivals {
		for serial := firstSerial; serial < len(readerArrivals); serial++ {
			latencies.record(max(0, readerArrivals[serial]-acknowledgements[serial]))
		}
	}
	return &TailReport{
		Readers: len(arrivals), Probes: len(acknowledgements) - firstSerial, Latency: latencies.summarize(),
		MegabytesPerSecond: float64(r.byteCount.Load()) / 1e6 / elapsed.Seconds(),
	}
}
