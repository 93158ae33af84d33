// Package metrics exports the state of a process to Prometheus.
//
// Gauges are computed from the process's status when it is scraped, and are
// stored nowhere. The series of a removed member therefore disappear with the
// member, and nothing on the write path updates them.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Process is what nodes and witnesses both report.
type Process interface {
	// GetConfiguration returns nil until the process knows a configuration.
	GetConfiguration() *topology.View
	GetCredentials() *pki.Credentials
}

// gauge is a metric, and the function that computes it from a T.
type gauge[T any] struct {
	name, help string
	getValue   func(T) float64
}

// gaugeGroup is a set of gauges that share their source and label names.
type gaugeGroup[T any] struct {
	gauges      []gauge[T]
	descriptors []*prometheus.Desc
}

func newGaugeGroup[T any](labelNames []string, gauges []gauge[T]) gaugeGroup[T] {
	group := gaugeGroup[T]{gauges: gauges}
	for _, entry := range gauges {
		group.descriptors = append(group.descriptors, prometheus.NewDesc("epochlog_"+entry.name, entry.help, labelNames, nil))
	}
	return group
}

func (g gaugeGroup[T]) collect(output chan<- prometheus.Metric, source T, labelValues ...string) {
	for index, entry := range g.gauges {
		metric, err := prometheus.NewConstMetric(g.descriptors[index], prometheus.GaugeValue, entry.getValue(source), labelValues...)
		if err != nil {
			metric = prometheus.NewInvalidMetric(g.descriptors[index], err)
		}
		output <- metric
	}
}

// collectorFunc is an unchecked collector: which series exist depends on the
// process's role at the time of the scrape.
type collectorFunc func(chan<- prometheus.Metric)

func (collectorFunc) Describe(chan<- *prometheus.Desc) {}

func (f collectorFunc) Collect(output chan<- prometheus.Metric) { f(output) }

var identityGauges = newGaugeGroup([]string{"cluster", "name", "kind"}, []gauge[pki.Identity]{
	{"process_info", "Always 1. The labels identify the process; kind is node or witness.",
		func(pki.Identity) float64 { return 1 }},
})

var certificateGauges = newGaugeGroup(nil, []gauge[pki.Identity]{
	{"certificate_expiry_timestamp_seconds", "Unix time at which the process's certificate expires.",
		func(identity pki.Identity) float64 { return float64(identity.NotAfter.Unix()) }},
})

// epochGauges takes the epoch of a status, which a kill cannot lower.
var epochGauges = newGaugeGroup(nil, []gauge[ids.Epoch]{
	{"epoch", "Newest epoch that the process has stored.",
		func(epoch ids.Epoch) float64 { return float64(epoch) }},
})

var configurationGauges = newGaugeGroup(nil, []gauge[*topology.View]{
	{"term", "Epoch in which the current primary was appointed.",
		func(c *topology.View) float64 { return float64(c.Term) }},
	{"max_hold_bytes", "Policy limit on the log held for one member, or 0 if there is none.",
		func(c *topology.View) float64 { return float64(c.Policy.MaxHoldBytes) }},
	{"failover_paused_until_timestamp_seconds", "Unix time until which failover is paused, or 0.",
		func(c *topology.View) float64 { return float64(max(0, c.FailoverPausedUntil.Unix())) }},
})

func newRegistry(process Process, others ...prometheus.Collector) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(collectorFunc(func(output chan<- prometheus.Metric) {
		identity := process.GetCredentials().GetIdentity()
		identityGauges.collect(output, identity, string(identity.Cluster), identity.Name, string(identity.Role))
		certificateGauges.collect(output, identity)
		if configuration := process.GetConfiguration(); configuration != nil {
			configurationGauges.collect(output, configuration)
		}
	}))
	registry.MustRegister(others...)
	return registry
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
