package metrics

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type archiveSample struct {
	*wire.ArchiveStatus
	extent *wire.ArchiveExtent
	policy topology.ArchivePolicy
}

var archiveGauges = newGaugeGroup(nil, []gauge[archiveSample]{
	{"archive_end_offset", "End of the archived records.",
		func(s archiveSample) float64 { return float64(s.extent.End.Offset) }},
	{"archive_held_bytes", "Log that no node may release because it is not archived.",
		func(s archiveSample) float64 { return float64(s.HeldBytes) }},
	{"archive_lag_seconds", "For how long the oldest record that is not archived has been saved.",
		func(s archiveSample) float64 { return s.Lag.Seconds() }},
	{"archive_lag_limit_seconds", "The lag from which the archive counts as slow, by archive_interval.",
		func(s archiveSample) float64 { return s.policy.GetLagLimit().Seconds() }},
	{"archive_second_uploader", "1 if another process has lately stored segments before the elected uploader.",
		func(s archiveSample) float64 { return convertBool(s.HasSecondUploader) }},
	{"archive_gap_timestamp_seconds", "When the latest gap was recorded, or 0.",
		func(s archiveSample) float64 { return convertEventTime(s.extent.Gap) }},
	{"archive_fork_timestamp_seconds", "Time of the newest archived log that the latest override gave up, or 0.",
		func(s archiveSample) float64 { return convertEventTime(s.extent.Fork) }},
})

var archiveFaultGauges = newGaugeGroup([]string{"fault"}, []gauge[bool]{
	{"archive_failure", "1 while the node cannot use the archive or, on the primary, uploads fail. The fault is no_access, unreachable, full, damaged or log_missing.", convertBool},
})

func convertEventTime(event *wire.ArchiveRange) float64 {
	if event == nil || event.First.Position == 0 {
		return 0
	}
	return float64(event.Time.UnixMilli()) / float64(time.Second/time.Millisecond)
}

func collectArchive(output chan<- prometheus.Metric, status *wire.NodeStatus, configuration *topology.Configuration) {
	if status.Archive == nil {
		return
	}
	var upload wire.ArchiveFailure
	if status.Primary != nil && status.Primary.Archive != nil {
		view := status.Primary.Archive
		upload = view.Failure
		archiveGauges.collect(output, archiveSample{view, cmp.Or(view.Extent, new(wire.ArchiveExtent)), configuration.Policy.Archive})
	}
	for _, fault := range []wire.ArchiveFault{wire.ArchiveNoAccess, wire.ArchiveUnreachable, wire.ArchiveFull, wire.ArchiveDamaged, wire.ArchiveLogMissing} {
		archiveFaultGauges.collect(output, fault == upload.Fault || fault == status.Archive.Access.Fault || fault == status.Archive.Read.Fault, string(fault))
	}
}
