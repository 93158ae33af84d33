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
	// ActiveLogs, if positive, spreads the connections over that many logs of a MultiLogTarget, in turn. LogSkew is
	// the Zipf exponent of the logs' shares of the load, the first being the busiest. Skew then applies within each log.
	ActiveLogs int
	LogSkew    float64
	// LogPrefix starts the names of those logs, so that load generators on several machines can each have their own.
	LogPrefix string
	// Bursts makes the rate and the size uneven. Rate is then the mean.
	Bursts Bursts
	// LargeWriters is the number of further connections, each of which appends one
	// record of LargeSize after another. Report.Large has their figures.
	LargeWriters int
	LargeSize    Size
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
	// Polls makes an open loop wait for its schedule without sleeping.
	Polls bool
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
	appendBytes := float64(o.BatchSize) * float64(max(o.Size.getMaxBytes(), int(o.Bursts.Size)))
	switch {
	case o.Rate < 0 || o.Connections < 0 || o.Depth < 0 || o.BatchSize < 0 || o.LargeWriters < 0:
		return errors.New("rate, connections, depth, batch size and large writers must not be negative")
	case o.Duration < 0 || o.Warmup < 0 || o.Timeout < 0 || o.Interval < 0:
		return errors.New("duration, warmup, timeout and interval must not be negative")
	case o.Connections > maxConnections-o.LargeWriters:
		return fmt.Errorf("connections is %d and large writers %d, expected at most %d in all", o.Connections, o.LargeWriters, maxConnections)
	case o.Skew < 0 || math.IsNaN(o.Skew):
		return fmt.Errorf("skew is %g, expected at least 0", o.Skew)
	case o.LogSkew < 0 || math.IsNaN(o.LogSkew):
		return fmt.Errorf("log skew is %g, expected at least 0", o.LogSkew)
	case o.ActiveLogs < 0 || o.ActiveLogs > o.Connections:
		return fmt.Errorf("active logs is %d and connections %d, expected a connection for each active log", o.ActiveLogs, o.Connections)
	case o.Size != SizeWAL && o.Size < headerBytes:
		return fmt.Errorf("size is %d, expected at least %d bytes, which identify the record", o.Size, headerBytes)
	case appendBytes > record.MaxRecordBytes:
		return fmt.Errorf("batch size times size is %.0f bytes, expected at most %d", appendBytes, record.MaxRecordBytes)
	case o.Rate > 0 && o.Depth > 1:
		return errors.New("depth applies only to a closed loop, without a rate")
	case o.Rate == 0 && float64(o.Connections)*float64(o.Depth)*(appendBytes+operationBytes) > maxOutstandingBytes:
		return fmt.Errorf("connections times depth times the size of an append exceeds %d bytes", int64(maxOutstandingBytes))
	case o.LargeWriters > 0 && (o.LargeSize < headerBytes || o.LargeSize > record.MaxRecordBytes):
		return fmt.Errorf("large size is %s, expected %d to %d bytes", &o.LargeSize, headerBytes, record.MaxRecordBytes)
	case int64(o.LargeWriters)*int64(o.LargeSize) > maxOutstandingBytes:
		return fmt.Errorf("large writers times large size exceeds %d bytes", int64(maxOutstandingBytes))
	case o.Bursts != Bursts{} && o.Rate == 0:
		return errors.New("bursts apply only to an open loop, with a rate")
	case o.Bursts != Bursts{}:
		return o.Bursts.validate()
	}
	return nil
}

// isLargeWriter reports whether a connection is one of LargeWriters, which come last.
func (o *Options) isLargeWriter(connection uint32) bool {
	return o.LargeWriters > 0 && int(connection) >= o.Connections
}

func (o *Options) getLogCount() int { return max(o.ActiveLogs, 1) }

// getLogIndex returns the log of a connection. The large writers use the first.
func (o *Options) getLogIndex(connection uint32) int {
	if o.isLargeWriter(connection) {
		return 0
	}
	return int(connection) % o.getLogCount()
}
