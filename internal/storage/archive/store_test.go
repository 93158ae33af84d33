package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
)

func openTestS3Store(t testing.TB, endpoint string) Store {
	path := filepath.Join(t.TempDir(), "archive.toml")
	s3test.WriteSettings(t, path, endpoint)
	store, err := OpenStore("s3://"+s3test.Bucket+"/"+rand.Text(), StoreOptions{SettingsPath: path})
	require.NoError(t, err)
	return store
}

func openTestFileStore(t testing.TB) Store {
	store, err := OpenStore("file://"+t.TempDir(), StoreOptions{})
	require.NoError(t, err)
	return store
}

func makeContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	rand.Read(content)
	return content
}

func requireObject(t *testing.T, store Store, key string, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected)+1)
	byteCount, err := store.Read(t.Context(), key, 0, actual)
	require.NoError(t, err)
	require.Equal(t, "whether "+key+" has its content", bytes.Equal(actual[:byteCount], expected), true)
}

// objectSizes takes one request, and three parts.
var objectSizes = []int{100, 2*partBytes + 100}

var storeChecks = map[string]func(*testing.T, Store){
	"one of concurrent writes wins": func(t *testing.T, store Store) {
		for _, size := range objectSizes {
			key, contents, results := fmt.Sprint("a/", size), [][]byte{makeContent(size), makeContent(size)}, make([]error, 2)
			var writers sync.WaitGroup
			for index := range contents {
				writers.Go(func() { results[index] = createObject(t.Context(), store, key, contents[index]) })
			}
			writers.Wait()
			winner := slices.Index(results, nil)
			require.Equal(t, "whether a write succeeded", winner >= 0, true)
			require.ErrorIs(t, results[1-winner], ErrExists)
			require.ErrorIs(t, createObject(t.Context(), store, key, makeContent(size)), ErrExists)
			requireObject(t, store, key, contents[winner])
		}
	},
	"an upload is invisible until its commit": func(t *testing.T, store Store) {
		upload := store.Create(t.Context(), "a/b")
		_, err := upload.Write(makeContent(objectSizes[1]))
		require.NoError(t, err)
		entries, err := store.List(t.Context(), "a", "", 10)
		require.NoError(t, err)
		require.Equal(t, "entry count", len(entries), 0)
		upload.Abort()
		_, err = store.Read(t.Context(), "a/b", 0, make([]byte, 1))
		require.ErrorIs(t, err, ErrNotFound)
	},
	"a flushed upload is invisible until its commit": func(t *testing.T, store Store) {
		for _, size := range objectSizes {
			key, content := fmt.Sprint("a/", size), makeContent(size)
			upload := store.Create(t.Context(), key)
			_, err := upload.Write(content)
			require.NoError(t, errors.Join(err, upload.Flush()))
			_, err = store.Read(t.Context(), key, 0, make([]byte, 1))
			require.ErrorIs(t, err, ErrNotFound)
			require.NoError(t, upload.Commit())
			requireObject(t, store, key, content)
		}
	},
	"the clock is that of the objects": func(t *testing.T, store Store) {
		require.NoError(t, createObject(t.Context(), store, "a/b", []byte("content")))
		entries, err := store.List(t.Context(), "a", "", 1)
		now, timeError := store.ReadTime(t.Context())
		require.NoError(t, errors.Join(err, timeError))
		require.Equal(t, "whether the object is in the future", entries[0].StoredAt.Sub(now) > time.Second, false) // S3 gives whole seconds.
	},
	"a read ends with the object": func(t *testing.T, store Store) {
		require.NoError(t, createObject(t.Context(), store, "a", []byte("0123456789")))
		for offset, expected := range map[int64]string{0: "0123", 8: "89", 10: "", 20: ""} {
			buffer := make([]byte, 4)
			byteCount, err := store.Read(t.Context(), "a", offset, buffer)
			require.NoError(t, err)
			require.Equal(t, "content", string(buffer[:byteCount]), expected)
		}
		require.NoError(t, errors.Join(store.Delete(t.Context(), "a"), store.Delete(t.Context(), "a")))
	},
	"a listing starts after any key": func(t *testing.T, store Store) {
		keys := []string{"d/0/0/a", "d/0/0/b", "d/0/2/a", "d/2/0/a", "d/2/2/a", "d/2/2/c"}
		for _, key := range append([]string{"c/a", "dd/a"}, keys...) {
			require.NoError(t, createObject(t.Context(), store, key, []byte(key)))
		}
		for _, after := range append([]string{"", "d/0/0/0", "d/0/1/a", "d/1/0/a", "d/2/1/z", "d/2/2/b", "d/3/0/a"}, keys...) {
			for _, limit := range []int{1, 2, 100} {
				entries, err := store.List(t.Context(), "d", after, limit)
				require.NoError(t, err)
				var actual []string
				for _, entry := range entries {
					actual = append(actual, entry.Key)
				}
				expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key <= after })
				require.Equal(t, "keys after "+after, fmt.Sprint(actual), fmt.Sprint(expected[:min(limit, len(expected))]))
			}
		}
	},
	"clusters are found without their identities": func(t *testing.T, store Store) {
		for index := range 2 * firstPageEntries {
			for _, directory := range []string{"A/log-0", "B/log-0", "other"} {
				require.NoError(t, createObject(t.Context(), store, fmt.Sprint(directory, "/", index), []byte("x")))
			}
		}
		require.NoError(t, createObject(t.Context(), store, "z/log-0/a", []byte("x")))
		clusters, err := listClusters(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, "clusters", fmt.Sprint(clusters), "[A B z]")
	},
	"a lost segment is stored again": func(t *testing.T, store Store) {
		f, uploader := newFixture(t, store), new(Uploader)
		f.appendSegments(3, 2, 10)
		f.upload(uploader)
		segments := f.listSegments()
		require.NoError(t, errors.Join(store.Delete(t.Context(), segments[0].Key), store.Delete(t.Context(), segments[2].Key), store.Delete(t.Context(), getIdentityKey("cluster", 0))))
		require.NoError(t, createObject(t.Context(), store, segments[0].Key, []byte("other content")))
		require.ErrorIs(t, readAll(t, f.getArchivedLog(), 0, 6), ErrDamaged)
		progress := uploader.GetProgress()
		f.audit(uploader)
		require.Equal(t, "whether the store showed progress", uploader.GetProgress() > progress, true)
		snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
		require.NoError(t, err)
		f.requireRead(snapshot.Log, 0, 6)
	},
	"a log is read back": func(t *testing.T, store Store) {
		f := newFixture(t, store)
		f.appendSegments(3, 20, 10<<10)
		f.appendSegments(1, 40, 300<<10)
		f.upload(new(Uploader))
		f.requireRead(f.getArchivedLog(), 0, f.log.GetState().End.Offset)
	},
}

func runStoreChecks(t *testing.T, open func(*testing.T) Store) {
	for name, check := range storeChecks {
		t.Run(name, func(t *testing.T) { check(t, open(t)) })
	}
}

func TestMemoryStore(t *testing.T) {
	runStoreChecks(t, func(*testing.T) Store { return new(MemoryStore) })
}

func TestFileStore(t *testing.T) {
	runStoreChecks(t, func(t *testing.T) Store { return openTestFileStore(t) })
}

func TestS3Store(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	runStoreChecks(t, func(t *testing.T) Store { return openTestS3Store(t, server.Endpoint) })
	runProxyChecks(t, server)
	runWithFault := func(name string, fault s3test.Fault, check func(*testing.T, Store)) {
		t.Run(name, func(t *testing.T) {
			server.SetFault(fault)
			defer server.SetFault(nil)
			check(t, openTestS3Store(t, server.Endpoint))
		})
	}
	writeEachSize := func(check func(t *testing.T, store Store, key string, content []byte, err error)) func(*testing.T, Store) {
		return func(t *testing.T, store Store) {
			for _, size := range objectSizes {
				key, content := fmt.Sprint(size), makeContent(size)
				check(t, store, key, content, createObject(t.Context(), store, key, content))
			}
		}
	}
	requireStored := writeEachSize(func(t *testing.T, store Store, key string, content []byte, err error) {
		require.NoError(t, err)
		requireObject(t, store, key, content)
	})
	requireAbsent := func(expected error) func(*testing.T, Store) {
		return writeEachSize(func(t *testing.T, store Store, key string, _ []byte, err error) {
			if err == nil || errors.Is(err, ErrExists) || expected != nil && !errors.Is(err, expected) {
				t.Fatalf("the result is %v, expected a failure (%v)", err, expected)
			}
			_, err = store.Read(t.Context(), key, 0, make([]byte, 1))
			require.ErrorIs(t, err, ErrNotFound)
		})
	}
	failCommits := func(status int, code string, isOnce bool) s3test.Fault {
		var failed sync.Map
		return func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Header.Get("If-None-Match") != "*" || status == http.StatusOK && request.Method == http.MethodPut {
				server.ServeHTTP(writer, request)
			} else if _, hasFailed := failed.LoadOrStore(request.URL.Path, true); hasFailed && isOnce {
				server.ServeHTTP(writer, request)
			} else {
				s3test.WriteError(writer, status, code)
			}
		}
	}
	runWithFault("throttling is retried", failCommits(http.StatusServiceUnavailable, "SlowDown", true), requireStored)
	runWithFault("an error inside a 200 is retried", failCommits(http.StatusOK, "InternalError", true), requireStored)
	runWithFault("a conflict is not taken for an object", failCommits(http.StatusConflict, "ConditionalRequestConflict", false), requireAbsent(nil))
	runWithFault("a quota is reported", failCommits(http.StatusForbidden, "QuotaExceeded", false), requireAbsent(ErrFull))
	runWithFault("the server refuses a changed body", func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut {
			body, _ := io.ReadAll(request.Body)
			body[0] ^= 1
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		server.ServeHTTP(writer, request)
	}, requireAbsent(nil))
	runWithFault("a server without conditional writes is refused", func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut {
			recorder := &statusRewriter{ResponseWriter: writer}
			server.ServeHTTP(recorder, request)
		} else {
			server.ServeHTTP(writer, request)
		}
	}, func(t *testing.T, store Store) {
		_, err := Create(t.Context(), store, Identity{ID: "id", Cluster: "cluster"})
		require.ErrorContains(t, err, "needs conditional writes")
	})
	runWithFault("an interrupted download is resumed", func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodGet {
			writer = &truncatingWriter{writer, 1 << 20}
		}
		server.ServeHTTP(writer, request)
	}, requireStored)
	runWithFault("cold storage is reported", answerAsColdStorage, func(t *testing.T, store Store) {
		entries, err := store.List(t.Context(), "a", "", 10)
		require.NoError(t, err)
		require.Equal(t, "which objects are cold", [4]bool{entries[0].IsCold, entries[1].IsCold, entries[2].IsCold, entries[3].IsCold}, [4]bool{false, true, true, false})
		_, err = store.Read(t.Context(), "a/1", 0, make([]byte, 1))
		require.ErrorIs(t, err, ErrCold)
	})
	for name, body := range map[string]string{"no body": "", "other XML": "<html></html>", "no token": "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		runWithFault("a listing with "+name+" is not empty", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			fmt.Fprint(writer, body)
		}, func(t *testing.T, store Store) {
			_, err := store.List(t.Context(), "a", "", 10)
			require.ErrorContains(t, err, "neither an end")
		})
	}
	runWithFault("a key with a control character is listed", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		query, key := request.URL.Query(), "&#x1; +"
		if query.Get("encoding-type") == "url" {
			key = "%01+%2B"
		}
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>false</IsTruncated><EncodingType>%s</EncodingType><Contents><Key>%s%s</Key></Contents></ListBucketResult>",
			query.Get("encoding-type"), query.Get("prefix"), key)
	}, func(t *testing.T, store Store) {
		entries, err := store.List(t.Context(), "a", "", 10)
		require.NoError(t, err)
		require.Equal(t, "key", entries[0].Key, "a/\x01 +")
	})
	runWithFault("a prefix that needs encoding is listed", nil, func(t *testing.T, store Store) {
		const directory = "a b+c%41é"
		require.NoError(t, createObject(t.Context(), store, directory+"/d", []byte("x")))
		entries, err := store.List(t.Context(), directory, "", 10)
		require.NoError(t, err)
		require.Equal(t, "key", entries[0].Key, directory+"/d")
	})
	var redirectedCount atomic.Int64
	runWithFault("a redirect is not followed", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if request.URL.Path == "/elsewhere" {
			redirectedCount.Add(1)
		}
		http.Redirect(writer, request, server.Endpoint+"/elsewhere", http.StatusTemporaryRedirect)
	}, func(t *testing.T, store Store) {
		_, err := store.Read(t.Context(), "a", 0, make([]byte, 1))
		require.ErrorContains(t, err, "307")
		require.Equal(t, "redirected requests", redirectedCount.Load(), 0)
	})
}

// answerAsColdStorage follows the S3 documentation, since SeaweedFS has no such storage classes.
func answerAsColdStorage(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
	if !request.URL.Query().Has("list-type") {
		s3test.WriteError(writer, http.StatusForbidden, "InvalidObjectState")
		return
	}
	restored := "<RestoreStatus><IsRestoreInProgress>false</IsRestoreInProgress><RestoreExpiryDate>2030-01-01T00:00:00.000Z</RestoreExpiryDate></RestoreStatus>"
	if request.Header.Get("X-Amz-Optional-Object-Attributes") != "RestoreStatus" {
		restored = ""
	}
	fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated>")
	for index, rest := range []string{"GLACIER_IR</StorageClass>", "GLACIER</StorageClass>", "DEEP_ARCHIVE</StorageClass>", "GLACIER</StorageClass>" + restored} {
		fmt.Fprintf(writer, "<Contents><Key>%s%d</Key><StorageClass>%s</Contents>", request.URL.Query().Get("prefix"), index, rest)
	}
	fmt.Fprint(writer, "</ListBucketResult>")
}

// truncatingWriter ends a response after remainingBytes.
type truncatingWriter struct {
	http.ResponseWriter
	remainingBytes int
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= len(data); w.remainingBytes < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

// statusRewriter reports success for a failed condition.
type statusRewriter struct{ http.ResponseWriter }

func (w *statusRewriter) WriteHeader(int) { w.ResponseWriter.WriteHeader(http.StatusOK) }

func (w *statusRewriter) Write(data []byte) (int, error) {
	return w.ResponseWriter.Write(bytes.Repeat([]byte{' '}, len(data)))
}

func TestAbandonedFileUploadIsRemoved(t *testing.T) {
	store := openTestFileStore(t)
	upload := store.Create(t.Context(), "a")
	defer upload.Abort()
	for cutoff, expected := range []int{1, 0} {
		require.NoError(t, store.AbortUploads(t.Context(), "", time.Now().Add(time.Duration(2*cutoff-1)*time.Hour)))
		entries, err := store.List(t.Context(), uploadDirectoryName, "", 10)
		require.NoError(t, err)
		require.Equal(t, "upload count", len(entries), expected)
	}
}

func TestS3NeedsAnEndpointAndKeys(t *testing.T) {
	complete := map[string]string{"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	for missing := range complete {
		for name, value := range complete {
			t.Setenv(name, value)
		}
		_, err := OpenStore("s3://bucket", StoreOptions{})
		require.NoError(t, err)
		t.Setenv(missing, "")
		_, err = OpenStore("s3://bucket", StoreOptions{})
		require.ErrorIs(t, err, ErrNoCredentials)
	}
}

func TestErrorsRepeatNoSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "archive.toml")
	require.NoError(t, os.WriteFile(path, []byte("version = 1\nsecret_access_key = hunter2\n"), 0o600))
	for _, url := range []string{"s3://bucket", "s3://key:hunter2@bucket/a", "s3://bucket/a?secret=hunter2", "file://hunter2/a", "file:///a/../hunter2", "hunter2"} {
		if _, err := OpenStore(url, StoreOptions{SettingsPath: path}); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("the result for %s is %v, expected an error without the secret", url, err)
		}
	}
}

func TestSettingsErrorNamesItsCause(t *testing.T) {
	const valid = "version = 1\r\nendpoint = \"http://127.0.0.1:1\"\r\naccess_key_id = \"a\"\r\nsecret_access_key = \"b\"\r\n"
	for content, expected := range map[string]string{
		"\uFEFF" + valid: "", strings.TrimPrefix(valid, "version = 1"): "",
		valid + "regoin = \"a\"": "line 5 has an unknown key", valid + "region = a": "line 5 has a syntax error",
		"\xff\xfev\x00": "not UTF-8", strings.Replace(valid, "1", "2", 1): "version is 2",
	} {
		path := filepath.Join(t.TempDir(), "archive.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := loadSettings(path); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestOnlyTheRootsGroupCanReadADirectory(t *testing.T) {
	for _, umask := range []int{0, 0o077} {
		root, group := t.TempDir(), os.Getgid()
		if os.Getuid() == 0 {
			group = 65534
		}
		require.NoError(t, os.Chown(root, -1, group))
		store, err := OpenStore("file://"+root, StoreOptions{})
		require.NoError(t, err)
		previous := syscall.Umask(umask)
		err = createObject(t.Context(), store, "a/b/c", []byte("x"))
		syscall.Umask(previous)
		require.NoError(t, err)
		for key, expected := range map[string]os.FileMode{"a": 0o750, "a/b": 0o750, "a/b/c": 0o440} {
			info, err := os.Stat(filepath.Join(root, key))
			require.NoError(t, err)
			require.Equal(t, "mode of "+key, info.Mode().Perm(), expected)
			require.Equal(t, "group of "+key, int(info.Sys().(*syscall.Stat_t).Gid), group)
		}
	}
}

func TestMissingOrReplacedDirectoryIsNotUsed(t *testing.T) {
	open := func(root string) Store {
		store, err := OpenStore("file://"+root, StoreOptions{})
		require.NoError(t, err)
		return store
	}
	root := filepath.Join(t.TempDir(), "archive")
	_, err := Create(t.Context(), open(root+"/mistyped"), Identity{ID: "id", Cluster: "cluster"})
	require.ErrorContains(t, err, root+" does not exist")

	f, uploader := newFixture(t, open(root)), new(Uploader)
	f.appendSegments(1, 2, 10)
	f.upload(uploader)
	require.NoError(t, errors.Join(os.Rename(root, root+".unmounted"), os.Mkdir(root, 0o700)))
	f.appendSegments(1, 2, 10)
	require.ErrorIs(t, f.advance(uploader), ErrWrongStore)
	require.ErrorIs(t, readAll(t, f.getArchivedLog(), 0, 2), ErrWrongStore)
	_, err = Reopen(t.Context(), open(root), f.archive.Identity, f.archive.GetFingerprint())
	require.ErrorIs(t, err, ErrWrongStore)
	require.NoError(t, os.Remove(root)) // It fails unless the directory is empty.
}
