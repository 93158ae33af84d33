package node

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestDamagedPayloadIsRefusedAndItsSequenceStaysFree(t *testing.T) {
	n := startNode(t)
	client := n.connect(wire.ServiceClient)
	expected := [][]byte{{}, []byte("small"), bytes.Repeat([]byte("large"), 1<<20)}
	for _, data := range expected {
		frame := client.encodeAppend(data)
		damaged := slices.Clone(frame)
		damaged[len(damaged)-1-len(data)/2] ^= 1
		client.send(damaged)
		client.requireResult(wire.CodeChecksumMismatch)
		client.send(frame)
		client.requireResult(wire.CodeOK)
	}
	n.requireLog(expected...)
}

func TestResultNamesItsAppendAmongProducersAndLogs(t *testing.T) {
	n := startNode(t)
	client, payload := n.connect(wire.ServiceClient), record.Payload(nil).AppendRecord([]byte("a"))
	for _, test := range []struct {
		log            ids.LogID
		expectedOffset ids.Offset
		code           wire.Code
	}{{ids.DefaultLog, 0, wire.CodeOK}, {ids.DefaultLog, 0, wire.CodeConflict}, {7, 1, wire.CodeNoReplica}, {ids.DefaultLog, 1, wire.CodeOK}} {
		request := wire.Append{
			Log: test.log, Producer: ids.NewProducerID(), Sequence: 1, NotBefore: wire.AnyOffset, ExpectedOffset: test.expectedOffset,
			Checksum: payload.ComputeChecksum(), Payload: payload,
		}
		client.send(request.AppendFrame(nil))
		if result := client.requireResult(test.code); result.Log != request.Log || result.Producer != request.Producer || result.Sequence != 1 {
			t.Errorf("result %+v does not name %+v", result, request)
		}
	}
	n.requireLog([]byte("a"), []byte("a"))
}

func TestQueryForALogWithoutAReplicaIsRefused(t *testing.T) {
	n := startNode(t)
	client := n.connect(wire.ServiceClient)
	for query, connection := range map[wire.Message]*testClient{
		&wire.GetBounds{Log: 7}: client, &wire.ReadRequest{Log: 7}: n.connect(wire.ServiceRead),
	} {
		connection.send(query.AppendFrame(nil))
		err := connection.awaitFailure()
		if refusal, found := errors.AsType[*wire.Error](err); !found || refusal.Code != wire.CodeNoReplica || refusal.Log != 7 {
			t.Errorf("error for %T is %v, expected code %s for log 7", query, err, wire.CodeNoReplica)
		}
	}
	client.requireSaved([]byte("a"))
}

func TestAdditionsOfALaterBuildAreSkipped(t *testing.T) {
	n := startNode(t)
	client, reader := n.connect(wire.ServiceClient), n.connect(wire.ServiceRead)
	const addedBytes, optionalBytes = 100, 100_000
	optional := append(encodeHeader(wire.FirstOptionalType, optionalBytes), make([]byte, optionalBytes)...)
	expected := [][]byte{[]byte("small"), bytes.Repeat([]byte("large"), 100_000)}
	for _, data := range expected {
		body := slices.Insert(client.encodeAppend(data)[wire.FrameHeaderSize:], wire.AppendFixedBytes, make([]byte, addedBytes)...)
		body[0] += addedBytes
		client.send(slices.Concat(optional, encodeHeader(wire.TypeAppend, len(body)), body))
		client.requireResult(wire.CodeOK)
	}
	reader.send((&wire.ReadRequest{}).AppendFrame(optional))
	_, err := wire.ParseReadData(reader.receive(wire.TypeReadData))
	require.NoError(t, err)
	n.requireLog(expected...)
}
