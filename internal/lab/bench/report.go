package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Report is the result of a run. Counts are of records, and include the warmup.
type Report struct {
	Start time.Time `json:"start"`
	// Seconds is the measured period: from the warmup's end to the last result.
	Seconds            float64 `json:"seconds"`
	RecordsPerSecond   float64 `json:"records_per_second"`
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	// Latency is that of the saved appends.
	Latency
	// WorstPauseMs is the longest wait of any append, whatever its outcome.
	WorstPauseMs float64 `json:"worst_pause_ms"`
	// ScheduleDelay is how late an open loop started its appends. It is part of
	// their latency, and shows whether the generator kept up.
	ScheduleDelay Latency `json:"schedule_delay,omitzero"`

	Saved   int64 `json:"saved"`
	Refused int64 `json:"refused"`
	Unknown int64 `json:"unknown"`
	// Mismatched counts records that were read back altered, twice, at another
	// offset or despite a refusal, and saved records that were missing.
	Mismatched int64 `json:"mismatched"`
	// Verified is true if the log was read back to its end.
	Verified bool `json:"verified"`
	// FirstError is the error of the first failed append.
	FirstError string     `json:"first_error,omitempty"`
	Timeline   []Interval `json:"timeline,omitempty"`
	// Logs is set if the run had Options.ActiveLogs.
	Logs *LogsReport `json:"logs,omitempty"`
	// Large describes the appends of Options.LargeWriters. The figures above leave
	// them out, except for Mismatched.
	Large *Report `json:"large,omitempty"`
}

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Interval describes the appends that completed in one period of the timeline.
type Interval struct {
	// EndSeconds is the end of the period, counted from Report.Start.
	EndSeconds float64 `json:"end_seconds"`
	Saved      int64   `json:"saved"`
	Failed     int64   `json:"failed"`
	// MaxStallMs is the longest that one connection went from its oldest
	// unanswered append to its next saved one. Unlike MaxMs, it does not grow
	// while a backlog drains.
	MaxStallMs float64 `json:"max_stall_ms"`
	Latency
}

// histogram records durations to the microsecond, with three significant digits.
type histogram struct {
	counts  *hdrhistogram.Histogram
	largest time.Duration
}

func newHistogram() histogram {
	return histogram{counts: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
}

func (h *histogram) record(duration time.Duration) {
	h.largest = max(h.largest, duration)
	_ = h.counts.RecordValue(min(duration, time.Hour).Microseconds()) // The value is in range.
}

func (h *histogram) reset() {
	h.counts.Reset()
	h.largest = 0
}

func (h *histogram) summarize() Latency {
	getPercentile := func(percentile float64) float64 {
		return toMilliseconds(min(time.Duration(h.counts.ValueAtPercentile(percentile))*time.Microsecond, h.largest))
	}
	return Latency{P50Ms: getPercentile(50), P99Ms: getPercentile(99), P999Ms: getPercentile(99.9), MaxMs: toMilliseconds(h.largest)}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
