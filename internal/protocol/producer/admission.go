package producer

import (
	"math/bits"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// appendSize is the encoded size of an append, and the size of its largest record.
type appendSize struct{ payloadBytes, largestBytes int }

// waitingAppend awaits buffer space. It aliases the records of its blocked caller.
type waitingAppend struct {
	stream      *Stream
	condition   wire.Condition
	records     [][]byte
	size        appendSize
	done        Callback
	onAdmission func(error)
}

// GetEncodedBytes returns what a record of recordBytes counts against
// record.MaxPayloadBytes: the data and its uvarint length.
func GetEncodedBytes(recordBytes int) int { return (bits.Len(uint(recordBytes|1))+6)/7 + recordBytes }

func measureAppend(records [][]byte) (size appendSize) {
	for _, data := range records {
		size.payloadBytes += GetEncodedBytes(len(data))
		size.largestBytes = max(size.largestBytes, len(data))
	}
	return size
}

func validateAppend(stream *Stream, recordCount int, size appendSize) error {
	switch {
	case stream.Err != nil:
		return Refuse(stream.Err)
	case recordCount == 0:
		return Refuse(wire.NewError(wire.CodeMalformed, "an append needs at least one record"))
	case size.largestBytes > record.MaxRecordBytes:
		return Refuse(wire.NewError(wire.CodeTooLarge, "record of %d bytes exceeds the limit of %d bytes", size.largestBytes, record.MaxRecordBytes))
	case size.payloadBytes > record.MaxPayloadBytes:
		return Refuse(wire.NewError(wire.CodeTooLarge, "append of %d records takes %d bytes, which exceeds the limit of %d bytes",
			recordCount, size.payloadBytes, record.MaxPayloadBytes))
	}
	return nil
}

// CanAdmit reports whether an append may use Submit. If not, it must use Enqueue.
func (p *Producer) CanAdmit(records [][]byte) bool {
	return p.waiting.Len() == 0 && p.hasBufferSpace(measureAppend(records))
}

// hasBufferSpace admits one append of any size to an empty buffer, and no second
// until a primary has told the record limit, without which none can share a request.
func (p *Producer) hasBufferSpace(size appendSize) bool {
	return p.IsIdle() || p.maxRecordBytes > 0 && p.bufferedBytes+size.payloadBytes <= p.bufferLimit
}

// Submit queues one atomic append and copies its records. If Submit returns an
// error, the append is refused and done is never called.
func (p *Producer) Submit(stream *Stream, condition wire.Condition, records [][]byte, done Callback) error {
	size := measureAppend(records)
	err := validateAppend(stream, len(records), size)
	if err == nil {
		p.addCall(stream, condition, records, size, done)
	}
	return err
}

// SubmitPayload is Submit for records that are encoded already. It does not wait for buffer space.
func (p *Producer) SubmitPayload(stream *Stream, condition wire.Condition, payload record.Payload, done Callback) error {
	recordCount, largestBytes, err := payload.Measure()
	if err != nil {
		return Refuse(err)
	}
	size := appendSize{len(payload), largestBytes}
	if err = validateAppend(stream, recordCount, size); err == nil {
		p.addCall(stream, condition, nil, size, done)
		last := p.requests[len(p.requests)-1]
		last.payload, last.checksum = append(last.payload, payload...), last.checksum.Extend(payload)
		last.calls[len(last.calls)-1].recordCount = recordCount
		last.recordCount += recordCount
	}
	return err
}

// Enqueue submits an append once the buffer has space for it. Appends are
// admitted in order of arrival, so that small ones cannot starve a large one.
//
// onAdmission receives what Submit would return, exactly once and from inside a
// method of the Producer, so it must not block. The records must not change until then.
func (p *Producer) Enqueue(stream *Stream, condition wire.Condition, records [][]byte, done Callback, onAdmission func(error)) {
	size := measureAppend(records)
	if err := validateAppend(stream, len(records), size); err != nil {
		onAdmission(err)
		return
	}
	stream.waiting = append(stream.waiting, p.waiting.PushBack(&waitingAppend{
		stream: stream, condition: condition, size: size, done: done, onAdmission: onAdmission,
		records: slices.Clone(records), // This keeps every caller's variadic slice on its stack.
	}))
	p.admitWaiting()
}

// admitWaiting copies waiting appends into the buffer on behalf of their callers,
// so that its cost does not depend on how many others wait.
func (p *Producer) admitWaiting() {
	for p.waiting.Len() > 0 {
		first, _ := p.waiting.Front().Value.(*waitingAppend)
		if !p.hasBufferSpace(first.size) {
			return
		}
		p.waiting.Remove(p.waiting.Front())
		first.stream.waiting[0] = nil // The stream must not keep the caller's records alive.
		first.stream.waiting = first.stream.waiting[1:]
		err := validateAppend(first.stream, len(first.records), first.size)
		if err == nil {
			p.addCall(first.stream, first.condition, first.records, first.size, first.done)
		}
		first.onAdmission(err)
	}
}

// CloseStream refuses with cause the later appends of stream, and those that
// await buffer space. The admitted ones continue.
func (p *Producer) CloseStream(stream *Stream, cause error) {
	p.closeStream(stream, cause)
	p.admitWaiting()
}

func (p *Producer) closeStream(stream *Stream, cause error) {
	stream.close(cause)
	waiting := stream.waiting
	stream.waiting = nil
	for _, element := range waiting {
		refused, _ := p.waiting.Remove(element).(*waitingAppend)
		refused.onAdmission(Refuse(stream.Err))
	}
}

func (p *Producer) addCall(stream *Stream, condition wire.Condition, records [][]byte, size appendSize, done Callback) {
	// The primary enforces its record limit. An append that seems to exceed
	// it is sent alone, so that its refusal affects no other.
	isOversized := size.largestBytes > p.maxRecordBytes
	if isOversized || p.IsIdle() || !p.requests[len(p.requests)-1].canCoalesce(stream, condition, size) {
		p.openRequest(stream, condition, isOversized)
	}
	last := p.requests[len(p.requests)-1]
	last.addCall(stream, done, records, size)
	p.bufferedBytes += size.payloadBytes + callOverheadBytes
	if stream.pendingCount++; stream.pendingCount == 1 {
		stream.firstRequest = last.number
	}
	stream.lastRequest = last.number
}

func (p *Producer) openRequest(owner *Stream, condition wire.Condition, isOversized bool) {
	if !p.IsIdle() {
		p.requests[len(p.requests)-1].isClosed = true
	}
	p.requestCount++
	opened, _ := requestPool.Get().(*request)
	opened.number, opened.owner, opened.condition = p.requestCount, owner, condition
	opened.isClosed, opened.isExclusive = isOversized, isOversized || condition.ExpectedOffset != wire.AnyOffset
	p.requests = append(p.requests, opened)
}
