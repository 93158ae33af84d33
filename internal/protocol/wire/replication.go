package wire

import (
	"bytes"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// Stamp is a reading of one process's monotonic clock, as time since it
// started. Other processes echo or shift it, but never compare it with theirs.
type Stamp time.Duration

// Attach opens a replication link. The standby truncates its log to the prefix
// that it shares with Terms, and answers with Attached.
type Attach struct {
	Log ids.LogID `json:"log,omitempty"`
	// Configuration names the sender as its primary.
	Configuration *topology.Configuration `json:"configuration"`
	// Cluster is set for ids.DefaultLog, as in an Announce.
	Cluster *topology.Cluster `json:"cluster,omitempty"`
	Standby ids.MemberID      `json:"standby"`
	// Stamp orders the links of one term.
	Stamp Stamp `json:"stamp"`
	// Terms ends with the sender's term.
	Terms record.TermHistory `json:"terms"`
	First ids.Point          `json:"first"`
	// Start is the newest saved checkpoint. An empty log starts there or later.
	Start ids.Point `json:"start"`
	// SkipLimit tells a standby whose log ends before it to detach that log, and so start there too.
	SkipLimit ids.Position `json:"skip_limit"`
	// Ages lets the standby expire the log that it copies as the primary would.
	Ages []LogAge `json:"ages,omitempty"`
	// Mismatch, if it is still the end of the standby's log, makes it quarantine that log.
	Mismatch *LogEnd `json:"mismatch,omitempty"`
}

// LogEnd identifies a whole log, because each batch's checksum covers the previous one.
type LogEnd struct {
	ids.Point
	Checksum record.Checksum `json:"checksum"`
}

// AppendFrame implements Message.
func (a *Attach) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeAttach, a) }

// Attached says which process answered, and that its log is now a prefix of
// the primary's.
type Attached struct {
	Process topology.Process `json:"process"`
	Ack     Ack              `json:"ack"`
	Holding Holding          `json:"holding,omitzero"`
	// Ages may be newer than those that a restarted primary had stored.
	Ages []LogAge `json:"ages,omitempty"`
	// LastChecksum is that of the batch that ends at Ack.Received.
	LastChecksum record.Checksum `json:"last_checksum"`
	// DeviceID is equal for the members that share a disk, or empty.
	DeviceID string `json:"device_id,omitempty"`
}

// AppendFrame implements Message.
func (a *Attached) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeAttached, a) }

// Ship carries log to a standby. Without batches it is a heartbeat.
type Ship struct {
	Log   ids.LogID
	Stamp Stamp
	// Urgent is true if writes wait for this standby's flush, or may be about to.
	Urgent bool
	Limits Limits
	// First is the position from which the primary can supply the log.
	First ids.Position
	// Saved is zero until the primary's term start marker is saved.
	Saved ids.Point
	// FreshAt is a time on the standby's clock by which nothing beyond Saved
	// had been saved. It is meaningless while Saved is zero.
	FreshAt Stamp
	// IsLinkTest is true if Batches only measures the link, and must not be stored.
	IsLinkTest bool
	// Echo is the stamp of the standby's last Ack, which arrived EchoDelay before Stamp.
	Echo      Stamp
	EchoDelay time.Duration
	// IsDiskShared is true while commits of other members use the standby's disk.
	IsDiskShared bool
	// IsBulk is true while the log is short of bandwidth, so that the standby should write each byte only once.
	IsBulk bool
	// IsBlocked is true while the primary refuses appends. It needs version.GateBlockedPrimary.
	IsBlocked bool
	// ClusterVersion selects the encoding, and is not sent.
	ClusterVersion version.Cluster
	Batches        []byte
}

// ShipPrefixBytes is the size of a Ship frame before its batches, as this build encodes it.
const ShipPrefixBytes = FrameHeaderSize + shipFixedBytes

const (
	shipFixedBytes = 1 + 15*8
	ackFixedBytes  = 1 + 18*8
)

// AppendFrame implements Message.
func (s *Ship) AppendFrame(buffer []byte) []byte {
	return append(s.AppendPrefix(buffer, len(s.Batches)), s.Batches...)
}

// AppendPrefix appends the frame up to, but not including, batches of batchBytes.
func (s *Ship) AppendPrefix(buffer []byte, batchBytes int) []byte {
	return s.appendPrefix(buffer, TypeShip, batchBytes)
}

func (s *Ship) appendPrefix(buffer []byte, frameType Type, dataBytes int) []byte {
	isBlocked := s.IsBlocked && version.GateBlockedPrimary.IsOpen(s.ClusterVersion)
	return appendFields(appendBinaryHeader(buffer, frameType, shipFixedBytes, dataBytes, s.Log),
		uint64(s.Stamp), encodeFlag(s.Urgent), uint64(s.Limits.Epoch), uint64(s.Limits.KeepFrom), uint64(s.Limits.PolicyFrom), uint64(s.Limits.OwnFrom),
		uint64(s.First),
		uint64(s.Saved.Position), uint64(s.Saved.Offset), uint64(s.FreshAt), encodeFlag(s.IsLinkTest),
		uint64(s.Echo), uint64(s.EchoDelay), encodeFlag(s.IsDiskShared)|encodeFlag(s.IsBulk)<<1|encodeFlag(isBlocked)<<2)
}

func (d *LinkDecoder) parseShip(body []byte, isCompressed bool) (*Ship, error) {
	fields, batches, err := splitBinaryBody("ship", body, shipFixedBytes)
	if err != nil {
		return nil, err
	}
	d.ship = Ship{
		Log:    ids.LogID(fields.ReadUint64()),
		Stamp:  Stamp(fields.ReadUint64()),
		Urgent: fields.ReadUint64() != 0,
		Limits: Limits{
			Epoch: ids.Epoch(fields.ReadUint64()), KeepFrom: ids.Position(fields.ReadUint64()),
			PolicyFrom: ids.Position(fields.ReadUint64()), OwnFrom: ids.Position(fields.ReadUint64()),
		},
		First:      ids.Position(fields.ReadUint64()),
		Saved:      fields.ReadPoint(),
		FreshAt:    Stamp(fields.ReadUint64()),
		IsLinkTest: fields.ReadUint64() != 0,
		Echo:       Stamp(fields.ReadUint64()),
		EchoDelay:  time.Duration(fields.ReadUint64()),
		Batches:    batches,
	}
	diskFlags := fields.ReadUint64()
	d.ship.IsDiskShared, d.ship.IsBulk, d.ship.IsBlocked = diskFlags&1 != 0, diskFlags&2 != 0, diskFlags&4 != 0
	if isCompressed {
		if d.decompressed, err = decompressBatches(d.decompressed, batches); err != nil {
			return nil, err
		}
		d.ship.Batches = d.decompressed
	}
	return &d.ship, verifyBatches(d.ship.Batches)
}

// Ack is a standby's progress.
type Ack struct {
	Log   ids.LogID `json:"log,omitempty"`
	Stamp Stamp     `json:"stamp"`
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
	// EchoDelay is how long before this acknowledgement the message of Echo arrived.
	EchoDelay time.Duration `json:"echo_delay_ns,omitempty"`
	// FlushTime is the longest of the last two flushes and the one in progress.
	FlushTime time.Duration `json:"flush_time_ns,omitempty"`
	// FixedFlushTime is 0 unless the disk's flushes are slow at any size.
	FixedFlushTime time.Duration `json:"fixed_flush_time_ns,omitempty"`
	// IsYieldingDisk is true while the standby delays its flushes for other users of its disk.
	IsYieldingDisk bool `json:"is_yielding_disk,omitempty"`
	// ArrivingBytes is how much has arrived of a frame that is not complete yet.
	ArrivingBytes int64 `json:"arriving_bytes,omitempty"`
	// IsDraining is true while the standby wants to be in no commit set.
	IsDraining bool `json:"draining,omitempty"`
	// LacksLogin is true while a database is attached, and the standby's last test of its login has not passed. It needs version.GateReadiness.
	LacksLogin bool `json:"lacks_login,omitempty"`
	// ClusterVersion is the one at which AppendFrame writes. It is not sent.
	ClusterVersion version.Cluster `json:"-"`
}

// The bits of an Ack's last field.
const (
	ackYieldingDiskBit = 1 << iota
	ackDrainingBit
	ackLacksLoginBit
)

// appendHeader starts the body with a zero byte under version.GateRehearsalAck. An earlier build refuses that.
func (a *Ack) appendHeader(buffer []byte) []byte {
	if version.GateRehearsalAck.IsOpen(a.ClusterVersion) {
		return appendFields(append(appendFrameHeader(buffer, TypeAck, 1+ackFixedBytes), 0, ackFixedBytes-1), uint64(a.Log))
	}
	return appendBinaryHeader(buffer, TypeAck, ackFixedBytes, 0, a.Log)
}

// AppendFrame implements Message.
func (a *Ack) AppendFrame(buffer []byte) []byte {
	lacksLogin := a.LacksLogin && version.GateReadiness.IsOpen(a.ClusterVersion)
	return appendFields(a.appendHeader(buffer),
		uint64(a.Stamp), uint64(a.Echo),
		uint64(a.First.Position), uint64(a.First.Offset),
		uint64(a.Received.Position), uint64(a.Received.Offset),
		uint64(a.Durable.Position), uint64(a.Durable.Offset),
		uint64(a.FreeBytes), uint64(a.Staleness), encodeFlag(a.Impaired), uint64(a.RelayAssignment),
		uint64(a.EchoDelay), uint64(a.FlushTime), uint64(a.ArrivingBytes), uint64(a.FixedFlushTime),
		encodeFlag(a.IsYieldingDisk)*ackYieldingDiskBit|encodeFlag(a.IsDraining)*ackDrainingBit|encodeFlag(lacksLogin)*ackLacksLoginBit)
}

func (d *LinkDecoder) parseAck(body []byte) (*Ack, error) {
	if version.GateRehearsalAck.IsReadable() {
		body = bytes.TrimPrefix(body, []byte{0})
	}
	fields, _, err := splitBinaryBody("ack", body, ackFixedBytes)
	d.ack = Ack{
		Log:       ids.LogID(fields.ReadUint64()),
		Stamp:     Stamp(fields.ReadUint64()),
		Echo:      Stamp(fields.ReadUint64()),
		First:     fields.ReadPoint(),
		Received:  fields.ReadPoint(),
		Durable:   fields.ReadPoint(),
		FreeBytes: int64(fields.ReadUint64()),
		Staleness: time.Duration(fields.ReadUint64()),
		Impaired:  fields.ReadUint64() != 0,

		RelayAssignment: Stamp(fields.ReadUint64()),
		EchoDelay:       time.Duration(fields.ReadUint64()),
		FlushTime:       time.Duration(fields.ReadUint64()),
		ArrivingBytes:   int64(fields.ReadUint64()),
		FixedFlushTime:  time.Duration(fields.ReadUint64()),
	}
	flags := fields.ReadUint64()
	d.ack.IsYieldingDisk, d.ack.IsDraining = flags&ackYieldingDiskBit != 0, flags&ackDrainingBit != 0
	d.ack.LacksLogin = flags&ackLacksLoginBit != 0
	return &d.ack, err
}

// LinkDecoder reuses the memory of the messages that every commit needs.
type LinkDecoder struct {
	ship         Ship
	ack          Ack
	decompressed []byte
}

// Parse decodes a frame of a replication link. It refuses an unknown log,
// and verifies the checksums of the batches. The message may alias body, and is valid until the next call.
func (d *LinkDecoder) Parse(frameType Type, body []byte) (Message, error) {
	message, err := d.decode(frameType, body)
	if err != nil {
		return nil, err
	}
	if addressed, hasLog := message.(interface{ getLog() ids.LogID }); hasLog {
		if refusal := CheckLog(addressed.getLog()); refusal != nil {
			return nil, refusal
		}
	}
	return message, nil
}

func (a *Attach) getLog() ids.LogID     { return a.Log }
func (a *Attached) getLog() ids.LogID   { return a.Ack.Log }
func (s *Ship) getLog() ids.LogID       { return s.Log }
func (a *Ack) getLog() ids.LogID        { return a.Log }
func (r *RelayOrder) getLog() ids.LogID { return r.Log }

func (d *LinkDecoder) decode(frameType Type, body []byte) (Message, error) {
	switch frameType {
	case TypeShip, TypeCompressedShip:
		return d.parseShip(body, frameType == TypeCompressedShip)
	case TypeAck:
		return d.parseAck(body)
	case TypeAttach:
		return ParseJSON[Attach](body)
	case TypeAttached:
		return ParseJSON[Attached](body)
	case TypeAnnounce:
		return ParseJSON[Announce](body)
	case TypeHolding:
		return ParseJSON[Holding](body)
	case TypeDirectory:
		return ParseJSON[Directory](body)
	case TypeLedger:
		return ParseJSON[Ledger](body)
	case TypeArchiveOrder:
		return ParseJSON[ArchiveOrder](body)
	case TypeArchiveReport:
		return ParseJSON[ArchiveReport](body)
	case TypeDrainBlocker:
		return ParseJSON[DrainBlocker](body)
	case TypeRelayOrder:
		return ParseJSON[RelayOrder](body)
	case TypeRelayAttach:
		return ParseJSON[RelayAttach](body)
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
