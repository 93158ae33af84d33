package bench

import (
	"errors"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
)

const (
	shardCount = 64
	// countInterval keeps each count of samples short. The kernel may run it on the CPU of a thread that reads replies.
	countInterval = 10 * time.Millisecond
)

// sample is the outcome of one append. Times count from the start of the run.
type sample struct {
	first           recordID
	offset          uint64
	byteCount       int
	due, delay, end time.Duration
	err             error
}

// shard buffers samples, so that a callback does no more than append one.
type shard struct {
	mutex   sync.Mutex
	samples []sample
	spare   []sample
	_       [64]byte // Keeps neighboring shards off one cache line.
}

// collector turns samples into a Report. Only add is safe for concurrent use.
type collector struct {
	shards  [shardCount]shard
	options Options
	report  Report
	ledgers []ledger
	// lastSavedTimes holds, for each connection, when an append was last saved.
	lastSavedTimes []time.Duration

	latencies, intervalLatencies, delays histogram
	measuredRecords, measuredBytes       int64
	timelineSaved, timelineFailed        int64
	lastEnd, worstPause, intervalStall   time.Duration
	firstErr                             error
	// logs is nil without Options.ActiveLogs.
	logs *logCollector
}

func newCollector(options Options) *collector {
	connectionCount := options.Connections + options.LargeWriters
	return &collector{
		options: options, ledgers: make([]ledger, connectionCount), lastSavedTimes: make([]time.Duration, connectionCount),
		latencies: newHistogram(), intervalLatencies: newHistogram(), delays: newHistogram(), logs: newLogCollector(options.ActiveLogs),
	}
}

func (c *collector) add(outcome sample) {
	shard := &c.shards[outcome.first.connection%shardCount]
	shard.mutex.Lock()
	shard.samples = append(shard.samples, outcome)
	shard.mutex.Unlock()
}

func (c *collector) countSamples() {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.samples, shard.spare = shard.spare[:0], shard.samples
		shard.mutex.Unlock()
		for sampleIndex := range shard.spare {
			c.count(&shard.spare[sampleIndex])
		}
	}
}

// collect ends one interval of the timeline.
func (c *collector) collect(now time.Duration) Interval {
	c.countSamples()
	interval := Interval{
		EndSeconds: now.Round(time.Millisecond).Seconds(),
		Saved:      c.report.Saved - c.timelineSaved,
		Failed:     c.report.Refused + c.report.Unknown - c.timelineFailed,
		MaxStallMs: toMilliseconds(c.intervalStall),
		Latency:    c.intervalLatencies.summarize(),
	}
	c.intervalLatencies.reset()
	c.intervalStall, c.timelineSaved, c.timelineFailed = 0, c.report.Saved, c.timelineFailed+interval.Failed
	c.report.Timeline = append(c.report.Timeline, interval)
	if c.options.OnInterval != nil {
		c.options.OnInterval(interval)
	}
	return interval
}

func (c *collector) count(outcome *sample) {
	recordCount, latency := int64(c.options.BatchSize), outcome.end-outcome.due
	ledger := &c.ledgers[outcome.first.connection]
	switch {
	case outcome.err == nil:
		c.report.Saved += recordCount
		c.intervalLatencies.record(latency)
		lastSaved := &c.lastSavedTimes[outcome.first.connection]
		c.intervalStall, *lastSaved = max(c.intervalStall, outcome.end-max(outcome.due, *lastSaved)), outcome.end
		ledger.addSaved(outcome.first, uint64(recordCount), outcome.offset)
	case errors.Is(outcome.err, client.ErrRefused):
		c.report.Refused += recordCount
	default:
		c.report.Unknown += recordCount
		ledger.addUnknown(outcome.first, uint64(recordCount))
	}
	if c.firstErr == nil {
		c.firstErr = outcome.err
	}
	c.lastEnd = max(c.lastEnd, outcome.end)
	// Throughput goes by the time of completion, so that a backlog from the
	// warmup neither inflates nor deflates it.
	if outcome.err == nil && outcome.end >= c.options.Warmup {
		c.measuredRecords += recordCount
		c.measuredBytes += int64(outcome.byteCount)
	}
	if outcome.due >= c.options.Warmup {
		c.worstPause = max(c.worstPause, latency)
		c.delays.record(outcome.delay)
		if c.logs != nil {
			c.logs.record(c.options.getLogIndex(outcome.first.connection), latency, outcome.err == nil)
		}
		if outcome.err == nil {
			c.latencies.record(latency)
		}
	}
}

func (c *collector) buildReport(start time.Time) *Report {
	report := c.report
	report.Start, report.Latency, report.WorstPauseMs = start, c.latencies.summarize(), toMilliseconds(c.worstPause)
	report.ScheduleDelay = c.delays.summarize()
	if c.logs != nil {
		report.Logs = c.logs.buildReport()
	}
	period := c.lastEnd - c.options.Warmup
	if c.options.Rate > 0 {
		// The last append of an open loop stands for the gap that follows it too.
		period = max(period, time.Duration(c.delays.counts.TotalCount())*time.Duration(c.options.BatchSize)*time.Second/time.Duration(c.options.Rate))
	}
	if period > 0 {
		report.Seconds = period.Seconds()
		report.RecordsPerSecond = float64(c.measuredRecords) / report.Seconds
		report.MegabytesPerSecond = float64(c.measuredBytes) / 1e6 / report.Seconds
	}
	if c.firstErr != nil {
		report.FirstError = c.firstErr.Error()
	}
	return &report
}
