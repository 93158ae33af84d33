package topology

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// Configuration is the record of one log at one of its epochs. It is immutable once built:
// Apply returns a copy, so a pointer to one may be shared freely.
type Configuration struct {
	Cluster ids.ClusterID `json:"cluster"`
	Log     ids.LogID     `json:"log,omitempty"`
	// Name is empty for ids.DefaultLog. Use GetName.
	Name  string    `json:"name,omitempty"`
	Epoch ids.Epoch `json:"epoch"`
	// CreatedAt is by the clock of a witness. It is zero for ids.DefaultLog.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// IsDeleted makes this record the log's tombstone, and its last. Members and Tombstones name the nodes that may still have files.
	IsDeleted bool `json:"deleted,omitempty"`
	// Placement is zero for ids.DefaultLog. Use GetPlacement.
	Placement Placement `json:"placement,omitzero"`
	// IsHomeSitePending is true from a change of the home site until the primary is there.
	IsHomeSitePending bool `json:"home_site_pending,omitempty"`
	// Term is 0 until the first primary is appointed.
	Term ids.Term `json:"term"`
	// CommitSet is the primary, then its synchronous standbys in order of
	// succession. Every running process named here holds every saved record.
	CommitSet  []Process   `json:"commit_set"`
	Members    []Member    `json:"members"`
	Tombstones []Tombstone `json:"tombstones,omitempty"`
	Policy     Policy      `json:"policy"`
	LogKind    LogKind     `json:"log_kind,omitempty"`
	// Database, if set, makes the primary the receiver of that database's WAL. It is never modified.
	Database *Database `json:"database,omitempty"`
	Archive  Archive   `json:"archive,omitzero"`
	// WriterFence admits appends and trims.
	WriterFence WriterFence `json:"writer_fence,omitzero"`
	// TrimOffset is the offset before which the application discarded history.
	TrimOffset ids.Offset `json:"trim_offset,omitempty"`
	// ForcedTrimOffset is the part of that trim which overrides the members' own windows too.
	ForcedTrimOffset ids.Offset `json:"forced_trim_offset,omitempty"`
	// HasConsumers precedes the log's first consumer, and stays set. A new primary then releases nothing until it knows their cursors.
	HasConsumers bool `json:"has_consumers,omitempty"`
	// ConsumerFloor is the offset below which the holds of consumers were dropped. Use GetConsumerFloor.
	ConsumerFloor ids.Offset `json:"consumer_floor,omitempty"`
	// Losses holds the latest losses of history, oldest first. It is never modified.
	Losses []Loss `json:"losses,omitempty"`
	// Baseline says which log is lost if no holder has it. Its slices are never modified.
	Baseline Baseline `json:"baseline,omitzero"`
	// SwitchoverTarget is the member to which the primary is to
	// hand over. Any new term clears it.
	SwitchoverTarget ids.MemberID `json:"switchover_target,omitempty"`
	// AutomaticSwitchoverCount counts the latest requests in a row that primaries made for their own faults. It sets their backoff.
	AutomaticSwitchoverCount int `json:"automatic_switchover_count,omitempty"`
	// ForcedEnd is the end of the log that the witnesses chose, below which the appointee does not start this term.
	// It has a position only if the appointee must first cut its damaged log there. Any other override sets only the offset.
	ForcedEnd ids.Point `json:"forced_end,omitzero"`
	// ForcedTerm is the last term that began by an operator's override. Log of
	// earlier terms that diverges from it is quarantined, even if it was saved.
	ForcedTerm ids.Term `json:"forced_term,omitempty"`
	// ContinuedTerm, if set, is the term whose primary process went on to lead ForcedTerm, which so gave up only lost epochs.
	ContinuedTerm ids.Term `json:"continued_term,omitempty"`
	// EarlierForcedTerms holds the latest earlier values of ForcedTerm, in ascending order. It is never modified.
	EarlierForcedTerms []ids.Term `json:"earlier_forced_terms,omitempty"`
	// ReusedOffset, if set, is the first offset that an override or a restore may have used again. It is never modified.
	ReusedOffset *ids.Offset `json:"reused_offset,omitempty"`
	// SkippedEpochCount is how many of the numbers below Epoch this configuration's predecessors did not use.
	SkippedEpochCount ids.Epoch `json:"skipped_epoch_count,omitempty"`
	// EpochClockOffset is by how much the first epoch exceeded the Unix time in milliseconds. Every skip adds it to the clock.
	EpochClockOffset ids.Epoch `json:"epoch_clock_offset,omitempty"`
	// IsAdoption is true if this epoch continues one that the witnesses had lost. Another lost epoch may have its number.
	IsAdoption bool `json:"is_adoption,omitempty"`
	// RecordVersion is the cluster version at which this record was written, or 0 for version.First.
	RecordVersion version.Cluster `json:"record_version,omitempty"`
	version.RehearsalConfiguration
	// NextID is the next unused member ID. The witnesses take their IDs from that of ids.DefaultLog.
	NextID uint64 `json:"next_id"`
}

// Process is one opening of a member's replica. An empty Boot matches no running process.
type Process struct {
	Member ids.MemberID `json:"member"`
	Boot   ids.BootID   `json:"boot"`
	// Incarnation tells apart the openings of the replica under one Boot. A later one has forgotten what the earlier acknowledged.
	Incarnation ids.Incarnation `json:"incarnation,omitempty"`
	// Disk is the data directory that it runs on. An entry of the commit set keeps it when it loses its Boot.
	Disk ids.DiskID `json:"disk,omitempty"`
}

// IsSameOpening reports whether p and other are the same replica in memory, whatever member it takes itself for.
func (p Process) IsSameOpening(other Process) bool {
	return p.Boot == other.Boot && p.Incarnation == other.Incarnation
}

// State is a member's stage in its life cycle.
type State string

// A member is added as joining, and is active once it follows the end of the log. It
// needs a resync when the log that it lacks is no longer held for it.
const (
	StateJoining     State = "joining"
	StateActive      State = "active"
	StateNeedsResync State = "needs_resync"
)

// Role is what operators see of a member: its state and commit set entry.
type Role string

// The roles that a member can have.
const (
	RolePrimary     Role = "primary"
	RoleSync        Role = "sync"
	RoleAsync       Role = "async"
	RoleJoining     Role = "joining"
	RoleNeedsResync Role = "needs_resync"
)

// Member is a data node that has a replica of the log.
type Member struct {
	ID           ids.MemberID `json:"id"`
	Name         string       `json:"name"`
	Site         string       `json:"site"`
	Address      string       `json:"address"`
	State        State        `json:"state"`
	SyncEligible bool         `json:"sync_eligible"`
	// Retiring marks a member that an operator removed, until it has left the commit
	// set and others have its log. MayLoseHistory is that request's AllowHistoryLoss.
	Retiring       bool `json:"retiring,omitempty"`
	MayLoseHistory bool `json:"may_lose_history,omitempty"`
	// AwaitsGuard marks a retirement that began without evidence of the copies. The member's own window lasts until it leaves.
	AwaitsGuard bool `json:"awaits_guard,omitempty"`
	// IsDraining keeps a retiring member of ids.DefaultLog, and so its node, until no other log has a replica there.
	IsDraining bool `json:"draining,omitempty"`
	// DrainedBoot, in ids.DefaultLog, is the process that an operator has asked to leave every commit set. It means nothing to a later one.
	DrainedBoot ids.BootID `json:"drained_boot,omitempty"`
	// Replaces names the member that leaves once this one is active.
	Replaces string `json:"replaces,omitempty"`
	// HoldNodeID was the ID of its node when its hold was last dropped. It is 0 in ids.DefaultLog.
	HoldNodeID ids.MemberID `json:"hold_node_id,omitempty"`
	// History, if set, makes this member keep log for longer than the policy.
	History *HistoryWindow `json:"history,omitempty"`
	// WindowsEpoch added the member or last changed its windows.
	WindowsEpoch ids.Epoch `json:"windows_epoch,omitempty"`
	// LengthenedEpoch added it or last made them cover more. By an earlier report, it may have released log that they cover.
	LengthenedEpoch ids.Epoch `json:"lengthened_epoch,omitempty"`
	// ShortenedEpoch last gave it a window of its own that does not include the previous one.
	ShortenedEpoch ids.Epoch `json:"shortened_epoch,omitempty"`
	// ShortenedEnd was the end of its log then, or is zero if that is unknown. The previous window covered no later log.
	ShortenedEnd ids.Point `json:"shortened_end,omitzero"`
	// ArchiveHold is the position at which a release without a ledger moved the member's hold to the archive. Nothing sets it now.
	ArchiveHold *ids.Position `json:"archive_hold,omitempty"`
}

// Tombstone records the removal of a member.
type Tombstone struct {
	Member  Member    `json:"member"`
	Removed ids.Epoch `json:"removed_epoch"`
}

// Primary returns the process that leads the current term.
func (c *Configuration) Primary() Process { return c.CommitSet[0] }

// FindMember returns the member with the given ID, or nil.
func (c *Configuration) FindMember(id ids.MemberID) *Member {
	return findElement(c.Members, func(member Member) bool { return member.ID == id })
}

// FindMemberByName returns the member with the given name, or nil.
func (c *Configuration) FindMemberByName(name string) *Member {
	return findElement(c.Members, func(member Member) bool { return member.Name == name })
}

// FindTombstone returns the latest removal of the given name, or nil.
func (c *Configuration) FindTombstone(name string) *Tombstone {
	return findElement(c.Tombstones, func(tombstone Tombstone) bool { return tombstone.Member.Name == name })
}

// IsInCommitSet reports whether the commit set names any process of a member.
func (c *Configuration) IsInCommitSet(id ids.MemberID) bool {
	return slices.ContainsFunc(c.CommitSet, func(process Process) bool { return process.Member == id })
}

// GetRole returns the role of a member.
func (c *Configuration) GetRole(member *Member) Role {
	switch {
	case c.Primary().Member == member.ID:
		return RolePrimary
	case c.IsInCommitSet(member.ID):
		return RoleSync
	case member.State == StateJoining:
		return RoleJoining
	case member.State == StateNeedsResync:
		return RoleNeedsResync
	default:
		return RoleAsync
	}
}

func findElement[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}
