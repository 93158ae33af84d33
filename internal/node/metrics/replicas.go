package metrics

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// maxLogSeries bounds the logs for which a node exports logGauges.
	maxLogSeries = 200
	// maxConcurrentStatuses is how many replicas one round of the committer describes.
	maxConcurrentStatuses = 256

	// These thresholds are those of the alert rules for `default`.
	maxStandbyLag = 5 * time.Minute
	maxAheadBytes = units.GiB
	maxEventAge   = units.Day
)

// Replica is the part of node.Replica that describes one log.
type Replica interface {
	GetConfiguration() *topology.View
	GetStatus() wire.NodeStatus
	ListReceivers() []wire.ReceiverStatus
}

// Host lists the replicas of a data node.
type Host[R Replica] interface {
	ListReplicas() []R
	ListFailedReplicas() []wire.ReplicaFailure
}

// replicaSample is one replica at the time of a scrape.
type replicaSample struct {
	wire.NodeStatus
	configuration *topology.View
	receivers     []wire.ReceiverStatus
}

func (s *replicaSample) getRetainedBytes() float64 {
	return float64(s.Report.End.Position - s.Report.First.Position)
}

func (s *replicaSample) getWriteRate() float64 {
	if s.Primary == nil {
		return 0
	}
	return float64(s.Primary.WriteBytesPerSecond)
}

func sumSamples(getValue func(*replicaSample) float64) func([]*replicaSample) float64 {
	return func(samples []*replicaSample) (sum float64) {
		for _, sample := range samples {
			sum += getValue(sample)
		}
		return sum
	}
}

var hostGauges = newGaugeGroup(nil, []gauge[[]*replicaSample]{
	{"host_replicas", "Open replicas of all logs.", func(samples []*replicaSample) float64 { return float64(len(samples)) }},
	{"host_primaries", "Logs that this process leads, as far as it knows.",
		sumSamples(func(s *replicaSample) float64 { return convertBool(s.Primary != nil) })},
	{"host_retained_bytes", "Size of all logs that the node retains.", sumSamples((*replicaSample).getRetainedBytes)},
	{"host_write_bytes_per_second", "Recent growth of all logs that the node leads.", sumSamples((*replicaSample).getWriteRate)},
})

var heldGauges = newGaugeGroup([]string{"member"}, []gauge[int64]{
	{"logs_held_bytes", "Sum of the holds for the standby, in the logs other than default that this node leads.",
		func(heldBytes int64) float64 { return float64(heldBytes) }},
})

var logGauges = newGaugeGroup([]string{"log"}, []gauge[*replicaSample]{
	{"log_writable", "1 if the log's primary accepts appends.", func(s *replicaSample) float64 { return convertBool(s.Primary.Writable) }},
	{"log_term", "Epoch in which the log's primary was appointed.", func(s *replicaSample) float64 { return float64(s.Term) }},
	{"log_saved_offset", "End of the prefix that the log's primary knows to be saved.",
		func(s *replicaSample) float64 { return float64(s.Report.Saved.Offset) }},
	{"log_retained_bytes", "Size of the log on its primary.", (*replicaSample).getRetainedBytes},
	{"log_write_bytes_per_second", "Recent growth of the log.", (*replicaSample).getWriteRate},
})

var omittedLogGauges = newGaugeGroup(nil, []gauge[int]{
	{"logs_omitted", "Logs that this node leads and has no epochlog_log_writable for. It lists 200, the unhealthy ones first.",
		func(count int) float64 { return float64(count) }},
})

func sampleReplicas[R Replica](replicas []R) []*replicaSample {
	samples := make([]*replicaSample, len(replicas))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentStatuses)
	for index, replica := range replicas {
		queries.Go(func() error {
			samples[index] = &replicaSample{replica.GetStatus(), replica.GetConfiguration(), replica.ListReceivers()}
			return nil
		})
	}
	_ = queries.Wait() // No query fails.
	return slices.DeleteFunc(samples, func(sample *replicaSample) bool { return sample.configuration == nil })
}

// NewHostCollector returns the metrics of a data node that concern all its logs.
func NewHostCollector[R Replica](host Host[R]) prometheus.Collector {
	return collectorFunc(func(output chan<- prometheus.Metric) {
		samples := sampleReplicas(host.ListReplicas())
		hostGauges.collect(output, samples)
		collectConsumers(output, samples)
		problems, names, primaries := newProblemSet(), map[string]bool{}, []*replicaSample{}
		for _, sample := range samples {
			if name := sample.configuration.GetName(); sample.configuration.Log != ids.DefaultLog && !names[name] && !sample.Removed {
				names[name] = true
				problems.addReplica(sample, time.Now())
				if sample.Primary != nil {
					primaries = append(primaries, sample)
				}
			}
		}
		for _, failure := range host.ListFailedReplicas() {
			name := cmp.Or(failure.Name, fmt.Sprint("ID ", failure.Log))
			names[name] = true
			problems.add(logProblem{"replica_failed", severityWarning}, affectedLog{name: name}, true)
		}
		problems.collect(output, len(names))
		collectPrimaries(output, primaries, problems)
		if index := slices.IndexFunc(samples, func(s *replicaSample) bool { return s.configuration.Log == ids.DefaultLog && s.Primary != nil }); index >= 0 {
			primaries = slices.Insert(primaries, 0, samples[index])
		}
		collectLatencies(output, primaries)
	})
}

func collectPrimaries(output chan<- prometheus.Metric, primaries []*replicaSample, problems *problemSet) {
	rank := func(sample *replicaSample) int {
		return slices.Index([]string{severityCritical, severityWarning, ""}, problems.severities[sample.configuration.Name])
	}
	slices.SortFunc(primaries, func(left, right *replicaSample) int {
		return cmp.Or(rank(left)-rank(right), cmp.Compare(left.configuration.Name, right.configuration.Name))
	})
	heldBytes := map[string]int64{}
	for index, sample := range primaries {
		if index < maxLogSeries {
			logGauges.collect(output, sample, sample.configuration.Name)
		}
		for _, standby := range sample.Primary.Standbys {
			heldBytes[standby.Name] += standby.HeldBytes
		}
	}
	omittedLogGauges.collect(output, max(len(primaries)-maxLogSeries, 0))
	for member, sum := range heldBytes {
		heldGauges.collect(output, sum, member)
	}
}

// addReplica has a problem for each alert rule that concerns the series of `default`.
func (s *problemSet) addReplica(sample *replicaSample, now time.Time) {
	add := func(name, severity string, isPresent bool) {
		s.add(logProblem{name, severity}, affectedLog{name: sample.configuration.Name}, isPresent)
	}
	isRecent := func(unixSeconds float64) bool {
		return unixSeconds > 0 && float64(now.Unix())-unixSeconds < maxEventAge.Seconds()
	}

	add("damaged", severityCritical, sample.Report.Damaged || sample.HasDamagedHistory)
	add("flush_stalled", severityWarning, !sample.Report.Healthy && !sample.Report.Damaged)
	faults := findArchiveFaults(&sample.NodeStatus)
	add("archive_damaged", severityCritical, faults[wire.ArchiveDamaged] || faults[wire.ArchiveLogMissing])
	add("archive_failing", severityWarning, faults[wire.ArchiveNoAccess] || faults[wire.ArchiveUnreachable] || faults[wire.ArchiveFull] ||
		faults[wire.ArchiveCold] || faults[expiryFault])
	s.addBackups(sample, now)
	hasDatabase := sample.configuration.HasDatabase()
	add("database_login_failed", severityWarning, hasDatabase && hasLoginFailed(wire.FindReceiver(sample.receivers, wire.ReceiverStandby)))
	primary := sample.Primary
	if primary == nil {
		return
	}

	add("not_writable", severityCritical, !primary.Writable && !primary.IsAtMaxBytes)
	add("max_bytes", severityCritical, primary.IsAtMaxBytes)
	add("max_write_rate", severityWarning, primary.IsAtMaxWriteRate)
	add("overloaded", severityWarning, primary.IsOverloaded)
	add("history_lost", severityCritical, len(primary.Lost) > 0 || isRecent(findLossTime(sample.configuration.Losses)))
	add("history_unavailable", severityWarning, len(primary.Unavailable) > 0)
	if receiver := wire.FindReceiver(sample.receivers, wire.ReceiverStreaming); hasDatabase {
		add("database_detached", severityCritical, receiver == nil)
		add("database_async", severityCritical, receiver != nil && len(receiver.ListUnaccepted()) > 0)
		add("database_unpinned", severityWarning, receiver != nil && receiver.UnpinnedReason != "")
		add("database_ahead", severityWarning, receiver != nil && receiver.AheadBytes > maxAheadBytes)
	}
	if archive := primary.Archive; archive != nil {
		extent := cmp.Or(archive.Extent, new(wire.ArchiveExtent))
		add("archive_slow", severityWarning, archive.Lag > sample.configuration.Policy.Archive.GetLagLimit())
		add("archive_second_uploader", severityWarning, archive.HasSecondUploader)
		add("archive_gap", severityCritical, isRecent(convertEventTime(extent.FindGivenUp(&sample.configuration.Archive))))
		add("archive_fork", severityWarning, isRecent(convertEventTime(extent.Fork)))
	}
	s.addMembers(sample)
}

// addMembers requires the sample of a primary.
func (s *problemSet) addMembers(sample *replicaSample) {
	configuration, primary := sample.configuration, sample.Primary
	add := func(name, severity, member string, isPresent bool) {
		s.add(logProblem{name, severity}, affectedLog{configuration.Name, member}, isPresent)
	}
	for _, slow := range cmp.Or(primary.Bottleneck, &wire.Bottleneck{}).ListMembers() {
		add("slow_member", severityWarning, slow.Name, slow.IsOutlier())
	}
	for _, standby := range primary.Standbys {
		member := configuration.FindMember(standby.Member)
		if member == nil {
			continue
		}
		role := configuration.GetRole(member)
		add("standby_disconnected", severityWarning, standby.Name, !standby.Connected)
		add("needs_resync", severityWarning, standby.Name, role == topology.RoleNeedsResync)
		add("standby_lagging", severityWarning, standby.Name,
			standby.Connected && role == topology.RoleAsync && convertStaleness(standby.Lag) > maxStandbyLag.Seconds())
		// A connected standby's rates differ by noise, so only one that receives nothing has a forecast.
		limit, hourlyGrowth := configuration.Policy.MaxHoldBytes, primary.WriteBytesPerSecond*int64(time.Hour/time.Second)
		add("hold_near_limit", severityCritical, standby.Name, standby.ReceiveBytesPerSecond == 0 && standby.HeldBytes > 0 &&
			!standby.IsHeldInArchive && hourlyGrowth > 0 && limit > 0 && standby.HeldBytes+hourlyGrowth > limit)
	}
}
