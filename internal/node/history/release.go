package history

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The primary's limits reach a standby at once, but what justifies them travels with the log: the snapshot before
// a trim, or a consumer's commit. An override may end the log where this node's does. So it follows the limits
// only once it has flushed the log that was saved when they were sent. See journal/release-order.md.

// Progress relates a node's log to the limits that it has. The zero value delays no release.
type Progress struct {
	// RequiredEnd is the saved position that came with the limits, or is unbounded if none did. It is 0 in the commit set.
	RequiredEnd         ids.Position
	WriteBytesPerSecond int64
	// Stored is the result of GetAppliedOffsets that a restart would find. It is unknown if the node cannot store that.
	Stored topology.ReleaseOffsets
}

// pendingRelease is a release of the log before limit, for which the node needs the log before requiredEnd.
type pendingRelease struct {
	limit, requiredEnd ids.Position
	offsets            topology.ReleaseOffsets
	epoch              ids.Epoch
	directory          *wire.Directory
}

type releaseState struct {
	// pending is not replaced while it waits, or a standby that always lags would never release.
	pending *pendingRelease
	applied topology.ReleaseOffsets
	// directory came with the last release that the local log justifies, or else with the first. It may be nil.
	directory *wire.Directory
}

// GetAppliedOffsets returns the last offsets whose justification is in the local log. It has released no log by later ones.
func (k *Keeper) GetAppliedOffsets() topology.ReleaseOffsets { return k.releases.applied }

// SetAppliedOffsets takes the stored ones, or those that a new configuration implies.
func (k *Keeper) SetAppliedOffsets(offsets topology.ReleaseOffsets) { k.releases.applied = offsets }

// HasPendingRelease reports whether a later ReleaseLog may release more by the same limits.
func (k *Keeper) HasPendingRelease() bool { return k.releases.pending != nil }

// delayRelease returns the part of limit that the local log justifies now.
func (k *Keeper) delayRelease(r *Replica, limit ids.Position) (justified ids.Position) {
	state, end := &k.releases, min(k.log.GetState().Durable.Position, r.Saved.Position)
	latest := pendingRelease{limit, r.Progress.RequiredEnd, r.Configuration.GetReleaseOffsets(), r.getEpoch(), k.directory}
	state.directory = cmp.Or(state.directory, k.directory)
	for _, release := range []*pendingRelease{state.pending, &latest} {
		// A longer window may have replaced the one that justified a pending release, even if a later trim releases the same log.
		if release == nil || release.requiredEnd == ids.UnboundedPoint.Position || release.epoch < r.Member.LengthenedEpoch {
			continue
		}
		if state.pending = release; end < release.requiredEnd {
			break
		}
		if state.directory = release.directory; !state.applied.IsKnown || !state.applied.Covers(release.offsets) {
			state.applied = release.offsets
		}
		if !r.Progress.Stored.Covers(release.offsets) {
			break
		}
		justified, state.pending = min(limit, release.limit), nil
	}
	// A full disk could never take the log that would let it release.
	// The rate has a spike after a reconnection, but no more than the backlog can arrive before the release is justified.
	backlogBytes := 2*r.Configuration.Policy.SegmentBytes + measureDistance(end, r.Progress.RequiredEnd)
	if k.log.GetFreeBytes() < min(backlogBytes, 2*getMinFreeBytes(r.Configuration, r.Progress.WriteBytesPerSecond)) {
		return limit
	}
	return justified
}
