package metrics

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var consumerSummaryGauges = newGaugeGroup([]string{"log"}, []gauge[*wire.ConsumerSummary]{
	{"consumers", "Named consumers of the log.", func(s *wire.ConsumerSummary) float64 { return float64(s.Count) }},
	{"consumers_hold_dropped", "Consumers for which the nodes keep no log any more.",
		func(s *wire.ConsumerSummary) float64 { return float64(s.HoldDroppedCount) }},
	{"consumers_diverged", "Consumers that need a reset after an override.",
		func(s *wire.ConsumerSummary) float64 { return float64(s.DivergedCount) }},
})

var consumerGauges = newGaugeGroup([]string{"log", "consumer"}, []gauge[*wire.ConsumerStatus]{
	{"consumer_next_offset", "Offset after the committed cursor. Only the 10 slowest consumers of a log have series.",
		func(s *wire.ConsumerStatus) float64 { return float64(s.NextOffset) }},
	{"consumer_lag_records", "Saved records after the committed cursor.", func(s *wire.ConsumerStatus) float64 { return float64(s.LagRecords) }},
	{"consumer_held_bytes", "Log that each node keeps for the consumer, or 0 while the history window keeps that anyway.",
		func(s *wire.ConsumerStatus) float64 { return float64(s.HeldBytes) }},
})

// collectConsumers exports the consumers of up to maxLogSeries logs that the node leads.
func collectConsumers(output chan<- prometheus.Metric, samples []*replicaSample) {
	names := map[string]bool{}
	for _, sample := range sortByConsumerUrgency(samples) {
		name := sample.configuration.GetName()
		if names[name] || len(names) == maxLogSeries {
			continue
		}
		names[name] = true
		consumerSummaryGauges.collect(output, sample.Primary.Consumers, name)
		for _, consumer := range sample.Primary.Consumers.Slowest {
			consumerGauges.collect(output, &consumer, name, consumer.Name)
		}
	}
}

// sortByConsumerUrgency returns the samples that have consumers: first those with one that has failed, then by the size of the hold.
func sortByConsumerUrgency(samples []*replicaSample) []*replicaSample {
	selected := slices.DeleteFunc(slices.Clone(samples), func(s *replicaSample) bool { return s.Primary == nil || s.Primary.Consumers == nil })
	slices.SortFunc(selected, func(left, right *replicaSample) int {
		l, r := left.Primary.Consumers, right.Primary.Consumers
		return cmp.Or(r.DivergedCount+r.HoldDroppedCount-l.DivergedCount-l.HoldDroppedCount, cmp.Compare(r.HeldBytes, l.HeldBytes),
			cmp.Compare(left.configuration.Name, right.configuration.Name))
	})
	return selected
}
