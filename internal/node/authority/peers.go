// Package authority decides which peers speak for the cluster or for a log, and when a node asks the witnesses.
//
// Only the members of the newest known configuration do. The one exception lets a node rejoin after all of the
// peers that it knows were replaced: once it is isolated, it accepts a configuration from a witness that was added and not removed.
//
// A host has one Witnesses, and each of its replicas one Peers.
package authority

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// confirmInterval is the period at which a linearizable read is repeated.
	confirmInterval = 100 * time.Millisecond
	// maxConfirmInterval limits the backoff of a replica that has had no answer since it opened.
	maxConfirmInterval = 400 * time.Millisecond
)

// ReadReason says why a replica needs a linearizable read of its log's record.
type ReadReason uint8

// The reasons, in ascending order of urgency.
const (
	ReadNone ReadReason = iota
	// ReadOverride follows a peer whose override the replica has rejected.
	ReadOverride
	// ReadMembership precedes the first answer of a replica.
	ReadMembership
	// ReadTerm confirms a term whose wait set is too slow for that.
	ReadTerm
	// ReadConflict decides between two overrides. The first read does not wait for the interval.
	ReadConflict
)

// GetInterval returns the period of a read that has been needed for duration.
func (r ReadReason) GetInterval(duration time.Duration) time.Duration {
	switch r {
	case ReadTerm, ReadConflict:
		return confirmInterval
	case ReadMembership: // After a power cut every node asks, and must not keep slow witnesses overloaded.
		return min(max(duration/4, confirmInterval), maxConfirmInterval)
	default:
		return pollInterval
	}
}

// Peers is the state of one replica.
type Peers struct {
	// configuration is the newest known one, or nil.
	configuration *topology.View
	// Only a read that started from minReadTime on, and has at least minEpoch, confirms the replica.
	minReadTime time.Time
	minEpoch    ids.Epoch
	isConfirmed bool
	overrideState
}

// NewPeers takes the stored configuration or nil.
func NewPeers(now time.Time, stored *topology.View) *Peers {
	peers := &Peers{configuration: stored}
	peers.RequireConfirmation(now)
	return peers
}

// RequireConfirmation makes IsConfirmed false until a later read succeeds.
func (p *Peers) RequireConfirmation(now time.Time) {
	p.isConfirmed, p.minReadTime = false, now
	if p.configuration != nil {
		p.minEpoch = p.configuration.Epoch
	}
}

// SetConfiguration takes each newer epoch of the log or of the cluster.
func (p *Peers) SetConfiguration(configuration *topology.View) {
	if p.configuration != nil && p.configuration.ForcedTerm != configuration.ForcedTerm {
		p.rejectedTerms = nil
	}
	if p.configuration = configuration; p.conflict != nil && configuration.ProvesForcedTerm(p.conflict.ForcedTerm) {
		p.conflict = nil
	}
}

// IsConfirmed reports whether a linearizable read from the witnesses has succeeded.
func (p *Peers) IsConfirmed() bool { return p.isConfirmed }

// HandleAnswer takes the epoch of a linearizable read that started at readTime, and reports whether that confirms the replica.
func (p *Peers) HandleAnswer(readTime time.Time, epoch ids.Epoch) (isFirst bool) {
	// A lower epoch comes from witnesses that lost their disks.
	isFirst = !p.isConfirmed && !readTime.Before(p.minReadTime) && epoch >= p.minEpoch
	p.isConfirmed, p.hasSeenOtherOverride, p.haltedForcedTerm = p.isConfirmed || isFirst, false, 0
	return isFirst
}

// IsMember reports whether name is a member of the log. A node of the cluster that has no replica of it may be a removed member.
func (p *Peers) IsMember(name string) bool {
	return p.configuration != nil && p.configuration.FindMemberByName(name) != nil
}

// GetReadReason returns the most urgent one.
func (p *Peers) GetReadReason(needsTermConfirmation bool) ReadReason {
	switch {
	case p.conflict != nil:
		return ReadConflict
	case needsTermConfirmation:
		return ReadTerm
	case !p.isConfirmed:
		return ReadMembership
	case p.hasSeenOtherOverride:
		return ReadOverride
	default:
		return ReadNone
	}
}
