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
	extent  *wire.ArchiveExtent
	policy  topology.ArchivePolicy
	archive *topology.Archive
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
	{"archive_missing_bytes", "Log that the archive should have, and whose objects are missing or damaged.",
		func(s archiveSample) float64 { return float64(s.extent.Missing.Union(s.extent.Damaged).CountBytes()) }},
	{"archive_inherited_bytes", "Log of the archive's window that is only under the prefix of the cluster that this one was restored from.",
		func(s archiveSample) float64 { return float64(s.extent.Inherited.CountBytes()) }},
	{"archive_second_uploader", "1 if another process has lately stored segments before the elected uploader.",
		func(s archiveSample) float64 { return convertBool(s.HasSecondUploader) }},
	{"archive_gap_timestamp_seconds", "When the latest gap was recorded, or 0.",
		func(s archiveSample) float64 { return convertEventTime(s.extent.FindGivenUp(s.archive)) }},
	{"archive_fork_timestamp_seconds", "Time of the newest archived log that the latest override gave up, or 0.",
		func(s archiveSample) float64 { return convertEventTime(s.extent.Fork) }},
})

var archiveFaultGauges = newGaugeGroup([]string{"fault"}, []gauge[bool]{
	{"archive_failure", "1 while the node cannot use the archive or, on the primary, uploads or expiry fail or objects are lost. The fault is no_access, unreachable, full, damaged, cold, log_missing or expiry.", convertBool},
})

const expiryFault wire.ArchiveFault = "expiry"

func convertEventTime(event *wire.ArchiveRange) float64 {
	if event == nil {
		return 0
	}
	return float64(event.Time.UnixMilli()) / float64(time.Second/time.Millisecond)
}

// findArchiveFaults returns which faults the node reports, for itself and, on the primary, for the archive.
func findArchiveFaults(status *wire.NodeStatus) map[wire.ArchiveFault]bool {
	if status.Archive == nil {
		return nil
	}
	isPresent := map[wire.ArchiveFault]bool{status.Archive.Access.Fault: true, status.Archive.Read.Fault: true}
	isPresent[wire.ArchiveNoAccess] = isPresent[wire.ArchiveNoAccess] || status.Archive.Write.Fault != ""
	if status.Primary != nil && status.Primary.Archive != nil {
		view := status.Primary.Archive
		extent := cmp.Or(view.Extent, new(wire.ArchiveExtent))
		isPresent[view.Failure.Fault], isPresent[expiryFault] = true, extent.ExpiryFailure != ""
		isPresent[wire.ArchiveDamaged] = isPresent[wire.ArchiveDamaged] || len(extent.Damaged) > 0
		isPresent[wire.ArchiveLogMissing] = isPresent[wire.ArchiveLogMissing] || len(extent.Missing) > 0
	}
	return isPresent
}

func collectArchive(output chan<- prometheus.Metric, status *wire.NodeStatus, configuration *topology.View) {
	if status.Archive == nil {
		return
	}
	if status.Primary != nil && status.Primary.Archive != nil {
		view := status.Primary.Archive
		archiveGauges.collect(output, archiveSample{view, cmp.Or(view.Extent, new(wire.ArchiveExtent)), configuration.Policy.Archive, &configuration.Archive})
	}
	collectBackups(output, status, configuration)
	isPresent := findArchiveFaults(status)
	for _, fault := range []wire.ArchiveFault{wire.ArchiveNoAccess, wire.ArchiveUnreachable, wire.ArchiveFull, wire.ArchiveDamaged, wire.ArchiveCold, wire.ArchiveLogMissing, expiryFault} {
		archiveFaultGauges.collect(output, isPresent[fault], string(fault))
	}
}
