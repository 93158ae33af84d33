package httpapi

import (
	"io"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestAmbiguousFramingOrTypeStoresNothing(t *testing.T) {
	const chunks = "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"
	node := &fakeNode{}
	server, oldPreamble := startFixture(t, node), strings.Replace(appendPreamble, "HTTP/1.1", "HTTP/1.0", 1)
	for _, request := range []string{
		oldPreamble + chunks,
		oldPreamble + "Content-Length: 11\r\n" + chunks,
		strings.Replace(appendPreamble, mediaTypeRecord, mediaTypeRecord+"; charset=utf-8, "+mediaTypeJSON, 1) + "Connection: close\r\nContent-Length: 1\r\n\r\na",
	} {
		if response, _ := io.ReadAll(server.sendRaw(t, request)); !strings.Contains(string(response), `"outcome":"refused"`) {
			t.Errorf("response to %q is %q, expected a refusal", request, response)
		}
	}
	require.Equal(t, "count of appends", len(node.listAppends()), 0)
}
