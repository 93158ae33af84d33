package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Holds gives the wait set the primary's hold for each member, so that a
// successor continues every one of them.
type Holds struct {
	Log   ids.LogID `json:"log,omitempty"`
	Holds []Hold    `json:"holds"`
}

// AppendFrame implements Message.
func (h *Holds) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeHolds, h) }

func (h *Holds) getLog() ids.LogID { return h.Log }

// Hold is the log that is kept for one member.
type Hold struct {
	Member ids.MemberID `json:"member"`
	// Position is the end of the saved log that the member has durably.
	Position ids.Position `json:"position"`
	// MissingBytes is the saved log that the member is known to lack.
	MissingBytes int64 `json:"missing_bytes,omitempty"`
	// Archive is the archive that the member has shown it can read, if any.
	Archive topology.ArchiveID `json:"archive,omitempty"`
}

// LogAge says that the log before Position has been saved for at least Age.
type LogAge struct {
	Position ids.Position `json:"position"`
	// Term wrote the batch that ends at Position.
	Term ids.Term      `json:"term"`
	Age  time.Duration `json:"age_ns"`
}
