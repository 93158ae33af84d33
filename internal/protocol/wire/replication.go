package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Stamp is a reading of one process's monotonic clock, as time since it
// started. Other processes echo or shift it, but never compare it with theirs.
type Stamp time.Duration

// Attach opens a replication link. The standby truncates its log to the prefix
// that it shares with Terms, and answers with Attached.
type Attach struct {
	// Configuration names the sender as its primary.
	Configuration *topology.Configuration `json:"configuration"`
	Standby       ids.MemberID            `json:"standby"`
	// Stamp orders the links of one term.
	Stamp Stamp `json:"stamp"`
	// Terms ends with the sender's term.
	Terms record.TermHistory `json:"terms"`
	First ids.Point          `json:"first"`
}

// AppendFrame implements Message.
func (a *Attach) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeAttach, a) }

// Attached says which process answered, and that its log is now a prefix of
// the primary's.
type Attached struct {
	Process topology.Process `json:"process"`
	Ack     Ack              `json:"ack"`
}

// AppendFrame implements Message.
func (a *Attached) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeAttached, a) }

// Ship carries log to a standby. Without batches it is a heartbeat.
type Ship struct {
	Stamp Stamp
	// Urgent is true if writes wait for this standby's flush.
	Urgent bool
	// Floor is the position from which some member still needs the log.
	Floor ids.Position
	// First is the position from which the primary can supply the log.
	First ids.Position
	// Saved is zero until the primary's term start marker is saved.
	Saved ids.Point
	// FreshAt is a time on the standby's clock by which nothing beyond Saved
	// had been saved. It is meaningless while Saved is zero.
	FreshAt Stamp
	Batches []byte
}

// ShipPrefixBytes is the size of a Ship frame before its batches.
const ShipPrefixBytes = FrameHeaderSize + shipFixedBytes

const (
	shipFixedBytes = 7 * 8
	ackFixedBytes  = 12 * 8
)

// AppendFrame implements Message.
func (s *Ship) AppendFrame(buffer []byte) []byte {
	return append(s.AppendPrefix(buffer, len(s.Batches)), s.Batches...)
}

// AppendPrefix appends the frame up to, but not including, batches of batchBytes.
func (s *Ship) AppendPrefix(buffer []byte, batchBytes int) []byte {
	return s.appendFields(appendFrameHeader(buffer, TypeShip, shipFixedBytes+batchBytes))
}

func (s *Ship) appendFields(buffer []byte) []byte {
	return appendFields(buffer, uint64(s.Stamp), encodeFlag(s.Urgent), uint64(s.Floor), uint64(s.First),
		uint64(s.Saved.Position), uint64(s.Saved.Offset), uint64(s.FreshAt))
}

func parseShip(body []byte, isCompressed bool) (ship *Ship, err error) {
	if len(body) < shipFixedBytes {
		return nil, newShortFrameError("ship", body, shipFixedBytes)
	}
	fields := fieldReader(body)
	ship = &Ship{
		Stamp:   Stamp(fields.readField()),
		Urgent:  fields.readField() != 0,
		Floor:   ids.Position(fields.readField()),
		First:   ids.Position(fields.readField()),
		Saved:   fields.readPoint(),
		FreshAt: Stamp(fields.readField()),
		Batches: body[shipFixedBytes:],
	}
	if isCompressed {
		if ship.Batches, err = decompressBatches(ship.Batches); err != nil {
			return nil, err
		}
	}
	return ship, verifyBatches(ship.Batches)
}

// Ack is a standby's progress.
type Ack struct {
	Stamp Stamp `json:"stamp"`
	// Echo is the stamp of the last message from the primary. It proves that
	// the standby still accepted the term when that message was sent.
	Echo      Stamp         `json:"echo"`
	First     ids.Point     `json:"first"`
	Received  ids.Point     `json:"received"`
	Durable   ids.Point     `json:"durable"`
	FreeBytes int64         `json:"free_bytes"`
	Staleness time.Duration `json:"staleness_ns"`
	// Impaired is true while a flush is slow or the log is damaged. Such a
	// standby is not brought into the commit set.
	Impaired bool `json:"impaired"`
	// RelayAssignment identifies the RelayOrder whose relay is connected, or is 0.
	RelayAssignment Stamp `json:"relay_assignment,omitempty"`
}

// AppendFrame implements Message.
func (a *Ack) AppendFrame(buffer []byte) []byte {
	return appendFields(appendFrameHeader(buffer, TypeAck, ackFixedBytes),
		uint64(a.Stamp), uint64(a.Echo),
		uint64(a.First.Position), uint64(a.First.Offset),
		uint64(a.Received.Position), uint64(a.Received.Offset),
		uint64(a.Durable.Position), uint64(a.Durable.Offset),
		uint64(a.FreeBytes), uint64(a.Staleness), encodeFlag(a.Impaired), uint64(a.RelayAssignment))
}

func parseAck(body []byte) (*Ack, error) {
	if len(body) < ackFixedBytes {
		return nil, newShortFrameError("ack", body, ackFixedBytes)
	}
	fields := fieldReader(body)
	return &Ack{
		Stamp:     Stamp(fields.readField()),
		Echo:      Stamp(fields.readField()),
		First:     fields.readPoint(),
		Received:  fields.readPoint(),
		Durable:   fields.readPoint(),
		FreeBytes: int64(fields.readField()),
		Staleness: time.Duration(fields.readField()),
		Impaired:  fields.readField() != 0,

		RelayAssignment: Stamp(fields.readField()),
	}, nil
}

// RepairRequest asks the other end of a link for its copy of a damaged range.
type RepairRequest struct {
	From ids.Position `json:"from"`
	To   ids.Position `json:"to"`
}

// AppendFrame implements Message.
func (r *RepairRequest) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeRepairRequest, r)
}

// RepairData answers RepairRequest with the first batches of the range.
type RepairData struct {
	Batches []byte
}

// AppendFrame implements Message.
func (r *RepairData) AppendFrame(buffer []byte) []byte {
	return append(appendFrameHeader(buffer, TypeRepairData, len(r.Batches)), r.Batches...)
}

// ParseLinkMessage decodes a frame of a replication link, and verifies the
// checksums of the batches in it. The message may alias body.
func ParseLinkMessage(frameType Type, body []byte) (Message, error) {
	switch frameType {
	case TypeShip, TypeCompressedShip:
		return parseShip(body, frameType == TypeCompressedShip)
	case TypeAck:
		return parseAck(body)
	case TypeAttach:
		return ParseJSON[Attach](body)
	case TypeAttached:
		return ParseJSON[Attached](body)
	case TypeAnnounce:
		return ParseJSON[Announce](body)
	case TypeRelayOrder:
		return ParseJSON[RelayOrder](body)
	case TypeRelayAttach:
		return ParseJSON[RelayAttach](body)
	case TypeRepairRequest:
		return ParseJSON[RepairRequest](body)
	case TypeRepairData:
		return &RepairData{Batches: body}, verifyBatches(body)
	default:
		return nil, NewError(CodeMalformed, "frame type %d is not valid on a replication link", frameType)
	}
}

func verifyBatches(data []byte) error {
	for batch, err := range record.Batches(data) {
		if err == nil {
			err = batch.Verify()
		}
		if err != nil {
			return NewError(CodeMalformed, "shipped log is invalid: %v", err)
		}
	}
	return nil
}

func (f *fieldReader) readPoint() ids.Point {
	return ids.Point{Position: ids.Position(f.readField()), Offset: ids.Offset(f.readField())}
}

func encodeFlag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}
