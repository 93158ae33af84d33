package wire

import "github.com/epochlog/epochlog/internal/protocol/ids"

// RelayOrder is how the primary makes a standby send its saved log to Target.
// It replaces any earlier order for Target, and lasts as long as its link.
type RelayOrder struct {
	Log    ids.LogID    `json:"log,omitempty"`
	Target ids.MemberID `json:"target"`
	// Assignment is the primary's stamp when it gave the order, or 0 to stop.
	Assignment Stamp `json:"assignment"`
}

// AppendFrame implements Message.
func (r *RelayOrder) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeRelayOrder, r)
}

// RelayAttach opens a link from a relay to its target, which answers with
// Attached. The Ship messages that follow set only Saved and Batches.
type RelayAttach struct {
	Term ids.Term `json:"term"`
	RelayOrder
}

// AppendFrame implements Message.
func (r *RelayAttach) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeRelayAttach, r)
}
