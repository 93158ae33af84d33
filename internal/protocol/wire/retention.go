package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Holding is a standby's report of the log that it has. It replaces the previous one.
type Holding struct {
	Log   ids.LogID `json:"log,omitempty"`
	Epoch ids.Epoch `json:"epoch"`
	// TrimOffset is that of Epoch.
	TrimOffset ids.Offset `json:"trim_offset,omitempty"`
	// FenceEpoch is the topology.WriterFence.FirstEpoch of the configuration that it has stored.
	FenceEpoch ids.Epoch `json:"fence_epoch,omitempty"`
	// TrimPosition ends the segments that its windows have lost to a trim.
	TrimPosition ids.Position `json:"trim_position,omitempty"`
	// EmptyEpoch is the last in which it had no log. Between two reports with the same, it has only released log.
	EmptyEpoch ids.Epoch `json:"empty_epoch,omitempty"`
	// First starts its oldest segment, intact or not.
	First ids.Position `json:"first,omitempty"`
	// Released is its last release of log that its stored ages did not reflect at a restart.
	Released Release `json:"released,omitzero"`
	// Ranges holds the intact and saved segments that a peer can copy.
	Ranges ids.RangeSet `json:"ranges,omitempty"`
	// Damaged holds its other finished segments.
	Damaged ids.RangeSet `json:"damaged,omitempty"`
	// Tail starts the log after them, which ends where its acknowledgements say.
	Tail ids.Point `json:"tail,omitzero"`
	// IsTailDamaged is true while that log awaits a repair, and so counts as no copy.
	IsTailDamaged bool `json:"is_tail_damaged,omitempty"`
	// Unusable is log that a holder offers of a segment which is damaged here. Only a whole segment replaces one.
	Unusable ids.RangeSet `json:"unusable,omitempty"`
	// Pending is log that it may have by its next report: it is copying or flushing that, or reading it again after a restart.
	Pending ids.RangeSet `json:"pending,omitempty"`
	// Unverified is the log that it stored when it got the Verification of VerificationEpoch, and has not read from the device since.
	VerificationEpoch ids.Epoch    `json:"verification_epoch,omitempty"`
	Unverified        ids.RangeSet `json:"unverified,omitempty"`
	// VerifiedArchive holds the archived records that it has read for that Verification. Each position is an offset.
	VerifiedArchive ids.RangeSet `json:"verified_archive,omitempty"`
	// VerifiesExpiring is true if it has a window of its own, and its build reads Directory.Expiring. VerifiedExpiring is what it has read.
	VerifiesExpiring bool         `json:"verifies_expiring,omitempty"`
	VerifiedExpiring ids.RangeSet `json:"verified_expiring,omitempty"`
	// Backfill is the range that it is copying, or is ready to.
	Backfill ids.Range `json:"backfill,omitzero"`
	// IsImporting is true while it copies from another site.
	IsImporting bool `json:"is_importing,omitempty"`
}

// AppendFrame implements Message.
func (h *Holding) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeHolding, h) }

func (h *Holding) getLog() ids.LogID { return h.Log }

// Release says that the log before End had left a member's windows, as they were in Epoch or later.
type Release struct {
	End   ids.Point `json:"end"`
	Epoch ids.Epoch `json:"epoch"`
}

// Source is a reachable holder of log that another member lacks.
type Source struct {
	// Member is topology.ArchiveHolder for the archive.
	Member ids.MemberID `json:"member"`
	Holding
	// IsCaughtUp is true if it is about to finish every segment from Tail on that the primary has finished.
	IsCaughtUp bool `json:"is_caught_up,omitempty"`
}

// Directory tells a member where the claimed log is that it does not have. It is sent when it changes.
type Directory struct {
	Log     ids.LogID `json:"log,omitempty"`
	Epoch   ids.Epoch `json:"epoch"`
	Sources []Source  `json:"sources,omitempty"`
	// SharedFrom starts the holds, if the member lacks some of them. Otherwise it is unbounded.
	SharedFrom ids.Position `json:"shared_from"`
	// HeldOffset is at most the lowest offset that a consumer holds. It is nil if that is unknown, or the log has never had one.
	HeldOffset *ids.Offset `json:"held_offset,omitempty"`
	// Unavailable is the log of any window that no reachable holder has.
	Unavailable ids.RangeSet `json:"unavailable,omitempty"`
	// Absent is the log that no holder has, or that only a silent one has and no window covers.
	Absent ids.RangeSet `json:"absent,omitempty"`
	Offer  Offer        `json:"offer,omitzero"`
	// Verification is zero unless a member is about to give up its copy.
	Verification Verification `json:"verification,omitzero"`
	// Expiring is the log of this member's own window that other members release once it has read it from its device.
	Expiring ids.RangeSet `json:"expiring,omitempty"`
	// UnverifiedArchive holds the archived records that this member is to read for Verification. Each position is an offset.
	UnverifiedArchive ids.RangeSet `json:"unverified_archive,omitempty"`
	// ArchiveHole is log that this member, the uploader, is to copy because no node that has it can upload it.
	ArchiveHole ids.RangeSet `json:"archive_hole,omitempty"`
}

// Verification asks a member to read its log in Ranges from the device. It starts again whenever Epoch changes.
type Verification struct {
	Epoch  ids.Epoch    `json:"epoch"`
	Ranges ids.RangeSet `json:"ranges,omitempty"`
}

// Offer lists the peers from which a standby that is behind or impaired may fetch batches.
type Offer struct {
	// The standby fetches the saved log up to To. If its own is empty, that starts at From.
	From ids.Position `json:"from,omitempty"`
	To   ids.Position `json:"to,omitempty"`
	Logs []MemberLog  `json:"logs,omitempty"`
}

// MemberLog is the contiguous log of an attached member. It may have damage.
type MemberLog struct {
	Member ids.MemberID `json:"member"`
	From   ids.Position `json:"from"`
	To     ids.Position `json:"to"`
}

// AppendFrame implements Message.
func (d *Directory) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeDirectory, d)
}

func (d *Directory) getLog() ids.LogID { return d.Log }

// Limits bounds what a member releases. It moves with the log, so each Ship has it.
type Limits struct {
	// Epoch is the configuration for which the other fields hold, or 0.
	Epoch ids.Epoch
	// KeepFrom is the position from which another holder needs the member's log.
	KeepFrom ids.Position
	// PolicyFrom and OwnFrom start its windows by the primary's measure of size and age, before any trim.
	PolicyFrom, OwnFrom ids.Position
}

// LogAge says that the log before Position has been saved for at least Age.
type LogAge struct {
	Position ids.Position `json:"position"`
	// Offset is that at Position, or 0.
	Offset ids.Offset `json:"offset,omitempty"`
	// Term wrote the batch that ends at Position.
	Term ids.Term      `json:"term"`
	Age  time.Duration `json:"age_ns"`
}
