package topology

import (
	"crypto/ed25519"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// Kind names a kind of change.
type Kind string

// Changes that an operator proposes.
const (
	// KindCreateLog creates the log Name with Placement and Settings. CreateLog applies it, and Apply refuses it.
	KindCreateLog Kind = "create_log"
	// KindDeleteLog gives the log its last record, which has IsDeleted.
	KindDeleteLog Kind = "delete_log"
	// KindSetPlacement replaces the log's Placement. The witnesses then move its replicas.
	KindSetPlacement Kind = "set_placement"
	// KindRebalance sets Cluster.IsRebalancing, or clears it if Value is CancelRebalance.
	KindRebalance Kind = "rebalance"
	// KindAddStandby adds Member as joining, under a new ID: a node for ids.DefaultLog, and a replica on a node for any other log.
	KindAddStandby Kind = "add_standby"
	// KindRemoveStandby removes Name, or marks it retiring if it is in the
	// commit set or reachable.
	KindRemoveStandby Kind = "remove_standby"
	// KindResyncStandby makes Name, a member or a tombstone, join again under
	// a new ID.
	KindResyncStandby Kind = "resync_standby"
	// KindAddWitness adds Witness as a learner.
	KindAddWitness Kind = "add_witness"
	// KindRemoveWitness removes the witness Name.
	KindRemoveWitness Kind = "remove_witness"
	// KindSetPolicy sets the policy's Key to Value.
	KindSetPolicy Kind = "set_policy"
	// KindSetMember sets Key (sync_eligible or history) of member Name to Value.
	KindSetMember Kind = "set_member"
	// KindTrim discards the history before Offset.
	KindTrim Kind = "trim"
	// KindFenceWriters makes appends and trims need a new writer token.
	KindFenceWriters Kind = "fence_writers"
	// KindUnfenceWriters admits appends and trims without a token again.
	KindUnfenceWriters Kind = "unfence_writers"
	// KindRequestSwitchover asks the primary to hand over to Name, or to its
	// first synchronous standby if Name is empty.
	KindRequestSwitchover Kind = "request_switchover"
	// KindDrainNode asks the process Boot of node Name to leave every commit set, or withdraws that if Value is CancelDrain.
	KindDrainNode Kind = "drain_node"
	// KindPauseFailover suspends failover until Until. The zero time resumes it.
	KindPauseFailover Kind = "pause_failover"
	// KindSetDatabase replaces the configuration's Database, which may be nil.
	KindSetDatabase Kind = "set_database"
	// KindSkipArchive releases the archive's hold on the log before Offset, and gives up what it lacks of Lost.
	KindSkipArchive Kind = "skip_archive"
	// KindRevoke adds Revocation.
	KindRevoke Kind = "revoke"
	// KindGrantAccess adds the rights of Grants.
	KindGrantAccess Kind = "grant_access"
	// KindRevokeAccess removes the rights of each of Grants from the grants of its name that its pattern includes.
	KindRevokeAccess Kind = "revoke_access"
	// KindTrustDisks appoints the best log among the commit set members that
	// report, without waiting for the others.
	KindTrustDisks Kind = "trust_disks"
	// KindAllowDataLoss appoints the best log among all members that report.
	KindAllowDataLoss Kind = "allow_data_loss"
	// KindTrustOffsets clears ReusedOffset: no writer has state from records that were given up.
	KindTrustOffsets Kind = "trust_offsets"
	// KindSettleRequest only records its request ID, so that a late copy of a change that was already in effect is refused.
	KindSettleRequest Kind = "settle_request"
	// KindFinalizeUpgrade orders every process to raise its minimum cluster version to Version. Nothing waits for those in Skipped.
	KindFinalizeUpgrade Kind = "finalize_upgrade"
)

// Changes that only the primary, named in Proposer, proposes.
const (
	// KindSetCommitSet replaces the commit set with CommitSet, and removes the
	// retiring members outside it, other than Retained.
	KindSetCommitSet Kind = "set_commit_set"
	// KindFinishJoin makes the joining member Name active.
	KindFinishJoin Kind = "finish_join"
	// KindDropHold makes member Name need a resync.
	KindDropHold Kind = "drop_hold"
	// KindEnableConsumers sets HasConsumers.
	KindEnableConsumers Kind = "enable_consumers"
	// KindDropConsumerHolds ends the hold of each consumer whose next offset is below Offset.
	KindDropConsumerHolds Kind = "drop_consumer_holds"
	// KindRestoreConsumerHolds lowers ConsumerFloor to Offset, from which the policy's window covers the log again.
	KindRestoreConsumerHolds Kind = "restore_consumer_holds"
	// KindRejoin makes member Name, which needs a resync, joining.
	KindRejoin Kind = "rejoin"
	// KindSetLogKind sets the log's kind to LogKind.
	KindSetLogKind Kind = "set_log_kind"
	// KindConfirmArchive makes Value the archive's ID, and is KindSkipArchive for the log before its start.
	KindConfirmArchive Kind = "confirm_archive"
	// KindEndPlaintext sets Archive.PlaintextEnd, as KindConfirmArchive may.
	KindEndPlaintext Kind = "end_plaintext"
	// KindDropArchiveHold is KindSkipArchive under archive_on_full = "gap".
	KindDropArchiveHold Kind = "drop_archive_hold"
	// KindSettleArchiveRelease removes Ranges from Archive.Released.
	KindSettleArchiveRelease Kind = "settle_archive_release"
	// KindConfirmArchivedFence clears WriterFence.AwaitsArchive.
	KindConfirmArchivedFence Kind = "confirm_archived_fence"
	// KindSetArchiveSuspects replaces Archive.Suspected with Ranges.
	KindSetArchiveSuspects Kind = "set_archive_suspects"
	// KindReplaceArchive sets archive_url to Archive.NextURL.
	KindReplaceArchive Kind = "replace_archive"
	// KindCancelArchiveChange cancels a pending change of archive_url.
	KindCancelArchiveChange Kind = "cancel_archive_change"
	// KindFinishRemoval removes the retiring member Name, which is not in the commit set.
	KindFinishRemoval Kind = "finish_removal"
	// KindRecordLoss records that no holder has Lost.
	KindRecordLoss Kind = "record_loss"
	// KindRecordRestoration records that a holder has Restored again, after its loss.
	KindRecordRestoration Kind = "record_restoration"
	// KindSetBaseline makes every window owed all log that it covers, other than Absent and the absent log of Windows.
	KindSetBaseline Kind = "set_baseline"
	// KindOfferSwitchover is KindRequestSwitchover of the primary's own accord: for a drain, or for the fault in Value.
	KindOfferSwitchover Kind = "offer_switchover"
	// KindSwitchover starts a new term under Successor.
	KindSwitchover Kind = "switchover"
	// KindCancelSwitchover clears a switchover target that is not healthy.
	KindCancelSwitchover Kind = "cancel_switchover"
)

// Changes that only the witnesses propose.
const (
	// KindGenesis names the first configuration in the history. Apply refuses it.
	KindGenesis Kind = "genesis"
	// KindFailover starts a new term under Successor, a running process of the
	// commit set, on the strength of Evidence.Votes.
	KindFailover Kind = "failover"
	// KindRecover starts a new term under the best log in Evidence.Reports,
	// which must cover the whole commit set.
	KindRecover Kind = "recover"
	// KindAdopt continues from Evidence.Configuration, a later epoch that the
	// witnesses committed and then lost with their disks.
	KindAdopt Kind = "adopt"
	// KindAdoptLogs, a change of ids.DefaultLog, lets the witnesses continue every other log from the newest record on a data node.
	KindAdoptLogs Kind = "adopt_logs"
	// KindAbandonEpochs, likewise, lets them give up the lost epochs that no reachable data node has.
	KindAbandonEpochs Kind = "abandon_epochs"
	// KindFinishDrain lets the retiring member Name of ids.DefaultLog leave, because no other log names its node.
	KindFinishDrain Kind = "finish_drain"
	// KindCancelMove clears Replaces of member Name, because the placement now needs both members.
	KindCancelMove Kind = "cancel_move"
	// KindCancelRetirement keeps the retiring member Name of a commit set, because no other node can replace it there.
	KindCancelRetirement Kind = "cancel_retirement"
	// KindFinishRebalance clears Cluster.IsRebalancing.
	KindFinishRebalance Kind = "finish_rebalance"
	// KindActivateVersion activates the version of KindFinalizeUpgrade, which every process has stored.
	KindActivateVersion Kind = "activate_version"
	// KindPromoteWitness gives the learner Witness.ID a vote.
	KindPromoteWitness Kind = "promote_witness"
	// KindReadmitWitness makes Witness.ID, whose disk is empty, a learner under
	// a new ID.
	KindReadmitWitness Kind = "readmit_witness"
)

// Origin is the class of process that may propose a kind of change.
type Origin int

// The origins of changes. An unknown kind has OriginNone.
const (
	OriginNone Origin = iota
	OriginOperator
	OriginPrimary
	OriginWitness
)

// GetOrigin returns who may propose changes of this kind.
func (k Kind) GetOrigin() Origin { return findRule(k).origin }

// IsOverride reports whether the kind is an operator's forced appointment.
func (k Kind) IsOverride() bool { return k == KindTrustDisks || k == KindAllowDataLoss }

// IsRoutine reports whether applications make changes of this kind at any rate, so that they must yield to all others.
func (k Kind) IsRoutine() bool { return k == KindTrim || k == KindFenceWriters }

// AppointNobody is the Value of an override that may only recover the witnesses.
const AppointNobody = "appoint_nobody"

// ConcernsGrants reports whether the kind edits Cluster.Grants.
func (k Kind) ConcernsGrants() bool { return k == KindGrantAccess || k == KindRevokeAccess }

// IsRecovery reports whether the kind is one that the witnesses make of an override, after they have lost epochs.
func (k Kind) IsRecovery() bool {
	return k == KindAdopt || k == KindAdoptLogs || k == KindAbandonEpochs
}

// Change is a request to move Log to its next epoch. Kind selects the fields that apply.
type Change struct {
	Kind    Kind          `json:"kind"`
	Log     ids.LogID     `json:"log,omitempty"`
	Request ids.RequestID `json:"request_id,omitempty"`
	// IfEpoch is the epoch that the change was computed against. Only an
	// operator may leave it 0, which applies the change to the newest epoch.
	IfEpoch ids.Epoch `json:"if_epoch,omitempty"`
	// Actor, Certificate and Time are set by the witness that accepts the
	// change, from the authenticated connection and its own clock.
	Actor       string    `json:"actor,omitempty"`
	Certificate string    `json:"certificate,omitempty"`
	Time        time.Time `json:"time,omitzero"`
	Reason      string    `json:"reason,omitempty"`
	// ByWriter is set, likewise, if the certificate's role is below admin.
	ByWriter bool `json:"by_writer,omitempty"`

	// Name and Offset, in an override, are the appointee and the end of its log that the operator confirmed, if any.
	Name       string         `json:"name,omitempty"`
	Member     Member         `json:"member,omitzero"`
	Witness    Witness        `json:"witness,omitzero"`
	Key        string         `json:"key,omitempty"`
	Value      string         `json:"value,omitempty"`
	Offset     ids.Offset     `json:"offset,omitempty"`
	Lost       ids.RangeSet   `json:"lost,omitempty"`
	Restored   ids.RangeSet   `json:"restored,omitempty"`
	Absent     ids.RangeSet   `json:"absent,omitempty"`
	Ranges     ids.RangeSet   `json:"ranges,omitempty"`
	Retained   []ids.MemberID `json:"retained,omitempty"`
	Until      time.Time      `json:"until,omitzero"`
	Revocation Revocation     `json:"revocation,omitzero"`
	Grants     []Grant        `json:"grants,omitempty"`

	// Boot is set for KindDrainNode by the witness that collects the node's status.
	Boot ids.BootID `json:"boot,omitempty"`

	Version version.Cluster `json:"cluster_version,omitempty"`
	Skipped []string        `json:"skipped,omitempty"`

	// NeedsReport makes a KindSwitchover depend on the successor's report in Evidence, which the witnesses' leader collects.
	NeedsReport bool `json:"needs_report,omitempty"`
	// AutomaticCount, in a KindOfferSwitchover for a fault, is the next Configuration.AutomaticSwitchoverCount.
	AutomaticCount int `json:"automatic_count,omitempty"`

	// IsTemporary, in a KindSetPolicy that lowers sync_standbys, keeps the former value as Policy.NormalSyncStandbys.
	IsTemporary bool `json:"temporary,omitempty"`

	// PlaintextEnd is that of Archive.
	PlaintextEnd *ids.Offset `json:"plaintext_end,omitempty"`
	// IsMerged is Archive.IsSuspectedMerged.
	IsMerged bool `json:"merged,omitempty"`

	Placement Placement `json:"placement,omitzero"`
	Settings  []Setting `json:"settings,omitempty"`
	// Replicas is set by a witness for KindCreateLog, as is Log. It has the primary, its successors in order, and then the others.
	Replicas []InitialReplica `json:"replicas,omitempty"`
	// HasOtherLogs is set by a witness for the removal of a node, unless ids.DefaultLog is the only log and none is being created.
	HasOtherLogs bool `json:"has_other_logs,omitempty"`

	// RestoredHidden is the Hidden of a Loss whose records are readable again.
	RestoredHidden []OffsetRange `json:"restored_hidden,omitempty"`

	// ReleaseBasis, if set, is the only one under which a KindSkipArchive applies.
	ReleaseBasis *ReleaseBasis `json:"release_basis,omitempty"`

	// Windows and SilentCopies are those of the Baseline.
	Windows      []BaselineWindow `json:"windows,omitempty"`
	SilentCopies []SilentCopy     `json:"silent_copies,omitempty"`
	Proposer     Process          `json:"proposer,omitzero"`
	CommitSet    []Process        `json:"commit_set,omitempty"`
	Successor    Process          `json:"successor,omitzero"`
	// Database is nil to detach the database.
	Database *Database `json:"database,omitempty"`
	// LogKind, in a trim, is the kind of log for which Offset was computed.
	LogKind LogKind `json:"log_kind,omitempty"`
	// WriterToken, in a trim, must be that of the log's WriterFence.
	WriterToken ids.WriterToken `json:"writer_token,omitzero"`
	// AllowHistoryLoss lets the change remove the last copy of log that a window or a hold covers.
	AllowHistoryLoss bool `json:"allow_history_loss,omitempty"`
	// Copies is the evidence that it does not. A witness sets it, never the operator.
	Copies []Copy `json:"copies,omitempty"`
	// Evidence is set by a witness, for changes that depose a primary or start a log over.
	Evidence *Evidence `json:"evidence,omitempty"`
	// Unreported is set by a witness. It lists the members that may know epochs which the witnesses have lost.
	Unreported []ids.MemberID `json:"unreported,omitempty"`
	// WitnessKey is set by a witness, to replace Cluster.WitnessKey.
	WitnessKey ed25519.PublicKey `json:"witness_key,omitempty"`
}

// Evidence is what a witness collected in one round, all of it after
// it had applied the epoch that the change is computed against.
type Evidence struct {
	Votes   []Vote   `json:"votes,omitempty"`
	Reports []Report `json:"reports,omitempty"`
	// RecordedSaved is the highest saved offset that the witnesses recorded.
	RecordedSaved ids.Offset `json:"recorded_saved_offset,omitempty"`
	// RecordedPosition is the highest saved position that they recorded while View.TracksSavedPosition.
	RecordedPosition ids.Position `json:"recorded_saved_position,omitempty"`
	// Configuration is the newest one that a data node returned, for KindAdopt.
	Configuration *View `json:"configuration,omitempty"`
	// SkipsEpochs is true if Configuration was advanced past epochs that the adoption abandons.
	SkipsEpochs bool `json:"skips_epochs,omitempty"`
	// OtherLogs describes the logs that wait for a change whose Kind.IsRecovery is true.
	OtherLogs string `json:"other_logs,omitempty"`
}

// Vote is one witness's finding that the primary of Epoch is unreachable.
type Vote struct {
	Witness ids.WitnessID `json:"witness"`
	Epoch   ids.Epoch     `json:"epoch"`
	Reason  string        `json:"reason,omitempty"`
}

// Report is a data node's account of itself, in reply to a witness's probe.
type Report struct {
	Process Process `json:"process"`
	// Epoch and ForcedTerm are those of the newest configuration that the node knows.
	Epoch      ids.Epoch `json:"epoch"`
	ForcedTerm ids.Term  `json:"forced_term,omitempty"`
	// IsAdoption is that field of the same configuration.
	IsAdoption bool `json:"is_adoption,omitempty"`
	// Confirmed is true once the witnesses have confirmed its membership
	// since it started. Until then Process.Member is not to be trusted.
	Confirmed bool `json:"confirmed"`
	// Healthy is false while a flush has lasted longer than failure_timeout, and
	// on a primary that holds the only copy of some unsaved log, damaged.
	Healthy bool `json:"healthy"`
	// Damaged is true while the node knows of unrepaired damage in its log.
	Damaged bool `json:"damaged,omitempty"`
	// DamageStart and DamageEnd enclose all damage that the node knows of, and are 0 if there is none.
	DamageStart ids.Position `json:"damage_start,omitempty"`
	DamageEnd   ids.Position `json:"damage_end,omitempty"`
	// TailDamageEnd, if positive, is the end of the damage after its last checkpoint. As a primary, it takes no write until that is repaired.
	// It is unbounded if damage hides the start of a term, by which standbys would cut their logs wrongly.
	TailDamageEnd ids.Position `json:"tail_damage_end,omitempty"`
	// IntactEnd, if set, is where a cut would leave no such damage, and IntactTerm the last term before it.
	IntactEnd  ids.Point `json:"intact_end,omitzero"`
	IntactTerm ids.Term  `json:"intact_term,omitempty"`
	// IsIntactEndPending is true until the node has read its log to find IntactEnd.
	IsIntactEndPending bool `json:"intact_end_pending,omitempty"`
	// ReplacedDisk is a disk that a commit set named for this member when Process.Disk received all the saved log.
	ReplacedDisk ids.DiskID `json:"replaced_disk,omitempty"`
	// HasReceiver is true while a client that declares LogKindPostgres is connected.
	HasReceiver bool `json:"has_receiver,omitempty"`
	// LastTerm, First and End describe its log.
	LastTerm ids.Term  `json:"last_term"`
	First    ids.Point `json:"first"`
	End      ids.Point `json:"end"`
	// Saved is the end of the prefix that it knows to be saved.
	Saved ids.Point `json:"saved"`
	// Applied has the last offsets whose justification is in its log. It has kept the log that later ones release, unless its disk was filling.
	Applied ReleaseOffsets `json:"applied,omitzero"`
}
