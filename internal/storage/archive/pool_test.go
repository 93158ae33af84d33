package archive

import (
	"fmt"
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

func TestPassesAreBoundedForEachStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		access, release := Access{Lifetime: t.Context(), GetSlots: NewStorePool(StoreOptions{}).GetSlots}, make(chan struct{})
		var startedCount atomic.Int64
		for range 100 {
			go func() {
				_ = access.RunPass("s3://stalled", func() error {
					startedCount.Add(1)
					<-release
					return nil
				})
			}()
		}
		synctest.Wait()
		require.Equal(t, "passes in progress", startedCount.Load(), maxConcurrentPasses)
		require.NoError(t, access.RunPass("s3://other", func() error { return nil }))
		close(release)
		synctest.Wait()
		require.Equal(t, "finished passes", startedCount.Load(), 100)
	})
}
