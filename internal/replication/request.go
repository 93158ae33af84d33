package replication

import (
	"github.com/epochlog/epochlog/internal/record"
	"github.com/epochlog/epochlog/internal/wire"
)

// Writer receives the results of its appends.
type Writer interface {
	// Resolve is called exactly once for each submitted Request, with the size
	// of its payload. It must not block or call back into the Node.
	Resolve(result wire.AppendResult, payloadBytes int)
}

// Request is an append whose encoding has been validated.
type Request struct {
	wire.Append
	writer             Writer
	recordCount        int
	largestRecordBytes int
}

// NewRequest validates an append. It needs no Node, so that the cost of
// walking the payload is paid in parallel, by the connections.
func NewRequest(message wire.Append, writer Writer) (Request, *wire.Error) {
	recordCount, largestRecordBytes, err := message.Payload.Measure()
	switch {
	case len(message.Payload) > record.MaxPayloadBytes:
		return Request{}, NewPayloadSizeError(len(message.Payload))
	case err != nil:
		return Request{}, wire.NewError(wire.CodeMalformed, "malformed append: %v", err)
	case recordCount == 0:
		return Request{}, wire.NewError(wire.CodeMalformed, "an append needs at least one record")
	case message.UnresolvedCount >= wire.MaxUnresolvedAppends:
		return Request{}, wire.NewError(wire.CodeMalformed, "append has %d unresolved predecessors, the limit is %d",
			message.UnresolvedCount, wire.MaxUnresolvedAppends-1)
	}
	return Request{Append: message, writer: writer, recordCount: recordCount, largestRecordBytes: largestRecordBytes}, nil
}

// NewPayloadSizeError is the refusal of an append above record.MaxPayloadBytes.
func NewPayloadSizeError(payloadBytes int) *wire.Error {
	return wire.NewError(wire.CodeTooLarge, "append of %d bytes exceeds the limit of %d bytes for one atomic append",
		payloadBytes, record.MaxPayloadBytes)
}

func (r *Request) refuse(refusal *wire.Error) {
	r.writer.Resolve(wire.AppendResult{Sequence: r.Sequence, Code: refusal.Code, Message: refusal.Message}, len(r.Payload))
}
