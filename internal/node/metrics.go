package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// metrics counts what happens too often to be derived from a status.
type metrics struct {
	appends       *prometheus.CounterVec
	savedAppends  prometheus.Counter
	savedBytes    prometheus.Counter
	linkBytes     prometheus.Counter
	historyBytes  prometheus.Counter
	commitSeconds prometheus.Histogram
	flushSeconds  prometheus.Histogram
	sessionCount  prometheus.Gauge
	reads         reads.Metrics
	bandwidth     traffic.Limiters
}

func newMetrics() *metrics {
	describe := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "epochlog", Name: name, Help: help}
	}
	newLatencyHistogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Namespace: "epochlog", Name: name, Help: help,
			Buckets: prometheus.ExponentialBucketsRange(100e-6, 10, 31),
		})
	}
	m := &metrics{
		appends:       prometheus.NewCounterVec(prometheus.CounterOpts(describe("appends_total", "Append requests, by result.")), []string{"result"}),
		savedBytes:    prometheus.NewCounter(prometheus.CounterOpts(describe("append_bytes_total", "Payload bytes of saved appends."))),
		linkBytes:     prometheus.NewCounter(prometheus.CounterOpts(describe("replication_bytes_total", "Bytes sent on replication links, after compression."))),
		historyBytes:  prometheus.NewCounter(prometheus.CounterOpts(describe("backfill_sent_bytes_total", "Bytes of history sent to members that backfill, after compression."))),
		commitSeconds: newLatencyHistogram("commit_duration_seconds", "Time from the arrival of an append until it is saved."),
		flushSeconds:  newLatencyHistogram("flush_duration_seconds", "Duration of a flush of the local log."),
		sessionCount:  prometheus.NewGauge(prometheus.GaugeOpts(describe("client_connections", "Open native client connections."))),
		reads: reads.Metrics{
			Bytes:       prometheus.NewCounter(prometheus.CounterOpts(describe("read_bytes_total", "Bytes of log sent to readers."))),
			StreamCount: prometheus.NewGauge(prometheus.GaugeOpts(describe("read_streams", "Reads in progress."))),
		},
	}
	m.savedAppends = m.appends.WithLabelValues(wire.CodeOK.String())
	return m
}

// observeAppend counts an append. A latency of 0 means that it was not timed.
func (m *metrics) observeAppend(code wire.Code, payloadBytes int, latency time.Duration) {
	if code != wire.CodeOK {
		m.appends.WithLabelValues(code.String()).Inc()
		return
	}
	m.savedAppends.Inc()
	m.savedBytes.Add(float64(payloadBytes))
	if latency > 0 {
		m.commitSeconds.Observe(latency.Seconds())
	}
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	for _, collector := range []prometheus.Collector{
		m.appends, m.savedBytes, m.reads.Bytes, m.linkBytes, m.historyBytes, m.commitSeconds, m.flushSeconds, m.sessionCount, m.reads.StreamCount,
	} {
		collector.Collect(samples)
	}
	m.bandwidth.CollectMetrics(samples)
}
