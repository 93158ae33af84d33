package wire

import (
	"encoding/binary"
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
	// AppendFixedBytes is the size of an Append body before its payload, as this build
	// encodes one without a writer token. A later build may send more.
	AppendFixedBytes = minAppendFixedBytes + 2*8
	writerTokenBytes = 2 * 8

	// The minimums are what clients and nodes without cursor conditions send.
	minAppendFixedBytes       = 1 + 8 + 16 + 3*8 + 4 + 1
	minAppendResultFixedBytes = 1 + 8 + 16 + 2*8 + 1
	appendResultFixedBytes    = minAppendResultFixedBytes + 8
	closeProducerFixedBytes   = 1 + 8 + 16
)

// Append asks the primary to store records atomically, at consecutive offsets.
// A connection may carry the appends of many producers and logs.
//
// The primary stores a sequence if it directly follows the producer's last
// stored one, or if it is higher and UnresolvedCount is 0. A refusal therefore
// also stops the requests pipelined behind it, and order is kept. A sequence
// that is already stored is answered with its original offset.
type Append struct {
	Log      ids.LogID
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
	// ExpectedOffset, PreviousTerm and PreviousCluster are those of a Condition.
	ExpectedOffset  ids.Offset
	PreviousTerm    ids.Term
	PreviousCluster uint64
	// WriterToken is zero unless the writer has set a fence.
	WriterToken ids.WriterToken
	// Checksum is that of Payload, computed when the writer encoded it.
	Checksum record.Checksum
	Payload  record.Payload
}

// SetCondition replaces the append's condition.
func (a *Append) SetCondition(condition Condition) {
	a.ExpectedOffset, a.PreviousTerm, a.PreviousCluster = condition.ExpectedOffset, condition.PreviousTerm, condition.PreviousCluster
}

// AppendFrame implements Message.
func (a *Append) AppendFrame(buffer []byte) []byte {
	return append(a.AppendPrefix(buffer), a.Payload...)
}

// AppendPrefix appends the frame up to, but not including, the payload.
func (a *Append) AppendPrefix(buffer []byte) []byte {
	fixedBytes := AppendFixedBytes
	if !a.WriterToken.IsZero() {
		fixedBytes += writerTokenBytes
	}
	buffer = append(appendBinaryHeader(buffer, TypeAppend, fixedBytes, len(a.Payload), a.Log), a.Producer[:]...)
	buffer = appendFields(buffer, uint64(a.Sequence), uint64(a.NotBefore), uint64(a.ExpectedOffset))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(a.Checksum)), byte(min(a.UnresolvedCount, math.MaxUint8)))
	if buffer = appendFields(buffer, uint64(a.PreviousTerm), a.PreviousCluster); a.WriterToken.IsZero() {
		return buffer
	}
	return appendFields(buffer, uint64(a.WriterToken.Epoch), a.WriterToken.Hash)
}

// ParseAppend decodes an Append that aliases body. It does not validate the
// payload, so body may end anywhere after the fields.
func ParseAppend(body []byte) (Append, error) {
	fields, payload, err := splitBinaryBody("append", body, minAppendFixedBytes)
	return Append{
		Log:             ids.LogID(fields.ReadUint64()),
		Producer:        fields.ReadProducerID(),
		Sequence:        ids.Sequence(fields.ReadUint64()),
		NotBefore:       ids.Offset(fields.ReadUint64()),
		ExpectedOffset:  ids.Offset(fields.ReadUint64()),
		Checksum:        record.Checksum(fields.ReadUint32()),
		UnresolvedCount: int(fields.ReadUint8()),
		PreviousTerm:    ids.Term(fields.ReadUint64()),
		PreviousCluster: fields.ReadUint64(),
		WriterToken:     ids.WriterToken{Epoch: ids.Epoch(fields.ReadUint64()), Hash: fields.ReadUint64()},
		Payload:         payload,
	}, err
}

// NewResult returns a result that names the append.
func (a *Append) NewResult(code Code, message string) AppendResult {
	return AppendResult{Log: a.Log, Producer: a.Producer, Sequence: a.Sequence, Code: code, Message: message}
}

// AppendResult answers the Append that has its Log, Producer and Sequence. Results
// may arrive out of order.
type AppendResult struct {
	Log      ids.LogID
	Producer ids.ProducerID
	Sequence ids.Sequence
	Code     Code
	// Offset is that of the first record for CodeOK, the end of the log for
	// CodeConflict, and a fresh NotBefore for CodeExpired.
	//
	// A conflict is reported only once that end is saved and the term is
	// confirmed. If it is above the expected offset, no transmission of the
	// append was or ever will be stored.
	Offset ids.Offset
	// Term is that of the records, for CodeOK.
	Term    ids.Term
	Message string
}

// AppendFrame implements Message.
func (r *AppendResult) AppendFrame(buffer []byte) []byte {
	buffer = append(appendBinaryHeader(buffer, TypeAppendResult, appendResultFixedBytes, len(r.Message), r.Log), r.Producer[:]...)
	buffer = append(appendFields(buffer, uint64(r.Sequence), uint64(r.Offset)), byte(r.Code))
	return append(appendFields(buffer, uint64(r.Term)), r.Message...)
}

// ParseAppendResult decodes an AppendResult.
func ParseAppendResult(body []byte) (AppendResult, error) {
	fields, message, err := splitBinaryBody("append result", body, minAppendResultFixedBytes)
	return AppendResult{
		Log:      ids.LogID(fields.ReadUint64()),
		Producer: fields.ReadProducerID(),
		Sequence: ids.Sequence(fields.ReadUint64()),
		Offset:   ids.Offset(fields.ReadUint64()),
		Code:     Code(fields.ReadUint8()),
		Term:     ids.Term(fields.ReadUint64()),
		Message:  string(message),
	}, err
}

// CloseProducer tells the primary to forget a producer, and is not answered. The
// producer must have had a result for every transmission, on every connection,
// and must send nothing more: a later arrival would be stored as a new append.
type CloseProducer struct {
	Log      ids.LogID
	Producer ids.ProducerID
}

// AppendFrame implements Message.
func (c *CloseProducer) AppendFrame(buffer []byte) []byte {
	return append(appendBinaryHeader(buffer, TypeCloseProducer, closeProducerFixedBytes, 0, c.Log), c.Producer[:]...)
}

// ParseCloseProducer decodes a CloseProducer.
func ParseCloseProducer(body []byte) (CloseProducer, error) {
	fields, _, err := splitBinaryBody("close producer", body, closeProducerFixedBytes)
	return CloseProducer{Log: ids.LogID(fields.ReadUint64()), Producer: fields.ReadProducerID()}, err
}
