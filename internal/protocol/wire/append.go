package wire

import (
	"math"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

const (
	// AnyOffset as Append.ExpectedOffset makes the append unconditional.
	AnyOffset ids.Offset = math.MaxUint64
	// MaxUnresolvedAppends bounds the requests that one producer has in flight,
	// and so the offsets that deduplication remembers for it.
	MaxUnresolvedAppends = 32
	// AppendFixedBytes is the size of an Append body before its payload.
	AppendFixedBytes = 16 + 4*8

	appendResultFixedBytes = 3 * 8
)

// Append asks the primary to store records atomically, at consecutive offsets.
// A connection carries the appends of one producer.
//
// The primary stores a sequence if it directly follows the producer's last
// stored one, or if it is higher and UnresolvedCount is 0. A refusal therefore
// also stops the requests pipelined behind it, and order is kept. A sequence
// that is already stored is answered with its original offset.
type Append struct {
	Producer ids.ProducerID
	Sequence ids.Sequence
	// UnresolvedCount is Sequence minus the oldest sequence that the producer
	// may still retry. It is less than MaxUnresolvedAppends.
	UnresolvedCount int
	// NotBefore is a saved offset that the producer knew before it first sent
	// this sequence. It lets a primary that has no state for the producer tell
	// a new append from the retry of one whose state expired. AnyOffset skips
	// that check.
	NotBefore ids.Offset
	// ExpectedOffset is the offset that the first record must get.
	ExpectedOffset ids.Offset
	Payload        record.Payload
}

// AppendFrame implements Message.
func (a *Append) AppendFrame(buffer []byte) []byte {
	return append(a.AppendPrefix(buffer), a.Payload...)
}

// AppendPrefix appends the frame up to, but not including, the payload.
func (a *Append) AppendPrefix(buffer []byte) []byte {
	buffer = append(appendFrameHeader(buffer, TypeAppend, AppendFixedBytes+len(a.Payload)), a.Producer[:]...)
	return appendFields(buffer, uint64(a.Sequence), uint64(a.UnresolvedCount), uint64(a.NotBefore), uint64(a.ExpectedOffset))
}

// ParseAppend decodes an Append that aliases body. It does not validate the
// payload.
func ParseAppend(body []byte) (Append, error) {
	if len(body) < AppendFixedBytes {
		return Append{}, newShortFrameError("append", body, AppendFixedBytes)
	}
	fields := fieldReader(body[16:])
	return Append{
		Producer:        ids.ProducerID(body[:16]),
		Sequence:        ids.Sequence(fields.readField()),
		UnresolvedCount: int(min(fields.readField(), math.MaxInt32)),
		NotBefore:       ids.Offset(fields.readField()),
		ExpectedOffset:  ids.Offset(fields.readField()),
		Payload:         body[AppendFixedBytes:],
	}, nil
}

// AppendResult answers one Append. Results may arrive out of order.
type AppendResult struct {
	Sequence ids.Sequence
	Code     Code
	// Offset is that of the first record for CodeOK, the end of the log for
	// CodeConflict, and a fresh NotBefore for CodeExpired.
	//
	// A conflict is reported only once that end is saved and the term is
	// confirmed. If it is above the expected offset, no transmission of the
	// append was or ever will be stored.
	Offset  ids.Offset
	Message string
}

// AppendFrame implements Message.
func (r *AppendResult) AppendFrame(buffer []byte) []byte {
	buffer = appendFrameHeader(buffer, TypeAppendResult, appendResultFixedBytes+len(r.Message))
	return append(appendFields(buffer, uint64(r.Sequence), uint64(r.Code), uint64(r.Offset)), r.Message...)
}

// ParseAppendResult decodes an AppendResult.
func ParseAppendResult(body []byte) (AppendResult, error) {
	if len(body) < appendResultFixedBytes {
		return AppendResult{}, newShortFrameError("append result", body, appendResultFixedBytes)
	}
	fields := fieldReader(body)
	return AppendResult{
		Sequence: ids.Sequence(fields.readField()),
		Code:     Code(min(fields.readField(), math.MaxUint8)),
		Offset:   ids.Offset(fields.readField()),
		Message:  string(body[appendResultFixedBytes:]),
	}, nil
}

// Release tells the primary to forget a producer, and is not answered. The
// producer must have had a result for every transmission, on every connection,
// and must send nothing more: a later arrival would be stored as a new append.
type Release struct {
	Producer ids.ProducerID
}

// AppendFrame implements Message.
func (r *Release) AppendFrame(buffer []byte) []byte {
	return append(appendFrameHeader(buffer, TypeRelease, len(r.Producer)), r.Producer[:]...)
}

// ParseRelease decodes a Release.
func ParseRelease(body []byte) (Release, error) {
	var release Release
	if copy(release.Producer[:], body) < len(release.Producer) {
		return Release{}, newShortFrameError("release", body, len(release.Producer))
	}
	return release, nil
}
