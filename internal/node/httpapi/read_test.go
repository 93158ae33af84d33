package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newReadData returns one batch of term 3 that starts at offset 10.
func newReadData(from, to ids.Offset, records ...string) *wire.ReadData {
	entry := record.Entry{RecordCount: len(records)}
	for _, content := range records {
		entry.Payload = entry.Payload.AppendRecord([]byte(content))
	}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)),
		record.Header{Kind: record.KindRecords, Term: 3, RecordCount: len(records), Start: ids.Point{Offset: 10}})
	lag := wire.Lag{Records: 5, Bytes: 600, Staleness: 250 * time.Millisecond}
	return &wire.ReadData{From: from, To: to, SavedOffset: 20, Lag: lag, Batches: batch.Bytes}
}

// startReadFixture serves every read with data, if any, and then result.
func startReadFixture(t *testing.T, data *wire.ReadData, result error) *fixture {
	return startFixture(t, &fakeNode{onRead: func(_ context.Context, _ wire.ReadRequest, deliver func(*wire.ReadData) error) error {
		if data != nil {
			if err := deliver(data); err != nil {
				return err
			}
		}
		return result
	}})
}

func TestReadStream(t *testing.T) {
	server := startReadFixture(t, newReadData(11, 14, "before", "a\"\n", "\xff", "", "after"), nil)
	const ending = `{"type":"progress","next_offset":14,"saved_offset":20,"lag":{"records":5,"bytes":600,"seconds":0.25}}
{"type":"end","next_offset":14}
`
	addCluster := strings.NewReplacer("CLUSTER", string(server.writer.GetIdentity().Cluster)).Replace
	server.get(t, "/v1/records").requireBody(t, addCluster(`{"type":"record","offset":11,"cursor":"11:3:CLUSTER","term":3,"time":"1970-01-01T00:00:00Z","continued":true,"crc32":4046706491,"base64":"YSIK"}
{"type":"record","offset":12,"cursor":"12:3:CLUSTER","term":3,"time":"1970-01-01T00:00:00Z","continued":true,"crc32":4278190080,"base64":"/w=="}
{"type":"record","offset":13,"cursor":"13:3:CLUSTER","term":3,"time":"1970-01-01T00:00:00Z","continued":true,"crc32":0,"base64":""}
`+ending))
	server.get(t, "/v1/records?encoding=text").requireBody(t, addCluster(`{"type":"record","offset":11,"cursor":"11:3:CLUSTER","term":3,"time":"1970-01-01T00:00:00Z","continued":true,"crc32":4046706491,"text":"a\"\n"}
{"type":"record","offset":12,"cursor":"12:3:CLUSTER","term":3,"time":"1970-01-01T00:00:00Z","continued":true,"crc32":4278190080,"base64":"/w=="}
{"type":"record","offset":13,"cursor":"13:3:CLUSTER","term":3,"time":"1970-01-01T00:00:00Z","continued":true,"crc32":0,"text":""}
`+ending))
}

func TestRecordHasCursorThatResumesRead(t *testing.T) {
	requests := make(chan wire.ReadRequest, 2)
	server := startFixture(t, &fakeNode{onRead: func(_ context.Context, request wire.ReadRequest, deliver func(*wire.ReadData) error) error {
		requests <- request
		return deliver(newReadData(10, 11, "a"))
	}})
	cursor := server.get(t, "/v1/records/10").header.Get("Epochlog-Cursor")
	<-requests
	if response := server.get(t, "/v1/records?after="+cursor); len(requests) == 0 {
		t.Fatalf("cursor %q was refused: %s", cursor, response.body)
	}
	expected := wire.ReadRequest{From: new(ids.Offset(11)), PreviousTerm: 3, PreviousCluster: server.writer.GetIdentity().Cluster}
	if actual := <-requests; !reflect.DeepEqual(actual, expected) {
		t.Errorf("request is %+v, expected %+v", actual, expected)
	}
}

func TestLastRecordOfAnAppendIsNotContinued(t *testing.T) {
	lines := strings.Split(startReadFixture(t, newReadData(10, 12, "first", "last"), nil).get(t, "/v1/records").body, "\n")
	require.Equal(t, "whether the lines are continued",
		[]bool{strings.Contains(lines[0], `"continued":true`), strings.Contains(lines[1], "continued")}, []bool{true, false})
}

func TestRecordLargerThanChunk(t *testing.T) {
	content := "a" + strings.Repeat("€😀\x00", streamChunkBytes)
	server := startReadFixture(t, newReadData(10, 11, content), nil)
	for _, encoding := range []string{"base64", "text"} {
		var line jsonRecord
		require.NoError(t, json.NewDecoder(strings.NewReader(server.get(t, "/v1/records?encoding="+encoding).body)).Decode(&line))
		if line.Text+string(line.Base64) != content {
			t.Errorf("the record was altered in encoding %s", encoding)
		}
	}
}

func TestReadParameters(t *testing.T) {
	requests := make(chan wire.ReadRequest, 1)
	server := startFixture(t, &fakeNode{onRead: func(_ context.Context, request wire.ReadRequest, _ func(*wire.ReadData) error) error {
		requests <- request
		return nil
	}})
	server.get(t, "/v1/records?from=0&count=2&follow=true&min_offset=5&max_lag=1.5s&allow_unconfirmed=true&previous_term=4")
	expected := wire.ReadRequest{
		From: new(ids.Offset(0)), Count: 2, Follow: true, MinOffset: new(ids.Offset(5)),
		MaxLag: 1500 * time.Millisecond, AllowUnconfirmed: true, PreviousTerm: 4,
	}
	if actual := <-requests; !reflect.DeepEqual(actual, expected) {
		t.Errorf("request is %+v, expected %+v", actual, expected)
	}
	for _, suffix := range []string{"?count=0", "?from=x", "?follow=yes", "?max_lag=5", "?max_lag=0s", "?maxlag=5s", "?encoding=hex", "?previous_term=4", "/x", "/1?follow=true"} {
		server.get(t, "/v1/records"+suffix).requireError(t, 400, "malformed", "")
	}
}

func TestReadRefusalHasStatus(t *testing.T) {
	for code, status := range map[wire.Code]int{wire.CodeReleased: 410, wire.CodeOutOfRange: 416, wire.CodeLagging: 503} {
		server := startReadFixture(t, nil, wire.NewError(code, "refused"))
		server.get(t, "/v1/records").requireError(t, status, code.String(), "")
		server.get(t, "/v1/records/3").requireError(t, status, code.String(), "")
	}
}

func TestFailureInMidStreamIsNotAnEnd(t *testing.T) {
	response := startReadFixture(t, newReadData(10, 11, "a"), wire.NewError(wire.CodeDamaged, "bad checksum")).get(t, "/v1/records")
	if !strings.HasSuffix(response.body, `{"type":"error","next_offset":11,"code":"damaged","message":"bad checksum"}`+"\n") {
		t.Errorf("body is %s, expected an error line at its end", response.body)
	}
	if !errors.Is(response.err, io.ErrUnexpectedEOF) {
		t.Errorf("reading the body returned %v, expected io.ErrUnexpectedEOF", response.err)
	}
}

func TestTailFlushesAndEndsWithClient(t *testing.T) {
	ended := make(chan struct{})
	server := startFixture(t, &fakeNode{onRead: func(ctx context.Context, _ wire.ReadRequest, deliver func(*wire.ReadData) error) error {
		defer close(ended)
		err := deliver(&wire.ReadData{Lag: wire.Lag{Staleness: wire.UnknownStaleness}})
		<-ctx.Done()
		return errors.Join(err, ctx.Err())
	}})
	connection := server.sendRaw(t, "GET /v1/records?follow=true HTTP/1.1\r\nHost: test\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	if err != nil || !strings.Contains(line, `"seconds":null`) {
		t.Errorf("first line is %q (%v), expected progress with unknown lag", line, err)
	}
	require.NoError(t, connection.Close())
	<-ended
}

func TestStalledReaderIsDisconnected(t *testing.T) {
	t.Parallel()
	data, failures := newReadData(10, 11, strings.Repeat("a", 64<<10)), make(chan error, 1)
	server := startFixture(t, &fakeNode{onRead: func(_ context.Context, _ wire.ReadRequest, deliver func(*wire.ReadData) error) error {
		for {
			if err := deliver(data); err != nil {
				failures <- err
				return err
			}
		}
	}})
	server.sendRaw(t, "GET /v1/records HTTP/1.1\r\nHost: test\r\n\r\n")
	if err := <-failures; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("delivery failed with %v, expected a timeout", err)
	}
}

func TestReadSingleRecord(t *testing.T) {
	response := startReadFixture(t, newReadData(11, 12, "before", "<script>\xff", "after"), nil).get(t, "/v1/records/11")
	response.requireBody(t, "<script>\xff")
	for name, expected := range map[string]string{"Content-Type": mediaTypeRecord, "Epochlog-Term": "3", "Epochlog-Lag-Seconds": "0.25"} {
		if actual := response.header.Get(name); actual != expected {
			t.Errorf("%s is %q, expected %q", name, actual, expected)
		}
	}
	startReadFixture(t, &wire.ReadData{From: 20, To: 20}, nil).get(t, "/v1/records/20").requireError(t, 416, "out_of_range", "")
}

func TestCanceledReadIsUnavailable(t *testing.T) {
	server := startFixture(t, &fakeNode{onRead: func(context.Context, wire.ReadRequest, func(*wire.ReadData) error) error { return context.Canceled }})
	for _, path := range []string{"/v1/records", "/v1/records/0"} {
		require.Equal(t, "the status of "+path, server.get(t, path).status, http.StatusServiceUnavailable)
	}
	body := startReadFixture(t, newReadData(10, 11, "a"), context.Canceled).get(t, "/v1/records").body
	require.Equal(t, "whether the code is unavailable in "+body, strings.Contains(body, `"code":"unavailable"`), true)
}
