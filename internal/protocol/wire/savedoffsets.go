package wire

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// sizeGranularity keeps small changes of size from being reported, and from affecting placement.
const sizeGranularity = 64 << 20

// SavedVersion counts the changes of one process's SavedOffsets.
type SavedVersion uint64

// SavedOffset is a lower bound on what the primary of Term has saved.
type SavedOffset struct {
	Log     ids.LogID    `json:"log,omitempty"`
	Term    ids.Term     `json:"term"`
	Offset  ids.Offset   `json:"offset"`
	Version SavedVersion `json:"version,omitempty"`
	// Bytes is the size of the primary's replica, rounded down to a multiple of sizeGranularity.
	Bytes int64 `json:"bytes,omitempty"`
	// Position is set only if topology.View.TracksSavedPosition.
	Position ids.Position `json:"position,omitempty"`
}

// SavedOffsets holds the saved offsets of the logs that a host leads, so that the witnesses hear only of those that have changed.
// The zero value is empty.
type SavedOffsets struct {
	version SavedVersion
	offsets map[ids.LogID]SavedOffset
}

// Set records the saved offset of the host's replica of log, which is the primary of term. An unchanged one has no effect.
func (s *SavedOffsets) Set(log ids.LogID, term ids.Term, saved ids.Point) {
	if known := s.offsets[log]; known.Term == term && known.Offset == saved.Offset && known.Position == saved.Position {
		return
	}
	if s.offsets == nil {
		s.offsets = map[ids.LogID]SavedOffset{}
	}
	s.version++
	s.offsets[log] = SavedOffset{log, term, saved.Offset, s.version, s.offsets[log].Bytes, saved.Position}
}

// SetBytes records the size of a replica for which Set was called.
func (s *SavedOffsets) SetBytes(log ids.LogID, bytes int64) {
	bytes -= bytes % sizeGranularity
	if known, isFound := s.offsets[log]; isFound && known.Bytes != bytes {
		s.version++
		known.Version, known.Bytes = s.version, bytes
		s.offsets[log] = known
	}
}

// Delete forgets log.
func (s *SavedOffsets) Delete(log ids.LogID) { delete(s.offsets, log) }

// FillReply sets the SavedVersion of reply and, if probe asks for them, the earliest changes after its SavedAfter, in order.
func (s *SavedOffsets) FillReply(probe *Probe, reply *ProbeReply) {
	reply.SavedVersion = s.version
	if probe.SavedAfter == nil || *probe.SavedAfter >= s.version {
		return
	}
	for _, saved := range s.offsets {
		if saved.Version > *probe.SavedAfter {
			reply.Saved = append(reply.Saved, saved)
		}
	}
	slices.SortFunc(reply.Saved, func(left, right SavedOffset) int { return cmp.Compare(left.Version, right.Version) })
	reply.Saved = reply.Saved[:min(len(reply.Saved), MaxSavedOffsets)]
}
