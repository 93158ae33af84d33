package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Options describes a load. Zero values select the defaults.
type Options struct {
	// Rate is the number of records offered each second, evenly spaced. Latency
	// then counts from the scheduled time. Zero selects a closed loop.
	Rate int
	// Connections defaults to 1.
	Connections int
	// Depth is the number of appends that a closed loop keeps in flight on each
	// connection. It defaults to 1.
	Depth int
	// BatchSize is the number of records in each append. It defaults to 1.
	BatchSize int
	// Size is the size of each record, or SizeWAL. It defaults to 1024.
	Size Size
	// Compressible fills records with table-like text instead of random bytes.
	Compressible bool
	// Skew is the Zipf exponent of the connections' shares of the load: 0 is
	// even, and at 1 the busiest of 3,000 has 12% of it.
	Skew float64
	// Duration is how long to offer load after Warmup. Zero means until Run's
	// context ends.
	Duration time.Duration
	// Warmup is a period of load that is counted and verified, but left out of
	// the rates and latencies.
	Warmup time.Duration
	// Timeout aborts a run that makes no progress. It defaults to 30 s.
	Timeout time.Duration
	// Interval is the resolution of the timeline. It defaults to 100 ms.
	Interval time.Duration
	// SkipVerification leaves out reading the records back.
	SkipVerification bool
	// OnStart is called when every connection is open and the load begins.
	OnStart func()
	// OnInterval is called with each entry of the timeline as it ends.
	OnInterval func(Interval)
}

func (o Options) withDefaults() Options {
	o.Connections, o.Depth, o.BatchSize = cmp.Or(o.Connections, 1), cmp.Or(o.Depth, 1), cmp.Or(o.BatchSize, 1)
	o.Size, o.Timeout, o.Interval = cmp.Or(o.Size, 1024), cmp.Or(o.Timeout, 30*time.Second), cmp.Or(o.Interval, 100*time.Millisecond)
	return o
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	o = o.withDefaults()
	appendBytes := float64(o.BatchSize) * float64(o.Size.getMaxBytes())
	switch {
	case o.Rate < 0 || o.Connections < 0 || o.Depth < 0 || o.BatchSize < 0:
		return errors.New("rate, connections, depth and batch size must not be negative")
	case o.Duration < 0 || o.Warmup < 0 || o.Timeout < 0 || o.Interval < 0:
		return errors.New("duration, warmup, timeout and interval must not be negative")
	case o.Connections > maxConnections:
		return fmt.Errorf("connections is %d, expected at most %d", o.Connections, maxConnections)
	case o.Skew < 0 || math.IsNaN(o.Skew):
		return fmt.Errorf("skew is %g, expected at least 0", o.Skew)
	case o.Size != SizeWAL && o.Size < headerBytes:
		return fmt.Errorf("size is %d, expected at least %d bytes, which identify the record", o.Size, headerBytes)
	case appendBytes > record.MaxRecordBytes:
		return fmt.Errorf("batch size times size is %.0f bytes, expected at most %d", appendBytes, record.MaxRecordBytes)
	case o.Rate > 0 && o.Depth > 1:
		return errors.New("depth applies only to a closed loop, without a rate")
	case o.Rate == 0 && float64(o.Connections)*float64(o.Depth)*(appendBytes+operationBytes) > maxOutstandingBytes:
		return fmt.Errorf("connections times depth times the size of an append exceeds %d bytes", int64(maxOutstandingBytes))
	}
	return nil
}
