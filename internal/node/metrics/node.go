package metrics

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Node is the part of node.Replica that its metrics come from.
type Node interface {
	Process
	GetStatus() wire.NodeStatus
	ListReceivers() []wire.ReceiverStatus
	// GetCollector returns the counters and histograms of the write path.
	GetCollector() prometheus.Collector
}

var nodeGauges = newGaugeGroup(nil, []gauge[*wire.NodeStatus]{
	{"node_primary", "1 if this process leads its term, as far as it knows.",
		func(s *wire.NodeStatus) float64 { return convertBool(s.Primary != nil) }},
	{"node_readable", "1 if the node serves reads.",
		func(s *wire.NodeStatus) float64 { return convertBool(s.Readable) }},
	{"node_complete", "1 if the node has all history that its windows cover, other than lost log.",
		func(s *wire.NodeStatus) float64 { return convertBool(s.Backfill.IsComplete) }},
	{"node_backfill_remaining_bytes", "History that the node has yet to copy.",
		func(s *wire.NodeStatus) float64 { return float64(s.Backfill.RemainingBytes) }},
	{"node_removed", "1 if the node has learned that it was removed from the cluster.",
		func(s *wire.NodeStatus) float64 { return convertBool(s.Removed) }},
	{"node_flush_stalled", "1 while a flush has lasted longer than failure_timeout.",
		func(s *wire.NodeStatus) float64 { return convertBool(!s.Report.Healthy) }},
	{"node_damaged", "1 while the node knows of unrepaired damage in its log.",
		func(s *wire.NodeStatus) float64 { return convertBool(s.Report.Damaged || s.HasDamagedHistory) }},
	{"node_first_offset", "First offset that the node serves.",
		func(s *wire.NodeStatus) float64 { return float64(s.FirstOffset) }},
	{"node_saved_offset", "End of the prefix that the node knows to be saved.",
		func(s *wire.NodeStatus) float64 { return float64(s.Report.Saved.Offset) }},
	{"node_durable_offset", "End of the prefix that is flushed to this node's disk.",
		func(s *wire.NodeStatus) float64 { return float64(s.Durable.Offset) }},
	{"node_retained_bytes", "Size of the log that the node retains.",
		func(s *wire.NodeStatus) float64 { return float64(s.Report.End.Position - s.Report.First.Position) }},
	{"node_free_bytes", "Disk space left for log, above the reserve.",
		func(s *wire.NodeStatus) float64 { return float64(s.FreeBytes) }},
	{"node_lag_records", "Saved records that the node knows it lacks.",
		func(s *wire.NodeStatus) float64 { return float64(s.Lag.Records) }},
	{"node_lag_bytes", "Saved bytes that the node knows it lacks.",
		func(s *wire.NodeStatus) float64 { return float64(s.Lag.Bytes) }},
	{"node_lag_seconds", "Upper bound on the staleness of reads from the node. It grows while the node is cut off, and is +Inf if unknown.",
		func(s *wire.NodeStatus) float64 { return convertStaleness(s.Lag) }},
})

var primaryGauges = newGaugeGroup(nil, []gauge[*wire.PrimaryStatus]{
	{"primary_writable", "1 if the primary accepts appends.",
		func(s *wire.PrimaryStatus) float64 { return convertBool(s.Writable) }},
	{"primary_at_max_bytes", "1 if the primary refuses appends because of max_bytes.",
		func(s *wire.PrimaryStatus) float64 { return convertBool(s.IsAtMaxBytes) }},
	{"primary_at_max_write_rate", "1 if max_write_rate has delayed or refused an append in the last 10 s.",
		func(s *wire.PrimaryStatus) float64 { return convertBool(s.IsAtMaxWriteRate) }},
	{"primary_write_bytes_per_second", "Recent growth of the log.",
		func(s *wire.PrimaryStatus) float64 { return float64(s.WriteBytesPerSecond) }},
	{"history_unavailable_bytes", "Log that a history window or a consumer's hold covers, and that only an unreachable holder can have.",
		func(s *wire.PrimaryStatus) float64 { return float64(s.Unavailable.CountBytes()) }},
	{"history_lost_bytes", "Log that a history window or a consumer's hold covers and no holder has, until that is recorded as a loss.",
		func(s *wire.PrimaryStatus) float64 { return float64(s.Lost.CountBytes()) }},
})

var lossGauges = newGaugeGroup(nil, []gauge[[]topology.Loss]{
	{"history_loss_timestamp_seconds", "When the latest loss of history that still lasts was recorded, or 0.",
		findLossTime},
})

func findLossTime(losses []topology.Loss) float64 {
	for _, loss := range slices.Backward(losses) {
		if len(loss.ListLostRecords(nil)) > 0 {
			return float64(loss.Time.Unix())
		}
	}
	return 0
}

var bottleneckGauges = newGaugeGroup([]string{"member", "resource"}, []gauge[*wire.Bottleneck]{
	{"primary_bottleneck_seconds", "Median time until a batch is durable on the member that commits wait for longest, and on each further outlier. resource is disk, link or unknown. The labels are empty on an idle log.",
		func(b *wire.Bottleneck) float64 { return b.Delay.Seconds() }},
	{"primary_bottleneck_outlier", "1 if that member needs twice as long as the healthy ones, and 10 ms more.",
		func(b *wire.Bottleneck) float64 { return convertBool(b.IsOutlier()) }},
})

var memberGauges = newGaugeGroup([]string{"member", "site", "role"}, []gauge[*topology.Member]{
	{"member_info", "Always 1. One series for each member of the primary's configuration.",
		func(*topology.Member) float64 { return 1 }},
})

var standbyGauges = newGaugeGroup([]string{"member"}, []gauge[*wire.StandbyStatus]{
	{"standby_connected", "1 if the primary ships log to the standby.",
		func(s *wire.StandbyStatus) float64 { return convertBool(s.Connected) }},
	{"standby_in_wait_set", "1 if appends wait for the standby.",
		func(s *wire.StandbyStatus) float64 { return convertBool(s.InWaitSet) }},
	{"standby_held_bytes", "Log that no node may release because the standby lacks it.",
		func(s *wire.StandbyStatus) float64 { return float64(s.HeldBytes) }},
	{"standby_lag_records", "Saved records that the standby has not acknowledged.",
		func(s *wire.StandbyStatus) float64 { return float64(s.Lag.Records) }},
	{"standby_lag_bytes", "Saved bytes that the standby has not acknowledged.",
		func(s *wire.StandbyStatus) float64 { return float64(s.Lag.Bytes) }},
	{"standby_lag_seconds", "Upper bound on the standby's staleness, as the primary sees it, or +Inf if unknown.",
		func(s *wire.StandbyStatus) float64 { return convertStaleness(s.Lag) }},
	{"standby_receive_bytes_per_second", "Recent progress of the standby.",
		func(s *wire.StandbyStatus) float64 { return float64(s.ReceiveBytesPerSecond) }},
	{"standby_flush_seconds", "Duration of the standby's latest flushes.",
		func(s *wire.StandbyStatus) float64 { return s.FlushTime.Seconds() }},
	{"standby_warm", "1 while the standby is on trial as the replacement of a slow one.",
		func(s *wire.StandbyStatus) float64 { return convertBool(s.IsWarm) }},
	{"standby_probation_seconds", "How much longer a replaced standby must stay healthy before it may return to the commit set.",
		func(s *wire.StandbyStatus) float64 { return s.RemainingProbation.Seconds() }},
	{"standby_round_trip_seconds", "Round-trip time from the primary to the standby.",
		func(s *wire.StandbyStatus) float64 { return s.RoundTrip.Seconds() }},
})

var throttleGauges = newGaugeGroup([]string{"member", "reason"}, []gauge[*wire.StandbyStatus]{
	{"standby_held_back", "1 while the standby is held back so that commits do not wait. The reason is the scheduler that holds it back: network, primary_disk or own_disk.",
		func(s *wire.StandbyStatus) float64 { return convertBool(s.Throttle != "") }},
})

// NewNodeRegistry returns the metrics of a data node, whose replica of `default` is node.
func NewNodeRegistry(node Node) *prometheus.Registry {
	return newRegistry(node, node.GetCollector(), collectorFunc(func(output chan<- prometheus.Metric) {
		status := node.GetStatus()
		epochGauges.collect(output, status.Report.Epoch)
		nodeGauges.collect(output, &status)
		collectArchive(output, &status, node.GetConfiguration())
		collectDatabase(output, node, status.Primary != nil)
		if configuration := node.GetConfiguration(); status.Primary != nil && configuration != nil {
			collectPrimary(output, status.Primary, configuration)
		}
	}))
}

func collectPrimary(output chan<- prometheus.Metric, primary *wire.PrimaryStatus, configuration *topology.View) {
	primaryGauges.collect(output, primary)
	lossGauges.collect(output, configuration.Losses)
	for _, slow := range cmp.Or(primary.Bottleneck, &wire.Bottleneck{}).ListMembers() {
		bottleneckGauges.collect(output, &slow, slow.Name, string(slow.Resource))
	}
	for _, member := range configuration.Members {
		memberGauges.collect(output, &member, member.Name, member.Site, string(configuration.GetRole(&member)))
	}
	for _, standby := range primary.Standbys {
		standbyGauges.collect(output, &standby, standby.Name)
		throttleGauges.collect(output, &standby, standby.Name, string(standby.Throttle))
	}
}

func convertStaleness(lag wire.Lag) float64 {
	if lag.Staleness == wire.UnknownStaleness {
		return math.Inf(1)
	}
	return lag.Staleness.Seconds()
}
