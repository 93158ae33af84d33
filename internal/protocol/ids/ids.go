// Package ids gives every kind of number and identifier in epochlog its own
// type, so that mixing two of them fails to compile.
package ids

import (
	"crypto/rand"
	mathrand "math/rand/v2"
)

// Epoch numbers the configurations of one log. Every committed change adds one.
type Epoch uint64

// ClusterEpoch numbers the records of the cluster. It increases, but not by one.
type ClusterEpoch uint64

// Term is the epoch in which a primary was appointed. Replication is fenced by
// term, so a change that keeps the primary never touches the write path.
type Term uint64

// MemberID identifies one membership of a data node. It is never reused: a
// node that is removed and added again gets a new one.
type MemberID uint64

// WitnessID is a witness's Raft ID. It is never reused.
type WitnessID uint64

// LogID identifies a log within its cluster. It is never reused.
type LogID uint64

// DefaultLog is the ID of the log "default", which every cluster has.
const DefaultLog LogID = 0

// Offset is a dense record number that starts at 0. Control batches take none.
type Offset uint64

// Position is a byte position in the log. It is the same on every replica.
type Position uint64

// Point is a boundary between batches: the position and first offset of the
// batch that follows it.
type Point struct {
	Position Position `json:"position"`
	Offset   Offset   `json:"offset"`
}

// Sequence numbers the append requests of one producer, starting at 1.
type Sequence uint64

// ProducerID identifies a writer for deduplication. The zero value opts out.
type ProducerID [16]byte

// ClusterID identifies a cluster for its whole life.
type ClusterID string

// BootID identifies one start of a process.
type BootID string

// Incarnation counts the earlier openings of a replica by one process.
type Incarnation uint64

// DiskID identifies one data directory of a node. An emptied directory gets a new one, and an old image has the same.
type DiskID string

// UpgradedDisk is the ID of a data directory whose log predates disk IDs. A commit set entry without an ID names it.
const UpgradedDisk DiskID = "upgraded"

// AnyDisk is recorded for a member of the commit set that missed the first appointment, or lacked the inherited log then.
// Nothing is saved while its entry remains.
const AnyDisk DiskID = "any"

// RequestID makes the retry of a configuration change idempotent.
type RequestID string

// NewProducerID returns a random ProducerID.
func NewProducerID() ProducerID {
	var id ProducerID
	rand.Read(id[:])
	return id
}

// NewClusterID returns a random ClusterID.
func NewClusterID() ClusterID { return ClusterID(rand.Text()) }

// NewLogID returns a random LogID other than DefaultLog. It is below 2^53, so that every JSON decoder reads it exactly.
func NewLogID(random *mathrand.Rand) LogID { return LogID(1 + random.Uint64N(1<<53-1)) }

// NewBootID returns a random BootID.
func NewBootID() BootID { return BootID(rand.Text()) }

// NewDiskID returns a random DiskID.
func NewDiskID() DiskID { return DiskID(rand.Text()) }

// NewRequestID returns a random RequestID.
func NewRequestID() RequestID { return RequestID(rand.Text()) }
