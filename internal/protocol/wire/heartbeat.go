package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Heartbeat stands for the Ships, or the Acks, of all quiescent links of a replication connection. It belongs
// to no link. The dialing end sends it periodically, and the other answers each with one of its own.
type Heartbeat struct {
	Stamp Stamp
	// Echo is the stamp of the peer's last Heartbeat, which arrived EchoDelay before Stamp.
	Echo      Stamp
	EchoDelay time.Duration
	// ConfirmedAt is set by the dialing end, or is 0. By then the whole wait set of each log whose quiescence
	// started earlier had confirmed its term. FreshAt is no later, on the receiver's clock.
	ConfirmedAt, FreshAt Stamp
	// Ended and Started hold the changes since the sender's previous Heartbeat. They apply in that order, and before the rest.
	Ended   []QuiescenceID
	Started []Quiescence
}

// QuiescenceID names one period without traffic of one log. StartedAt is on its primary's clock.
type QuiescenceID struct {
	Log       ids.LogID
	StartedAt Stamp
}

// Quiescence is a primary's statement that nothing beyond Saved is saved in Term until it says otherwise.
type Quiescence struct {
	QuiescenceID
	Term  ids.Term
	Saved ids.Position
}

const (
	heartbeatFixedBytes = 1 + 8*8
	quiescenceIDBytes   = 2 * 8
	quiescenceBytes     = 4 * 8
)

// AppendFrame implements Message.
func (h *Heartbeat) AppendFrame(buffer []byte) []byte {
	dataBytes := len(h.Ended)*quiescenceIDBytes + len(h.Started)*quiescenceBytes
	buffer = appendFields(appendBinaryHeader(buffer, TypeHeartbeat, heartbeatFixedBytes, dataBytes, 0),
		uint64(h.Stamp), uint64(h.Echo), uint64(h.EchoDelay), uint64(h.ConfirmedAt), uint64(h.FreshAt),
		uint64(len(h.Ended)), uint64(len(h.Started)))
	for _, ended := range h.Ended {
		buffer = appendFields(buffer, uint64(ended.Log), uint64(ended.StartedAt))
	}
	for _, started := range h.Started {
		buffer = appendFields(buffer, uint64(started.Log), uint64(started.StartedAt), uint64(started.Term), uint64(started.Saved))
	}
	return buffer
}

// ParseHeartbeat decodes the body of a TypeHeartbeat frame.
func ParseHeartbeat(body []byte) (*Heartbeat, error) {
	fields, data, err := splitBinaryBody("heartbeat", body, heartbeatFixedBytes)
	if err != nil {
		return nil, err
	}
	fields.ReadUint64() // It has no log.
	heartbeat := &Heartbeat{
		Stamp: Stamp(fields.ReadUint64()), Echo: Stamp(fields.ReadUint64()), EchoDelay: time.Duration(fields.ReadUint64()),
		ConfirmedAt: Stamp(fields.ReadUint64()), FreshAt: Stamp(fields.ReadUint64()),
	}
	endedCount, startedCount, dataBytes := fields.ReadUint64(), fields.ReadUint64(), uint64(len(data))
	if max(endedCount, startedCount) > dataBytes || endedCount*quiescenceIDBytes+startedCount*quiescenceBytes != dataBytes {
		return nil, NewError(CodeMalformed, "heartbeat frame has %d bytes of data for %d ends and %d starts",
			dataBytes, endedCount, startedCount)
	}
	input := record.NewDecoder(data)
	readID := func() QuiescenceID {
		return QuiescenceID{Log: ids.LogID(input.ReadUint64()), StartedAt: Stamp(input.ReadUint64())}
	}
	for range endedCount {
		heartbeat.Ended = append(heartbeat.Ended, readID())
	}
	for range startedCount {
		started := Quiescence{QuiescenceID: readID(), Term: ids.Term(input.ReadUint64()), Saved: ids.Position(input.ReadUint64())}
		heartbeat.Started = append(heartbeat.Started, started)
	}
	return heartbeat, nil
}
