package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestNewKeysReachEveryUserOfAPooledStore(t *testing.T) {
	authorizations := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "archive.toml")
	pool := NewStorePool(StoreOptions{SettingsPath: path})
	openStore := func(region, keyID string) Store {
		const format = "version = 1\nendpoint = %q\nregion = %q\naccess_key_id = %q\nsecret_access_key = 'secret'"
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, server.URL, region, keyID), 0o600))
		store, err := pool.Open("s3://bucket")
		require.NoError(t, err)
		return store
	}
	first := openStore("east", "old")
	for _, test := range []struct {
		region, keyID string
		isShared      bool
	}{{"east", "old", true}, {"east", "new", true}, {"west", "other", false}} {
		require.Equal(t, "whether the store is shared", openStore(test.region, test.keyID) == first, test.isShared)
		require.NoError(t, first.Delete(t.Context(), "key"))
		if actual := <-authorizations; test.isShared {
			require.Equal(t, "whether "+actual+" has the key", strings.Contains(actual, "Credential="+test.keyID+"/"), true)
		}
	}
}

func TestRetryWithoutAnAnswerIsNoProgressForQueuedLogs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "archive.toml")
	pool, progressValues := NewStorePool(StoreOptions{SettingsPath: path}), make(chan uint64, maxRequestAttempts)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		progressValues <- pool.GetSlots("s3://bucket").GetProgress()
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	const format = "version = 1\nendpoint = %q\nregion = 'east'\naccess_key_id = 'key'\nsecret_access_key = 'secret'"
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, server.URL), 0o600))
	store, err := pool.Open("s3://bucket")
	require.NoError(t, err)
	access := Access{Lifetime: ctx, GetSlots: pool.GetSlots}
	go func() { _ = createObject(access.NewUploadContext("s3://bucket"), store, "key", []byte("content")) }()
	require.Equal(t, "whether the first attempt is progress", <-progressValues > 0, true)
	require.Equal(t, "progress at the third attempt, against the second", <-progressValues, <-progressValues)
}

func TestPassesAreBoundedForEachStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		access, release := Access{Lifetime: t.Context(), GetSlots: NewStorePool(StoreOptions{}).GetSlots}, make(chan struct{})
		var startedCount atomic.Int64
		for range 100 {
			go func() {
				_ = access.RunPass("s3://stalled", new(atomic.Pointer[Slots]), func() error {
					startedCount.Add(1)
					<-release
					return nil
				})
			}()
		}
		synctest.Wait()
		require.Equal(t, "passes in progress", startedCount.Load(), maxConcurrentPasses)
		require.NoError(t, access.RunPass("s3://other", new(atomic.Pointer[Slots]), func() error { return nil }))
		close(release)
		synctest.Wait()
		require.Equal(t, "finished passes", startedCount.Load(), 100)
	})
}
