package version

const (
	// release is the number of this release, and the first heading of CHANGELOG.md.
	release = "0.5.0"
	// releaseVersion is the newest cluster version of this release.
	releaseVersion Cluster = 2
	// LastFrozen is the newest cluster version that a published release supports. The encodings up to it never change.
	LastFrozen Cluster = 1
)

// Gate names one difference between the encodings of two cluster versions.
type Gate int

// The gates. Delete one, and the older form's writer, once no build supports the version before it.
const (
	// The rehearsal gates belong to the build tag nextversion; see rehearsal.go.
	GateRehearsalAck Gate = iota
	GateRehearsalConfiguration
	GateRehearsalCommand
	GateRehearsalMetadata
	GateRehearsalSourceState
	// GateImplicitGrants: a revocation from a name without grants leaves it at most read and append.
	GateImplicitGrants
	// GateBlockedPrimary tells the standbys that their primary refuses appends.
	GateBlockedPrimary
	// GateCoverage has only fields of reports and requests, which an older build ignores. They are written at any version.
	GateCoverage
	// GateReaderOverride is a field of a read, which an older node ignores, and a temporary file. Both are written at any version.
	GateReaderOverride
	// GateStoredStart is a field of a read, which an older node ignores. It is written at any version.
	GateStoredStart
	// GateArchiveInitialOffset tells a release of the archive's first log from the log before its start.
	GateArchiveInitialOffset
	// GateReadiness makes standbys report their login, and lets the witnesses cancel a move's retirement outside the commit set.
	// The status has its fields at any version.
	GateReadiness
	// GateAppliedOffsets lets an override revert the trims and dropped holds that its appointee has not applied.
	GateAppliedOffsets
	// GateSavedPosition makes the witnesses record the saved position of a log with consumers.
	GateSavedPosition
	// GateBackupDescriptorCopy: a backup has a second descriptor. It is stored at every version, since 0.4.0 ignores that key.
	GateBackupDescriptorCopy
	// GateRestoredHolds lets a longer window lower the consumers' floor.
	GateRestoredHolds
	// GateInheritanceCut lets an override cut the log that a restored cluster counts as inherited.
	GateInheritanceCut
	// GateSettledRequests stores the ID of a repeated request whose change was already in effect.
	GateSettledRequests
	// GateDurableFence makes a log's first writer fence wait until the commit set and the archive have stored it.
	GateDurableFence
	// GateLogIdentity keeps a name taken while any node may have its log: after a restart of the witnesses, and during a pending deletion.
	// Its field is one of a report, and is written at any version.
	GateLogIdentity
	// GatePlaintextEnd lets the primary record from where the archive is encrypted.
	GatePlaintextEnd
	// GateDiskGrowth has only fields of a report, which are written at any version.
	GateDiskGrowth
)

// Definition is a row of Gates.
type Definition struct {
	// Since is the first cluster version at which the new form is written.
	Since Cluster
	// Additions names the fields and constants of the new form, as test/encodings lists them.
	Additions []string
}

// Gates is the only table of gates.
var Gates = [...]Definition{
	GateBackupDescriptorCopy: {Since: 2, Additions: []string{"postgres/backup.descriptorCopyName"}},
	GateLogIdentity:          {Since: 2, Additions: []string{"protocol/wire.SurveyEntry.created_at"}},

	GateBlockedPrimary: {Since: 2},

	GateDiskGrowth: {Since: 2, Additions: []string{
		"protocol/wire.NodeStatus.other_logs", "protocol/wire.DiskGrowth.bytes_per_second",
		"protocol/wire.DiskGrowth.window_bytes_per_second", "protocol/wire.DiskGrowth.window_bytes",
	}},
	GatePlaintextEnd: {Since: 2, Additions: []string{
		"protocol/topology.Archive.plaintext_end", "protocol/topology.Change.plaintext_end", "protocol/topology.KindEndPlaintext",
		"storage/archive.encryptedIndexVersion",
	}},

	GateRehearsalAck:           {Since: rehearsalVersion},
	GateRehearsalConfiguration: {Since: rehearsalVersion, Additions: []string{"protocol/version.RehearsalConfiguration.rehearsal_epoch"}},
	GateRehearsalCommand:       {Since: rehearsalVersion, Additions: []string{"protocol/version.RehearsalCommand.rehearsal_term"}},
	GateRehearsalMetadata:      {Since: rehearsalVersion},
	GateRehearsalSourceState:   {Since: rehearsalVersion, Additions: []string{"protocol/version.RehearsalSourceState.rehearsal_version"}},
	GateCoverage: {Since: 2, Additions: []string{
		"protocol/wire.NodeStatus.last_plan", "protocol/wire.LastPlan.epoch", "protocol/wire.LastPlan.absent", "protocol/wire.LastPlan.held_offset",
		"protocol/topology.OutcomeLosesHistory", "protocol/topology.SiteLossPrediction.missing_ranges",
		"protocol/wire.Directory.expiring", "protocol/wire.Holding.verifies_expiring", "protocol/wire.Holding.verified_expiring",
	}},

	GateReaderOverride: {Since: 2, Additions: []string{"protocol/wire.ReadRequest.forced_term", "storage/vfs.readProbeName"}},

	GateStoredStart:          {Since: 2, Additions: []string{"protocol/wire.ReadRequest.prefers_stored"}},
	GateArchiveInitialOffset: {Since: 2, Additions: []string{"protocol/topology.Archive.initial_offset"}},

	GateReadiness: {Since: 2, Additions: []string{
		"protocol/wire.StandbyStatus.readiness", "protocol/wire.Ack.lacks_login",
		"protocol/wire.Readiness.disconnected", "protocol/wire.Readiness.draining", "protocol/wire.Readiness.full", "protocol/wire.Readiness.impaired",
		"protocol/wire.Readiness.lacks_history_space", "protocol/wire.Readiness.lagging", "protocol/wire.Readiness.lacks_login",
	}},

	GateAppliedOffsets: {Since: 2, Additions: []string{
		"protocol/topology.ReleaseOffsets.known", "protocol/topology.ReleaseOffsets.trim", "protocol/topology.ReleaseOffsets.consumer_floor",
		"protocol/topology.Report.applied", "node/replication.Identity.applied",
	}},
	GateRestoredHolds:   {Since: 2, Additions: []string{"protocol/topology.KindRestoreConsumerHolds"}},
	GateSettledRequests: {Since: 2, Additions: []string{"protocol/topology.KindSettleRequest"}},
	GateDurableFence: {Since: 2, Additions: []string{
		"protocol/topology.WriterFence.first_epoch", "protocol/topology.WriterFence.awaits_archive", "protocol/topology.KindConfirmArchivedFence",
		"protocol/wire.Holding.fence_epoch", "protocol/wire.ArchiveReport.fence_epoch",
	}},
	GateSavedPosition: {Since: 2, Additions: []string{
		"protocol/wire.SavedOffset.position", "witness.savedOffset.position", "witness.logState.recorded_saved_position",
		"protocol/topology.Evidence.recorded_saved_position",
	}},
}

// IsOpen reports whether a writer uses the new form while the cluster version active is in effect.
func (g Gate) IsOpen(active Cluster) bool { return min(active, Newest) >= Gates[g].Since }

// IsReadable reports whether this build accepts the new form.
func (g Gate) IsReadable() bool { return g.IsOpen(Newest) }
