package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// ArchiveExtent is what an uploader found in the archive, or has added to it. It is immutable once reported.
type ArchiveExtent struct {
	// Ranges is the saved log that the archive has on this branch, its ancestors' objects
	// included, and does not know to be damaged or unreadable.
	Ranges ids.RangeSet `json:"ranges,omitempty"`
	// First and End bound the objects, readable or not. They are zero while there is none.
	First   ids.Point `json:"first"`
	End     ids.Point `json:"end"`
	EndTime time.Time `json:"end_time,omitzero"`
	// Expired starts the archive's own window. It should have all later log, except in recorded gaps.
	Expired ids.Point `json:"expired"`
	// Settled is the part of topology.Archive.Released, as of ReleaseEpoch, that the store has, or has a record of a gap for.
	Settled      ids.RangeSet `json:"settled,omitempty"`
	ReleaseEpoch ids.Epoch    `json:"release_epoch,omitempty"`
	// Missing, Damaged and Cold are the parts of that window with no object, with one that fails
	// its checks, and with one that the store must restore before it can be read.
	Missing ids.RangeSet `json:"missing,omitempty"`
	Damaged ids.RangeSet `json:"damaged,omitempty"`
	Cold    ids.RangeSet `json:"cold,omitempty"`
	// Refused is the part of Damaged whose objects the store does not serve. Their bytes may be intact.
	Refused ids.RangeSet `json:"refused,omitempty"`
	// Checked holds the suspects of the order that the other fields and the store's markers reflect.
	Checked ArchiveSuspects `json:"checked,omitempty"`
	// Rechecked is the part of ArchiveOrder.Recheck that they reflect.
	Rechecked ArchiveRecheck `json:"rechecked,omitzero"`
	// Unchecked is the part whose objects were reported as unreadable, perhaps before a repair, and await the uploader's check.
	Unchecked ids.RangeSet `json:"unchecked,omitempty"`
	// Inherited is the part of that window which is only under an ancestor's prefix.
	Inherited ids.RangeSet `json:"inherited,omitempty"`
	// IsPartial is true until the first listing has ended. The sets may then omit old log.
	IsPartial bool `json:"partial,omitempty"`
	// Gap is the latest log that was released without being archived, or that precedes the archive; see FindGivenUp.
	Gap *ArchiveRange `json:"gap,omitempty"`
	// Fork is archived log that the latest override gave up.
	Fork *ArchiveRange `json:"fork,omitempty"`
	// DuplicateCount is how many of its segments the uploader found stored already.
	DuplicateCount int `json:"duplicate_count,omitempty"`
	// ExpiryFailure is the error of the last attempt to delete expired objects, or empty.
	ExpiryFailure string `json:"expiry_failure,omitempty"`
}

// ArchiveRange is a range of log, and the time of the event that concerns it. It is immutable.
type ArchiveRange struct {
	First ids.Point `json:"first"`
	End   ids.Point `json:"end"`
	Time  time.Time `json:"time"`
}

// GetListed returns the log that has an object, readable or not.
func (e *ArchiveExtent) GetListed() ids.RangeSet {
	return e.Ranges.Union(e.Damaged).Union(e.Cold).Union(e.Unchecked)
}

// GetUnreadable returns the log that the archive should have, and may not be able to serve.
func (e *ArchiveExtent) GetUnreadable() ids.RangeSet {
	return e.Missing.Union(e.Damaged).Union(e.Cold).Union(e.Unchecked)
}

// FindGivenUp returns Gap, or nil if that log precedes the start of archive.
func (e *ArchiveExtent) FindGivenUp(archive *topology.Archive) *ArchiveRange {
	if e.Gap == nil || !archive.GetRelease().IsGivenUp(ids.Range{First: e.Gap.First, End: e.Gap.End}) {
		return nil
	}
	return e.Gap
}

// ApplyRelease returns the extent in which the log that release gives up is a gap, although the store may have no record of it.
// It returns e, which may be nil, if nothing changes.
func (e *ArchiveExtent) ApplyRelease(now time.Time, release topology.ArchiveRelease) *ArchiveExtent {
	if e == nil {
		return nil
	}
	gaps := release.SelectGaps(e.Missing).Union(release.SelectGaps(e.Damaged))
	if len(gaps) == 0 {
		return e
	}
	next := *e
	next.Missing, next.Damaged, next.Refused = e.Missing.Subtract(gaps), e.Damaged.Subtract(gaps), e.Refused.Subtract(gaps)
	if last := gaps[len(gaps)-1]; e.Gap == nil || release.IsGivenUp(last) {
		next.Gap = &ArchiveRange{First: last.First, End: last.End, Time: now.UTC()}
	}
	return &next
}

// ArchiveRecheck is log whose objects the uploader reads again. It is immutable.
type ArchiveRecheck struct {
	Ranges ids.RangeSet `json:"ranges,omitempty"`
	// Round changes whenever log is added, since a check that precedes the suspicion does not count.
	Round Stamp `json:"round,omitempty"`
}

// Get returns the zero value if r is nil.
func (r *ArchiveRecheck) Get() ArchiveRecheck {
	if r == nil {
		return ArchiveRecheck{}
	}
	return *r
}

// ArchiveSuspect is one failure of a node to read the object of Range.
type ArchiveSuspect struct {
	Range   ids.Range `json:"range"`
	FoundAt Stamp     `json:"found_at"`
	// IsMerged is true if Range instead encloses all failures for which the report has no room.
	IsMerged bool `json:"merged,omitempty"`
}

// ArchiveSuspects is immutable once reported. A message has a pointer to it, so that the message is comparable.
type ArchiveSuspects []ArchiveSuspect

// GetList returns nil if s is nil.
func (s *ArchiveSuspects) GetList() ArchiveSuspects {
	if s == nil {
		return nil
	}
	return *s
}

// ArchiveFault classifies a failure to use the archive.
type ArchiveFault string

// The values of ArchiveFault.
const (
	// ArchiveNoAccess: the node has no credentials, or its store is not the cluster's archive.
	ArchiveNoAccess    ArchiveFault = "no_access"
	ArchiveUnreachable ArchiveFault = "unreachable"
	ArchiveFull        ArchiveFault = "full"
	ArchiveDamaged     ArchiveFault = "damaged"
	// ArchiveCold: the object is in a storage class that must be restored before a read.
	ArchiveCold ArchiveFault = "cold"
	// ArchiveLogMissing: the archive has no object for log that it should have.
	ArchiveLogMissing ArchiveFault = "log_missing"
)

// ArchiveFailure is the zero value if the last attempt succeeded.
type ArchiveFailure struct {
	Fault   ArchiveFault `json:"fault,omitempty"`
	Message string       `json:"message,omitempty"`
}

// ArchiveOrder is the primary's view of the archive. It goes to every standby when it changes.
type ArchiveOrder struct {
	Log ids.LogID `json:"log,omitempty"`
	// Generation is that of the topology.Archive that the order concerns.
	Generation ids.Epoch `json:"generation"`
	// Extent is nil until an uploader has reported one.
	Extent *ArchiveExtent `json:"extent,omitempty"`
	// Assignment is not 0 if the receiver is the uploader.
	Assignment Stamp `json:"assignment,omitempty"`
	// KeepFrom is the position from which the uploader must not expire log, under the windows of Epoch.
	KeepFrom ids.Position `json:"keep_from,omitempty"`
	Epoch    ids.Epoch    `json:"epoch,omitempty"`
	// Suspects holds those of all reports, for the uploader to check.
	Suspects *ArchiveSuspects `json:"suspects,omitempty"`
	// Recheck is for the uploader too, which checks it between its uploads.
	Recheck *ArchiveRecheck `json:"recheck,omitempty"`
	// Held holds the suspects of all reports whose log the configuration holds, or that need no hold.
	Held *ArchiveSuspects `json:"held,omitempty"`
	// NeedsAudit tells the uploader that a release awaits its listing, which it must not defer.
	NeedsAudit bool `json:"needs_audit,omitempty"`
}

// AppendFrame implements Message.
func (o *ArchiveOrder) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeArchiveOrder, o)
}

func (o *ArchiveOrder) getLog() ids.LogID { return o.Log }

// ArchiveReport is a node's experience of the archive. It goes to the primary when it changes.
type ArchiveReport struct {
	Log        ids.LogID `json:"log,omitempty"`
	Generation ids.Epoch `json:"generation"`
	// ID is from the identity object, if the node has ever read it. Access is the result of the last try.
	ID     topology.ArchiveID `json:"id,omitempty"`
	Access ArchiveFailure     `json:"access,omitzero"`
	// Write is set if the store denies the node's writes.
	Write ArchiveFailure `json:"write,omitzero"`
	// Extent and Upload are the results of its work under Assignment.
	Assignment Stamp          `json:"assignment,omitempty"`
	Extent     *ArchiveExtent `json:"extent,omitempty"`
	Upload     ArchiveFailure `json:"upload,omitzero"`
	// Epoch is that of its last finished step. Extent shows all that it has expired under earlier ones.
	Epoch ids.Epoch `json:"epoch,omitempty"`
	// FenceEpoch is the last topology.WriterFence.FirstEpoch that it has recorded in the store.
	FenceEpoch ids.Epoch `json:"fence_epoch,omitempty"`
	// IsStaging is true while it has sent several segments that await their turn, which a successor would read from disk.
	IsStaging bool `json:"staging,omitempty"`
	// Progress changes every few seconds while the store answers the uploader.
	Progress uint64 `json:"progress,omitempty"`
	// IsIdle is true while the uploader waits for no answer of the store, so that Progress need not change.
	IsIdle bool `json:"idle,omitempty"`
	// IsAuditLate is true from when the uploader has deferred a listing until it has served ArchiveOrder.NeedsAudit.
	IsAuditLate bool `json:"audit_late,omitempty"`
	// Read is the failure of a recent read, unless a later one succeeded.
	Read ArchiveFailure `json:"read,omitzero"`
	// Suspects holds the node's failed reads, until an order has them in Held and its extent in Checked.
	Suspects *ArchiveSuspects `json:"suspects,omitempty"`
	// Stalled is the log of the objects of which a read has stalled, and has no result yet. It is immutable.
	Stalled *ids.RangeSet `json:"stalled,omitempty"`
	// Backups is set on the uploader of a log of WAL, after its first review of them.
	Backups *BackupStatus `json:"backups,omitempty"`
}

// GetStalled returns nil if Stalled is nil.
func (r *ArchiveReport) GetStalled() ids.RangeSet {
	if r.Stalled == nil {
		return nil
	}
	return *r.Stalled
}

// AppendFrame implements Message.
func (r *ArchiveReport) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeArchiveReport, r)
}

func (r *ArchiveReport) getLog() ids.LogID { return r.Log }

// ArchiveStatus is the primary's account of the archive.
type ArchiveStatus struct {
	// Uploader is empty while no node can upload.
	Uploader string         `json:"uploader,omitempty"`
	Extent   *ArchiveExtent `json:"extent,omitempty"`
	// HeldBytes is the most saved log that a node keeps because the archive lacks it, or log before it.
	HeldBytes int64 `json:"held_bytes"`
	// Lag is for how long the oldest record that is not archived has been saved.
	Lag time.Duration `json:"lag_ns"`
	// Failure is the latest failure of an upload, until one succeeds, or why no node can upload.
	Failure ArchiveFailure `json:"failure,omitzero"`
	// HasSecondUploader is true if segments were lately found stored by another process.
	HasSecondUploader bool `json:"has_second_uploader,omitempty"`
	// Release is what `archive release` would commit now, and OmittedLossCount the number of ranges that it has no room for.
	Release          topology.ArchiveRelease `json:"release,omitzero"`
	OmittedLossCount int                     `json:"omitted_loss_count,omitempty"`
	// ReleaseBasis is that of the configuration in which the primary computed Release.
	ReleaseBasis topology.ReleaseBasis `json:"release_basis,omitzero"`
	// IsEndUnknown is true if Release omits the log that is not archived yet, since the primary does not know where that starts.
	IsEndUnknown bool `json:"end_unknown,omitempty"`
}

// ArchiveCheck is the result of rereading the archived offsets from First up to End.
type ArchiveCheck struct {
	First        ids.Offset `json:"first_offset"`
	End          ids.Offset `json:"end_offset"`
	SegmentCount int        `json:"segments"`
	ReadBytes    int64      `json:"read_bytes"`
	// IsFinished is true if End is the archive's end.
	IsFinished bool `json:"finished"`
	// Problems holds what is damaged or missing, and Gaps what was given up.
	Problems []ArchiveProblem `json:"problems,omitempty"`
	Gaps     []ArchiveProblem `json:"gaps,omitempty"`
	// IsHoldPending is true if the configuration may not hold the nodes' copies of Problems yet.
	IsHoldPending bool `json:"hold_pending,omitempty"`
}

// ArchiveProblem is a range of offsets that cannot be read from the archive.
type ArchiveProblem struct {
	First  ids.Offset `json:"first_offset"`
	End    ids.Offset `json:"end_offset"`
	Reason string     `json:"reason"`
	// IsCold is true for an object in cold storage, which may well be intact.
	IsCold bool `json:"cold,omitempty"`
}
