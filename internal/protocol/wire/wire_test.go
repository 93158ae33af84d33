package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// parseMessage applies the parser of a frame's type, and so reaches every parser in the package.
func parseMessage(frameType Type, body []byte) (Message, error) {
	switch frameType {
	case TypeAppend:
		message, err := ParseAppend(body)
		return &message, err
	case TypeAppendResult:
		message, err := ParseAppendResult(body)
		return &message, err
	case TypeReadData:
		message, err := ParseReadData(body)
		return &message, err
	case TypeCloseProducer:
		message, err := ParseCloseProducer(body)
		return &message, err
	case TypeGetBounds:
		return ParseJSON[GetBounds](body)
	case TypeHello:
		return ParseJSON[Hello](body)
	case TypeError:
		return ParseJSON[Error](body)
	case TypeControl:
		return ParseJSON[Control](body)
	case TypeLocate:
		return ParseJSON[Locate](body)
	case TypeLocation:
		return ParseJSON[Location](body)
	case TypeBounds:
		return ParseJSON[Bounds](body)
	case TypeReadRequest:
		return ParseJSON[ReadRequest](body)
	default:
		return new(LinkDecoder).decode(frameType, body)
	}
}

func parseFrame(frame []byte) (Message, error) {
	return parseMessage(Type(frame[FrameHeaderSize-1]), frame[FrameHeaderSize:])
}

func makeBatch() []byte {
	entry := record.Entry{Payload: record.Payload(nil).AppendRecord([]byte("record"))}
	return record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), record.Header{RecordCount: 1, Term: 2, Kind: record.KindRecords}).Bytes
}

// listSampleMessages gives neighbouring fields different values, so that a swap is noticed.
func listSampleMessages() []Message {
	process := topology.Process{Member: 1, Boot: "BOOT"}
	configuration := &topology.Configuration{Cluster: "CLUSTER", Epoch: 3, Term: 2, CommitSet: []topology.Process{process}}
	ack := Ack{
		Stamp: 1, Echo: 2, First: ids.Point{Position: 3, Offset: 4}, Received: ids.Point{Position: 5, Offset: 6},
		Durable: ids.Point{Position: 7, Offset: 8}, FreeBytes: -9, Staleness: 10, Impaired: true, RelayAssignment: 11,
		EchoDelay: 12, FlushTime: 13, FixedFlushTime: 14, ArrivingBytes: 15, IsDraining: true,
	}
	return []Message{
		&Append{Log: 9, Checksum: 6, Producer: ids.ProducerID{1, 15: 2}, Sequence: 3, UnresolvedCount: 4, NotBefore: 5, ExpectedOffset: AnyOffset,
			PreviousTerm: 7, PreviousCluster: 8, Payload: []byte("\x01a")},
		&AppendResult{Log: 9, Producer: ids.ProducerID{3, 15: 4}, Sequence: 1, Code: CodeConflict, Offset: 2, Message: "no"},
		&ReadData{From: 1, To: 2, SavedOffset: 3, Lag: Lag{Records: 4, Bytes: 5, Staleness: 6}, Batches: makeBatch()},
		&Ship{Stamp: 2, Urgent: true, Limits: Limits{Epoch: 7, KeepFrom: 3, PolicyFrom: 8, OwnFrom: 9}, Saved: ids.Point{Position: 4, Offset: 5}, FreshAt: -6, IsLinkTest: true, IsBulk: true, Echo: 10, EchoDelay: 11, IsDiskShared: true, Batches: makeBatch()},
		&ack,
		&CloseProducer{Log: 9, Producer: ids.ProducerID{1, 15: 2}},
		&GetBounds{Log: 9},
		&Hello{Protocol: ProtocolVersion, Cluster: "CLUSTER", Service: ServiceControl, Address: "[::1]:7400"},
		&Error{Code: CodeForbidden, Message: "<refused> \"é\""},
		&Control{Probe: &Probe{Nonce: Nonce{Boot: "BOOT", Count: 1}}},
		&Control{ProbeReply: &ProbeReply{Reports: []LogReport{{Log: 7, Report: topology.Report{Process: process, Healthy: true}}}}},
		&Control{Poll: &Poll{Epochs: Epochs{0: 3, 7: 0}}},
		&Control{Propose: []topology.Change{{Kind: topology.KindSetCommitSet, Proposer: process, Time: time.Unix(1, 2).UTC()}}},
		&Control{Witness: []byte(`{"a":1}`)},
		&Announce{Cluster: &topology.Cluster{ClusterID: "CLUSTER", ClusterEpoch: 2}, Logs: []*topology.Configuration{configuration}},
		&Attach{Configuration: configuration, Standby: 4, Stamp: 5},
		&Attached{Process: process, Ack: ack},
		&Ledger{Accounts: []Account{{Member: 1, End: 2}}, Saved: 3},
		&RelayOrder{Target: 4, Assignment: 5},
		&RelayAttach{Term: 2, RelayOrder: RelayOrder{Target: 4, Assignment: 5}},
		&Locate{MinTerm: 2},
		&Location{Epoch: 3, Term: 2, Members: []MemberLocation{{Endpoint: Endpoint{Name: "main-1", Address: "a:1"}, Role: topology.RolePrimary}}},
		&Bounds{FirstOffset: 1, SavedOffset: 2},
		&ReadRequest{From: new(ids.Offset(0)), MinOffset: new(ids.Offset(7)), Follow: true, MaxLag: time.Second},
	}
}

func requireMalformed(t *testing.T, err error) {
	t.Helper()
	if failure, found := errors.AsType[*Error](err); !found || failure.Code != CodeMalformed {
		t.Fatalf("error is %v, expected code %s", err, CodeMalformed)
	}
}

func TestMessagesSurviveAFragmentedStream(t *testing.T) {
	var stream bytes.Buffer
	for _, message := range listSampleMessages() {
		if err := WriteMessage(&stream, message); err != nil {
			t.Fatal(err)
		}
	}
	reader := NewReader(iotest.OneByteReader(&stream))
	for _, expected := range listSampleMessages() {
		var actual Message
		frameType, body, err := reader.ReadFrame(MaxFrameBytes)
		if reported, found := errors.AsType[*Error](err); found {
			actual, err = reported, nil
		} else if err == nil {
			actual, err = parseMessage(frameType, body)
		}
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("read %+v, %v; expected %+v", actual, err, expected)
		}
	}
	if _, _, err := reader.ReadFrame(MaxFrameBytes); !errors.Is(err, io.EOF) {
		t.Errorf("error at the end of the stream is %v, expected EOF", err)
	}
}

// interruptedReader fails once with errInterrupted before each piece of pieceBytes.
type interruptedReader struct {
	source        io.Reader
	pieceBytes    int
	isInterrupted bool
}

var errInterrupted = errors.New("no input is available yet")

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if r.isInterrupted = !r.isInterrupted; r.isInterrupted {
		return 0, errInterrupted
	}
	return r.source.Read(buffer[:min(len(buffer), r.pieceBytes)])
}

func TestReaderResumesAtEveryByte(t *testing.T) {
	bodies := []string{"short", "", strings.Repeat("longer than any before", 10), "end"}
	var stream []byte
	for _, body := range bodies {
		stream = append(appendFrameHeader(stream, TypeShip, len(body)), body...)
		stream = append(appendFrameHeader(stream, FirstOptionalType, len(body)), body...)
	}
	for pieceBytes := 1; pieceBytes <= len(stream); pieceBytes++ {
		reader := NewReader(&interruptedReader{source: bytes.NewReader(stream), pieceBytes: pieceBytes})
		var actual []string
		var err error
		for err == nil || errors.Is(err, errInterrupted) {
			var body []byte
			if _, body, err = reader.ReadFrame(MaxFrameBytes); err == nil {
				actual = append(actual, string(body))
			}
		}
		if !errors.Is(err, io.EOF) || !reflect.DeepEqual(actual, bodies) {
			t.Fatalf("with pieces of %d bytes, read %q, %v; expected %q, EOF", pieceBytes, actual, err, bodies)
		}
	}
}

// A failure here means that peers of this protocol version no longer understand each other.
func TestEncodingOfClientMessagesIsStable(t *testing.T) {
	for expected, message := range map[string]Message{
		"48000000 05 45 0900000000000000 01000000000000000000000000000002 0300000000000000 0500000000000000 ffffffffffffffff 06000000 04" +
			"0700000000000000 0800000000000000 0161": listSampleMessages()[0],
		"34000000 06 31 0900000000000000 03000000000000000000000000000004 0100000000000000 0200000000000000 07 0000000000000000 6e6f": listSampleMessages()[1],
		"3a000000 0c 38 0900000000000000 0100000000000000 0200000000000000 0300000000000000 0400000000000000 0500000000000000 0600000000000000 07": &ReadData{
			Log: 9, From: 1, To: 2, SavedOffset: 3, Lag: Lag{Records: 4, Bytes: 5, Staleness: 6}, Batches: []byte{7},
		},
		"00000000 03": Signal(TypeKeepalive),
		"28000000 01" + hex.EncodeToString([]byte(`{"protocol":1,"cluster":"","service":""}`)): &Hello{Protocol: 1},
	} {
		if actual := hex.EncodeToString(message.AppendFrame(nil)); actual != strings.ReplaceAll(expected, " ", "") {
			t.Errorf("%T is encoded as %s, expected %s", message, actual, expected)
		}
	}
}

func TestTruncatedFrameIsNeverACleanEnd(t *testing.T) {
	frame := listSampleMessages()[0].AppendFrame(nil)
	for length := 1; length < len(frame); length++ {
		if _, _, err := NewReader(bytes.NewReader(frame[:length])).ReadFrame(MaxFrameBytes); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("error after %d bytes is %v, expected ErrUnexpectedEOF", length, err)
		}
	}
}

func TestOversizedFrameIsRefusedBeforeItsBody(t *testing.T) {
	_, _, err := NewReader(strings.NewReader("\xff\xff\xff\xff\x05")).ReadFrame(MaxFrameBytes)
	requireMalformed(t, err)
}

func TestShortBodiesAreMalformed(t *testing.T) {
	for _, message := range []Message{&Append{}, &AppendResult{}, &ReadData{}, &Ship{}, &Ack{}, &CloseProducer{}, &Hello{}, &Attach{}} {
		frame := message.AppendFrame(nil)
		for length := FrameHeaderSize; length < len(frame); length++ {
			_, err := parseFrame(frame[:length])
			requireMalformed(t, err)
		}
	}
}

func TestEveryBitFlipInShippedLogIsDetected(t *testing.T) {
	for bit := range 8 * len(makeBatch()) {
		damaged := makeBatch()
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, message := range []Message{&Ship{Batches: damaged}} {
			_, err := parseFrame(message.AppendFrame(nil))
			requireMalformed(t, err)
		}
	}
}

func TestOversizedFieldsDoNotWrapToValidValues(t *testing.T) {
	frame := (&Append{UnresolvedCount: 256}).AppendFrame(nil)
	if request, err := ParseAppend(frame[FrameHeaderSize:]); err != nil || request.UnresolvedCount < MaxUnresolvedAppends {
		t.Errorf("UnresolvedCount 256 was read as %d, %v", request.UnresolvedCount, err)
	}
}

func TestEveryCodeHasItsName(t *testing.T) {
	for code, expected := range map[Code]string{CodeOK: "ok", CodeConflict: "conflict", CodeRemoved: "removed", CodeInternal: "internal", CodeUnknownLog: "unknown_log", 255: "code_255"} {
		if actual := code.String(); actual != expected {
			t.Errorf("code %d is named %q, expected %q", code, actual, expected)
		}
	}
}

// FuzzParseMessage checks that each parser either reports a malformed frame, or returns a message
// whose encoding parses to itself.
func FuzzParseMessage(f *testing.F) {
	for _, message := range listSampleMessages() {
		frame := message.AppendFrame(nil)
		f.Add(frame[FrameHeaderSize-1], frame[FrameHeaderSize:])
	}
	f.Fuzz(func(t *testing.T, frameType uint8, body []byte) {
		message, err := parseMessage(Type(frameType), body)
		if err != nil {
			requireMalformed(t, err)
			return
		}
		encoded := message.AppendFrame(nil)
		reparsed, err := parseFrame(encoded)
		if err != nil || !bytes.Equal(reparsed.AppendFrame(nil), encoded) {
			t.Fatalf("%+v was encoded and parsed as %+v, %v", message, reparsed, err)
		}
	})
}

// FuzzReadFrame checks that the frames of any stream are within the limit and are its bytes.
func FuzzReadFrame(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(message.AppendFrame(Signal(TypeKeepalive).AppendFrame(nil)))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		const maxBytes = 256
		var consumed []byte
		for reader := NewReader(bytes.NewReader(stream)); ; {
			for rest := stream[len(consumed):]; len(rest) >= FrameHeaderSize; rest = stream[len(consumed):] {
				frameType, bodyLength := ParseFrameHeader([FrameHeaderSize]byte(rest))
				if !frameType.IsIgnored() || FrameHeaderSize+bodyLength > len(rest) {
					break
				}
				consumed = append(consumed, rest[:FrameHeaderSize+bodyLength]...)
			}
			frameType, body, err := reader.ReadFrame(maxBytes)
			if err != nil {
				if errors.Is(err, io.EOF) != (len(consumed) == len(stream)) {
					t.Fatalf("error is %v after %d of %d bytes", err, len(consumed), len(stream))
				}
				return
			}
			consumed = append(appendFrameHeader(consumed, frameType, len(body)), body...)
			if len(body) > maxBytes || !bytes.HasPrefix(stream, consumed) {
				t.Fatalf("read a body of %d bytes that is over the limit or not in the stream", len(body))
			}
		}
	})
}
