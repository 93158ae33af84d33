package s3test

import (
	"context"
	"net/http"
	"strings"
	"testing"
)

// Without the proxy's base context, the subtest's cleanup never returns.
func TestCleanupEndsAHungRequestWithAnUnreadBody(t *testing.T) {
	hasEnded := make(chan struct{})
	t.Run("hang", func(t *testing.T) {
		server := &Server{DirectEndpoint: "http://127.0.0.1:1"} // The fault never forwards.
		server.startProxy(t)
		ctx, cancel := context.WithCancel(t.Context())
		server.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			cancel()
			<-request.Context().Done()
			close(hasEnded)
		})
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.Endpoint, strings.NewReader("unread"))
		if err != nil {
			t.Fatal(err)
		}
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			_ = response.Body.Close()
			t.Fatalf("the request returned %s, expected a cancellation", response.Status)
		}
	})
	<-hasEnded
}
