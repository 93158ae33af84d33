package archive

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
)

// runProxyChecks is part of TestS3Store, to share its server.
func runProxyChecks(t *testing.T, server *s3test.Server) {
	runWithFault := func(name string, fault s3test.Fault, check func(*testing.T, Store)) {
		t.Run(name, func(t *testing.T) {
			server.SetFault(fault)
			defer server.SetFault(nil)
			check(t, openTestS3Store(t, server.Endpoint))
		})
	}
	runWithFault("a proxy may change other headers", func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		for _, name := range []string{"Accept-Encoding", "User-Agent", "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request"} {
			request.Header.Set(name, "changed")
		}
		server.ServeHTTP(writer, request)
	}, storeChecks["a log is read back"])

	runWithFault("a proxy may not remove the condition", func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.Header.Del("If-None-Match")
		server.ServeHTTP(writer, request)
	}, func(t *testing.T, store Store) {
		err := createObject(t.Context(), store, "a", []byte("x"))
		require.ErrorContains(t, err, "a proxy changes")
		require.Equal(t, "whether the error blames the key alone", strings.Contains(err.Error(), "Check your key"), false)
	})

	runWithFault("a compressed body is not taken for the object", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.Header().Set("Content-Encoding", "gzip")
		_, _ = writer.Write([]byte("x"))
	}, func(t *testing.T, store Store) {
		_, err := store.Read(t.Context(), "a", 0, make([]byte, 1))
		require.ErrorContains(t, err, `Content-Encoding "gzip"`)
	})

	var committed sync.Map
	runWithFault("a repeated commit is no second uploader", func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Header.Get("If-None-Match") == "*" && strings.HasSuffix(request.URL.Path, ".log") {
			if _, isRepeated := committed.LoadOrStore(request.URL.Path, true); !isRepeated {
				server.ServeHTTP(httptest.NewRecorder(), request)
				panic(http.ErrAbortHandler) // The response is lost.
			}
		}
		server.ServeHTTP(writer, request)
	}, func(t *testing.T, store Store) {
		f, uploader := newFixture(t, store), new(Uploader)
		f.appendSegments(2, 2, 10)
		f.upload(uploader)
		require.Equal(t, "DuplicateCount", uploader.GetExtent().DuplicateCount, 0)
	})

	runWithFault("another process is a second uploader", nil, func(t *testing.T, store Store) {
		f, first, second := newFixture(t, store), new(Uploader), new(Uploader)
		f.appendSegments(1, 2, 10)
		f.upload(first)
		f.upload(second)
		f.appendSegments(1, 2, 10)
		f.appendSegments(1, 40, 300<<10) // It needs a multipart upload.
		f.upload(first)
		store.(encryptingStore).Store.(*s3Store).writerID = "another process"
		f.upload(second)
		require.Equal(t, "DuplicateCount", second.GetExtent().DuplicateCount, 2)
	})
}
