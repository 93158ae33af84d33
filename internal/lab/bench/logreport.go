package bench

import "time"

// BusyLogCount is how many of the active logs are busy. The others are quiet.
const BusyLogCount = 100

// LogsReport divides the figures of a run by log.
type LogsReport struct {
	// Busy and Quiet are the latencies of the saved appends. Quiet is nil if no log is quiet.
	Busy  Latency  `json:"busy"`
	Quiet *Latency `json:"quiet,omitempty"`
	// LongestWaitsMs has, for each active log, the longest wait of any append, whatever its outcome. It is 0 without an append.
	LongestWaitsMs []float64 `json:"longest_waits_ms"`
}

type logCollector struct {
	busy, quiet  histogram
	longestWaits []time.Duration
}

func newLogCollector(logCount int) *logCollector {
	if logCount == 0 {
		return nil
	}
	return &logCollector{busy: newHistogram(), quiet: newHistogram(), longestWaits: make([]time.Duration, logCount)}
}

func (c *logCollector) record(logIndex int, latency time.Duration, isSaved bool) {
	c.longestWaits[logIndex] = max(c.longestWaits[logIndex], latency)
	if isSaved && logIndex < BusyLogCount {
		c.busy.record(latency)
	} else if isSaved {
		c.quiet.record(latency)
	}
}

func (c *logCollector) buildReport() *LogsReport {
	report := &LogsReport{Busy: c.busy.summarize()}
	if len(c.longestWaits) > BusyLogCount {
		report.Quiet = new(c.quiet.summarize())
	}
	for _, wait := range c.longestWaits {
		report.LongestWaitsMs = append(report.LongestWaitsMs, toMilliseconds(wait))
	}
	return report
}
