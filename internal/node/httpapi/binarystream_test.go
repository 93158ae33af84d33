package httpapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func formatControlFrame(line string) string {
	return string(binary.BigEndian.AppendUint32(nil, 0x80000000+uint32(len(line)+1))) + line + "\n"
}

func TestBinaryStream(t *testing.T) {
	server := startReadFixture(t, newReadData(11, 14, "before", "a\"\n", "\xff", "", "after"), nil)
	const records = "\x00\x00\x00\x03a\"\n\x00\x00\x00\x01\xff\x00\x00\x00\x00"
	response := server.get(t, "/v1/records?encoding=binary")
	require.Equal(t, "Content-Type", response.header.Get("Content-Type"), "application/vnd.epochlog.stream")
	response.requireBody(t, formatControlFrame(fmt.Sprintf(
		`{"type":"records","offset":11,"count":3,"cursor":"13:3:%s","time":"1970-01-01T00:00:00Z","continued":true,"crc32":%d}`,
		server.writer.GetIdentity().Cluster, crc32.ChecksumIEEE([]byte(records))))+records+
		formatControlFrame(`{"type":"progress","next_offset":14,"saved_offset":20,"lag":{"records":5,"bytes":600,"seconds":0.25}}`)+
		formatControlFrame(`{"type":"end","next_offset":14}`))
}

func TestBinaryFramesThatEndWithAnAppendAreNotContinued(t *testing.T) {
	body := startReadFixture(t, newReadData(10, 12, "first", "last"), nil).get(t, "/v1/records?encoding=binary").body
	if !strings.Contains(body, `"count":2`) || strings.Contains(body, "continued") {
		t.Errorf("body is %q, expected two records and no mark", body)
	}
}

func TestBinaryStreamReportsFailure(t *testing.T) {
	response := startReadFixture(t, newReadData(10, 11, "a"), wire.NewError(wire.CodeDamaged, "bad checksum")).get(t, "/v1/records?encoding=binary")
	expected := formatControlFrame(`{"type":"error","next_offset":11,"code":"damaged","message":"bad checksum"}`)
	if !strings.HasSuffix(response.body, expected) || !errors.Is(response.err, io.ErrUnexpectedEOF) {
		t.Errorf("body is %q with error %v, expected an error frame and io.ErrUnexpectedEOF", response.body, response.err)
	}
}

func TestBinaryStreamOmitsCorruptBatch(t *testing.T) {
	data := newReadData(10, 11, "intact")
	data.Batches[len(data.Batches)-1]++
	if body := startReadFixture(t, data, nil).get(t, "/v1/records?encoding=binary").body; strings.Contains(body, "intac") || !strings.Contains(body, `"error"`) {
		t.Errorf("body is %q, expected only an error frame", body)
	}
}
