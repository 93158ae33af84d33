package logkind

import (
	"bytes"

	"github.com/epochlog/epochlog/internal/protocol/record"
)

// The header of a record of package postgres/logview, whose tests compare these with its encoders.
const (
	recordMagic       = "PGWL"
	recordKindIndex   = 5
	recordHeaderBytes = 36

	kindWAL           = 2
	kindFence         = 3
	kindLift          = 4
	kindReplicaFence  = 5
	kindCompressedWAL = 6
)

// FindFenceChanges reports whether payload sets or lifts a PostgreSQL fence. A fence that follows WAL in the
// same append does not count: a receiver repeats the fence in force in that way.
func FindFenceChanges(payload record.Payload) (sets, lifts bool) {
	hasWAL := false
	for data := range payload.Records() {
		if len(data) < recordHeaderBytes || !bytes.HasPrefix(data, []byte(recordMagic)) {
			continue
		}
		switch kind := data[recordKindIndex]; {
		case kind == kindLift:
			lifts = true
		case !hasWAL && (kind == kindFence || kind == kindReplicaFence):
			sets = true
		case kind == kindWAL || kind == kindCompressedWAL:
			hasWAL = hasWAL || len(data) > recordHeaderBytes
		}
	}
	return sets, lifts
}
