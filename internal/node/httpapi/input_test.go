package httpapi

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestContentDigest(t *testing.T) {
	// The body and its digests are those of RFC 9530, appendix D.
	const (
		body      = `{"hello": "world"}`
		sha256Sum = "sha-256=:X48E9qOokqqrvdts8nOJRJN3OWDUoyWxBf7kbu9DBPE=:"
		sha512Sum = "sha-512=:WZDPaVn/7XgHaAy8pmojAkGWoRx2UFChF41A2svX+TaPm+AbwAgBWnrIiYllu7BNNyealdVLvRwEmTHWXvJwew==:"
		crc32cSum = "crc32c=:Q3lHIA==:"
		md5Sum    = "md5=:Sd/dVLAcvNLSq16eXua5uQ==:"
		wrongSum  = "sha-256=:Y48E9qOokqqrvdts8nOJRJN3OWDUoyWxBf7kbu9DBPE=:"
	)
	node, savedCount := &fakeNode{}, 0
	server := startFixture(t, node)
	for field, expected := range map[string]string{
		sha256Sum: "saved", sha512Sum: "saved", crc32cSum: "saved", "crc32c=:Q3lHIA:;a=1": "saved", md5Sum + ", " + sha256Sum: "saved",
		wrongSum: "checksum_mismatch", sha512Sum + "," + wrongSum: "checksum_mismatch", wrongSum + "," + sha256Sum: "checksum_mismatch",
		sha256Sum + "\r\nContent-Digest: " + wrongSum: "checksum_mismatch", "sha-256=::": "checksum_mismatch",
		"": "malformed", md5Sum: "malformed", strings.ToUpper(sha256Sum): "malformed", strings.ReplaceAll(sha256Sum, ":", ""): "malformed",
	} {
		line := "Content-Digest: " + field + "\r\n\r\n"
		chunks := fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n", len(body), body)
		for _, rest := range []string{
			fmt.Sprintf("Content-Length: %d\r\n", len(body)) + line + body, chunks + line, "Trailer: Content-Digest\r\n" + chunks + line,
		} {
			response, err := io.ReadAll(server.sendRaw(t, appendPreamble+"Connection: close\r\n"+rest))
			if err != nil || !strings.Contains(string(response), `"`+expected+`"`) {
				t.Errorf("response to %q is %q (%v), expected %s", rest, response, err, expected)
			}
			if expected == "saved" {
				savedCount++
			}
		}
	}
	require.Equal(t, "count of appends", len(node.listAppends()), savedCount)
	for _, message := range node.listAppends() {
		require.Equal(t, "checksum", message.Checksum, message.Payload.ComputeChecksum())
	}
}

func TestDigestCoversTheBodyAsSentInEveryFormat(t *testing.T) {
	server := startFixture(t, &fakeNode{})
	for mediaType, body := range map[string]string{mediaTypeBatch: "\x00\x00\x00\x01a", mediaTypeJSON: `{"records":[{"text":"a"}]}`} {
		sum := sha256.Sum256([]byte(body))
		for content, expected := range map[string]int{body: http.StatusOK, strings.Replace(body, "a", "b", 1): http.StatusBadRequest} {
			request := fmt.Sprintf("%sContent-Digest: sha-256=:%s:\r\nContent-Length: %d\r\n\r\n%s",
				strings.Replace(appendPreamble, mediaTypeRecord, mediaType, 1), base64.StdEncoding.EncodeToString(sum[:]), len(content), content)
			require.Equal(t, "status for "+content, readStatus(t, server.sendRaw(t, request)), expected)
		}
	}
}

func TestOverrideWithAnOffsetAndNoNameIsRefused(t *testing.T) {
	for _, kind := range []string{"allow_data_loss", "trust_disks"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, admin.PathChanges, strings.NewReader(`{"kind":"`+kind+`","offset":5}`))
		require.ErrorContains(t, new(witnessAdminAPI).handleChange(logSelector{}, httptest.NewRecorder(), request), "has offset 5 but no name")
	}
}

func TestAmbiguousChangeIsRefused(t *testing.T) {
	readChange := func(body, digest string) (change admin.ChangeRequest, err error) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, admin.PathChanges, strings.NewReader(body))
		if digest != "" {
			request.Header.Set(digestField, digest)
		}
		err = readChangeBody(httptest.NewRecorder(), request, &change)
		return change, err
	}
	for _, fields := range []string{
		`"dry_run":true,"dry_run":false`, `"dry_run":true,"DRY_RUN":false`, `"dry_run":true,"dry\u005frun":false`, `"Dry_Run":false`,
		`"name":"a","name":"b"`, `"member":{"name":"a","name":"b"}`, `"member":{"name":"a"},"member":{"site":"b"}`, "\"name\":\"a\xff\"", `"name":"a"}{"name":"b"`,
	} {
		if _, err := readChange(`{"kind":"remove_standby",`+fields+`}`, ""); !errors.Is(err, &wire.Error{Code: wire.CodeMalformed}) {
			t.Errorf("error for %s is %v, expected code malformed", fields, err)
		}
	}
	const valid = `{"kind":"remove_standby","name":"a","dry_run":true}`
	if change, err := readChange(valid, ""); err != nil || !change.DryRun || change.Name != "a" {
		t.Errorf("a valid change was read as %+v, %v", change, err)
	}
	if _, err := readChange(valid, "crc32c=:AAAAAA==:"); !errors.Is(err, &wire.Error{Code: wire.CodeChecksumMismatch}) {
		t.Errorf("error for a wrong digest is %v, expected code checksum_mismatch", err)
	}
}

func TestRepeatedHeaderOrParameterIsRefused(t *testing.T) {
	node := &fakeNode{}
	server := startFixture(t, node)
	for _, lines := range []string{"content-type: application/json", "Content-Encoding: identity\r\nContent-Encoding: gzip"} {
		connection := server.sendRaw(t, appendPreamble+lines+"\r\nContent-Length: 1\r\n\r\na")
		require.Equal(t, "status for "+lines, readStatus(t, connection), http.StatusBadRequest)
	}
	for _, target := range []string{"/v1/records?from=1&fro%6d=2", "/v1/records/1?max_lag=1s&max_lag=1h", "/v1/bounds?a=1&a=2"} {
		if response := server.get(t, target); response.status != http.StatusBadRequest {
			t.Errorf("status for %s is %d, expected 400", target, response.status)
		}
	}
	server.post(t, "/v1/producers?timeout=1s", "", "").requireError(t, 400, "malformed", OutcomeRefused)
	require.Equal(t, "count of appends", len(node.listAppends()), 0)
}

func TestSlowUploadsDelayNoSmallerAppend(t *testing.T) {
	t.Parallel()
	server := startFixture(t, &fakeNode{})
	const uploadBytes = 1 << 20
	preamble := appendPreamble + fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", uploadBytes)
	for range 23 { // As many as get memory.
		require.Equal(t, "status", readStatus(t, server.sendRaw(t, preamble)), http.StatusContinue)
	}
	waiting := server.sendRaw(t, preamble)
	refused := make(chan error)
	go func() { _, err := waiting.Read(make([]byte, 1)); refused <- err }()
	// An append that queued behind the waiting upload would end only after its refusal.
	for _, size := range []int{100, 100, 100, 100 << 10} {
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, "status", server.post(t, "/v1/records", mediaTypeRecord, strings.Repeat("a", size)).status, http.StatusOK)
	}
	require.NoError(t, waiting.Close())
	if err := <-refused; err == nil {
		t.Error("the small appends ended after the upload that waited for memory")
	}
}

func TestUploadThatProgressesOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	const pieceCount = 6
	connection := startFixture(t, &fakeNode{}).sendRaw(t, appendPreamble+fmt.Sprintf("Content-Length: %d\r\n\r\n", pieceCount*progressBytes))
	for range pieceCount {
		time.Sleep((progressTimeout + time.Second) / pieceCount)
		_, err := connection.Write(make([]byte, progressBytes))
		require.NoError(t, err)
	}
	require.Equal(t, "status", readStatus(t, connection), http.StatusOK)
}
