package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func formatSavedReply(node *fakeNode, recordCount int) string {
	return fmt.Sprintf(`{"outcome":"saved","offset":7,"count":%d,"cursor":"%d:3:%s"}`+"\n",
		recordCount, 6+recordCount, node.credentials.GetIdentity().Cluster)
}

func TestAppendFormats(t *testing.T) {
	for name, test := range map[string]struct {
		contentType, body string
		expected          []string
	}{
		"single":       {mediaTypeRecord, "a\x00\xff\r\n", []string{"a\x00\xff\r\n"}},
		"empty single": {mediaTypeRecord, "", []string{""}},
		"binary":       {mediaTypeBatch, "\x00\x00\x00\x02hi\x00\x00\x00\x00\x00\x00\x00\x01\xff", []string{"hi", "", "\xff"}},
		"JSON":         {mediaTypeJSON, `{"records":[{"text":"é\n\ud83d\ude00"},{"base64":"AP\/+"},{"text":""}]}`, []string{"é\n😀", "\x00\xff\xfe", ""}},
		"BOM and CRLF": {mediaTypeJSON + "; charset=utf-8", "\uFEFF{\r\n\"records\": [{\"text\": \"a\"}]}\r\n", []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			node := &fakeNode{}
			server := startFixture(t, node)
			server.post(t, "/v1/records", test.contentType, test.body).requireBody(t, formatSavedReply(node, len(test.expected)))
			message := node.listAppends()[0]
			if actual := listRecords(message.Payload); !slices.Equal(actual, test.expected) {
				t.Errorf("records are %q, expected %q", actual, test.expected)
			}
			if message.ExpectedOffset != wire.AnyOffset || message.Producer != (ids.ProducerID{}) {
				t.Errorf("a plain append became %+v", message)
			}
		})
	}
}

func TestInvalidAppendStoresNothing(t *testing.T) {
	node := &fakeNode{}
	server := startFixture(t, node)
	token := producerToken{id: ids.NewProducerID()}.String()
	for query, expectedMessage := range map[string]string{
		"expected_ofset=1":                     "expected_ofset",
		"expected_offset=":                     "non-negative integer",
		"after=7":                              "the cursor of a record",
		"after=7:0":                            "the cursor of a record",
		"after=":                               "the cursor of a record",
		"after=7:2&expected_offset=8":          "excludes expected_offset",
		"expected_offset=-1":                   "non-negative integer",
		"expected_offset=18446744073709551615": "below 2^63",
		"expected_offset=1&expected_offset=2":  "repeated",
		"expected_offset=1;timeout=1s":         "invalid query string",
		"sequence=1":                           "together",
		"producer=" + token:                    "together",
		"sequence=0&producer=" + token:         "start at 1",
		"sequence=1&producer=billing":          "POST /v1/producers",
		"timeout=2h":                           "above the limit",
		"sequence=1&producer=" + producerToken{}.String():                                                   "POST /v1/producers",
		"sequence=1&producer=" + producerToken{id: ids.NewProducerID(), notBefore: wire.AnyOffset}.String(): "POST /v1/producers",
	} {
		failure := server.post(t, "/v1/records?"+query, mediaTypeRecord, "a").requireError(t, 400, "malformed", OutcomeRefused)
		if !strings.Contains(failure.Message, expectedMessage) {
			t.Errorf("message for %s is %q, expected it to contain %q", query, failure.Message, expectedMessage)
		}
	}
	for _, body := range []string{
		``, `{}`, `[]`, `{"records":[]}`, `{"records":null}`, `{"records":["a"]}`, `{"records":[{}]}`, `{"records":[{"text":null}]}`,
		`{"records":[{"text":1}]}`, `{"records":[{"Text":"a"}]}`, `{"records":[{"base64":"!"}]}`, `{"records":[{"text":"a"}]`,
		`{"records":[{"text":"a","base64":"YQ=="}]}`, `{"records":[{"text":"a"}],"expected_offset":1}`,
		`{"records":[{"text":"a"}],"records":[{"text":"b"}]}`, `{"records":[{"text":"a"}]}{"records":[{"text":"b"}]}`,
		`{"records":[{"text":"\ud83d"}]}`, "{\"records\":[{\"text\":\"caf\xe9\"}]}",
	} {
		server.post(t, "/v1/records", mediaTypeJSON, body).requireError(t, 400, "malformed", OutcomeRefused)
	}
	for _, body := range []string{"", "\x00\x00", "\x00\x00\x00\x02a", "\x00\x00\x00\x01a\x00", "\xff\xff\xff\xff"} {
		server.post(t, "/v1/records", mediaTypeBatch, body).requireError(t, 400, "malformed", OutcomeRefused)
	}
	for _, contentType := range []string{"", "application/x-www-form-urlencoded"} {
		server.post(t, "/v1/records", contentType, "a").requireError(t, 415, "unsupported_media_type", OutcomeRefused)
	}
	if appends := node.listAppends(); len(appends) > 0 {
		t.Errorf("invalid requests were appended: %+v", appends)
	}
}

func TestProducerTokenCarriesNotBefore(t *testing.T) {
	node := &fakeNode{onGetBounds: func(context.Context) (wire.Bounds, error) { return wire.Bounds{SavedOffset: 42}, nil }}
	server := startFixture(t, node)
	for range 2 {
		var created struct{ Producer string }
		require.NoError(t, json.Unmarshal([]byte(server.post(t, "/v1/producers", "", "").body), &created))
		server.post(t, "/v1/records?sequence=3&expected_offset=0&producer="+created.Producer, mediaTypeRecord, "a")
	}
	appends := node.listAppends()
	if first := appends[0]; first.NotBefore != 42 || first.Sequence != 3 || first.ExpectedOffset != 0 || first.UnresolvedCount != 0 {
		t.Errorf("append is %+v, expected NotBefore 42, Sequence 3 and ExpectedOffset 0", first)
	}
	if appends[0].Producer == appends[1].Producer {
		t.Error("two tokens name the same producer")
	}
}

func TestAppendOutcomes(t *testing.T) {
	primary := wire.Endpoint{Name: "main-2", Address: "main-2.example:7400"}
	for _, test := range []struct {
		code    wire.Code
		status  int
		outcome Outcome
	}{
		{wire.CodeNotPrimary, 421, OutcomeRefused},
		{wire.CodeUnavailable, 503, OutcomeRefused},
		{wire.CodeOverloaded, 429, OutcomeRefused},
		{wire.CodeDiskFull, 507, OutcomeRefused},
		{wire.CodeTooLarge, 413, OutcomeRefused},
		{wire.CodeConflict, 409, OutcomeRefused},
		{wire.CodeDeposed, 504, OutcomeUnknown},
		{wire.CodeExpired, 409, OutcomeUnknown},
		{wire.CodeStaleSequence, 409, OutcomeUnknown},
		{wire.CodeInternal, 500, OutcomeUnknown},
	} {
		t.Run(test.code.String(), func(t *testing.T) {
			failure := startFixture(t, &fakeNode{
				location: wire.Location{Term: 2, Members: []wire.MemberLocation{{Endpoint: primary}}},
				onAppend: func(context.Context) wire.AppendResult { return wire.AppendResult{Code: test.code, Offset: 9} },
			}).post(t, "/v1/records", mediaTypeRecord, "a").requireError(t, test.status, test.code.String(), test.outcome)
			hasPointer := failure.Primary != nil && *failure.Primary == primary
			if hasPointer != (test.code == wire.CodeNotPrimary || test.code == wire.CodeDeposed) {
				t.Errorf("primary is %v", failure.Primary)
			}
			if hasOffset := failure.SavedOffset != nil && *failure.SavedOffset == 9; hasOffset != (test.code == wire.CodeConflict) {
				t.Errorf("saved_offset is %v", failure.SavedOffset)
			}
		})
	}
}

func TestAppendTimeoutIsUnknown(t *testing.T) {
	server := startFixture(t, &fakeNode{onAppend: func(ctx context.Context) wire.AppendResult {
		<-ctx.Done()
		return wire.AppendResult{Code: wire.CodeDeposed}
	}})
	server.post(t, "/v1/records?timeout=10ms", mediaTypeRecord, "a").requireError(t, 504, "timeout", OutcomeUnknown)
}

func TestChunkedBody(t *testing.T) {
	node := &fakeNode{}
	server := startFixture(t, node)
	for index, size := range []int{1, 16 << 10, 16<<10 + 1, 128 << 10, 128<<10 + 1, 1 << 20, 1<<20 + 1} {
		content := strings.Repeat("abcdefg", size/7+1)[:size]
		hidesLength := io.MultiReader(strings.NewReader(content))
		response := sendRequest(t, server.client, http.MethodPost, "https://"+server.address+"/v1/records", mediaTypeRecord, hidesLength)
		if response.status != http.StatusOK || listRecords(node.listAppends()[index].Payload)[0] != content {
			t.Errorf("a chunked body of %d bytes was not appended intact: %d %s", size, response.status, response.body)
		}
	}
}

const appendPreamble = "POST /v1/records HTTP/1.1\r\nHost: test\r\nContent-Type: application/octet-stream\r\n"

func readStatus(t *testing.T, connection io.Reader) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestIncompleteOrEncodedBodyIsRefused(t *testing.T) {
	node := &fakeNode{}
	server := startFixture(t, node)
	for rest, expected := range map[string]int{
		"Content-Length: 10\r\n\r\n12345":                               400,
		"Transfer-Encoding: chunked\r\n\r\n5\r\n12345\r\n":              400,
		"Content-Encoding: gzip\r\nContent-Length: 1\r\n\r\na":          415,
		fmt.Sprintf("Content-Length: %d\r\n\r\n", maxAppendBodyBytes+1): 413,
	} {
		connection := server.sendRaw(t, appendPreamble+rest)
		require.NoError(t, connection.CloseWrite())
		if actual := readStatus(t, connection); actual != expected {
			t.Errorf("status for %q is %d, expected %d", rest, actual, expected)
		}
	}
	if appends := node.listAppends(); len(appends) > 0 {
		t.Errorf("incomplete bodies were appended: %+v", appends)
	}
}

// The server sends 100 Continue when it first reads a body, which is after it
// has reserved the memory.
func TestStalledUploadsAreBoundedAndSpareSmallAppends(t *testing.T) {
	t.Parallel()
	node := &fakeNode{}
	server := startFixture(t, node)
	largeRequest := appendPreamble + fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", maxAppendBodyBytes)
	stalled := server.sendRaw(t, largeRequest)
	if actual := readStatus(t, stalled); actual != http.StatusContinue {
		t.Fatalf("status of the first large upload is %d, expected 100", actual)
	}
	queued := server.sendRaw(t, largeRequest)
	server.post(t, "/v1/records", mediaTypeRecord, "a").requireBody(t, formatSavedReply(node, 1))
	if actual := readStatus(t, queued); actual != http.StatusTooManyRequests {
		t.Fatalf("status of an upload beyond the budget is %d, expected 429", actual)
	}
	require.NoError(t, stalled.Close())
	if actual := readStatus(t, server.sendRaw(t, largeRequest)); actual != http.StatusContinue {
		t.Fatalf("status after the stalled client left is %d, expected 100", actual)
	}
}

func TestRefusalReachesClientThatSendsFirst(t *testing.T) {
	const size = maxAppendBodyBytes + 1
	connection := startFixture(t, &fakeNode{}).sendRaw(t, appendPreamble+fmt.Sprintf("Content-Length: %d\r\n\r\n", size))
	_, err := connection.Write(make([]byte, size))
	require.NoError(t, err)
	if actual := readStatus(t, connection); actual != http.StatusRequestEntityTooLarge {
		t.Fatalf("status is %d, expected 413", actual)
	}
}

func TestStalledBodyTimesOutAndClosesConnection(t *testing.T) {
	t.Parallel()
	connection := startFixture(t, &fakeNode{}).sendRaw(t, appendPreamble+"Content-Length: 10\r\n\r\n12345")
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(6*progressTimeout)))
	if response, err := io.ReadAll(connection); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 503") || !strings.Contains(string(response), `"refused"`) {
		t.Fatalf("response is %q (%v), expected a refusal with status 503 and the end of the connection", response, err)
	}
}

func TestStalledTrailerIsRefusedAsUnavailable(t *testing.T) {
	t.Parallel()
	server := startFixture(t, &fakeNode{})
	const request = appendPreamble + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n"
	connections := []*tls.Conn{server.sendRaw(t, request), server.sendRaw(t, request+"Content-Dig")}
	for _, connection := range connections {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(6*progressTimeout)))
		if response, err := io.ReadAll(connection); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 503") {
			t.Errorf("response is %q (%v), expected status 503 and the end of the connection", response, err)
		}
	}
}

func TestUnknownPathAndMethod(t *testing.T) {
	server := startFixture(t, &fakeNode{})
	server.get(t, "/v2/records").requireError(t, 404, "not_found", "")
	server.post(t, "//v1/records", mediaTypeRecord, "a").requireError(t, 404, "not_found", OutcomeRefused)
	response := server.post(t, "/v1/bounds", "", "")
	response.requireError(t, 405, "method_not_allowed", OutcomeRefused)
	if allowed := response.header.Get("Allow"); allowed != "GET" {
		t.Errorf("Allow is %q, expected GET", allowed)
	}
}
