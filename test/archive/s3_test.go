package archive

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/s3test"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

var firstSegmentPattern = regexp.MustCompile(`-0{16}-0{16}-.*\.log$`)

// damagingWriter changes one bit of a response's body.
type damagingWriter struct {
	http.ResponseWriter
	isDone bool
}

func (w *damagingWriter) Write(data []byte) (int, error) {
	if !w.isDone && len(data) > 0 {
		data, w.isDone = append([]byte{data[0] ^ 1}, data[1:]...), true
	}
	return w.ResponseWriter.Write(data)
}

func TestS3FaultsLeaveNoGap(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		if _, isSet := os.LookupEnv(name); isSet {
			t.Fatalf("%s is set, and a node without settings would use it", name)
		}
	}
	server, f := s3test.Start(t), startFixture(t, newTopology())
	writeSettings := func(name string) string {
		path := filepath.Join(filepath.Dir(f.GetConfigPath(name)), config.ArchiveSettingsFileName)
		s3test.WriteSettings(t, path, server.Endpoint)
		return path
	}
	f.appendRecords(10)
	for _, name := range nodeNames[:3] {
		writeSettings(name)
	}
	f.url = "s3://" + s3test.Bucket + "/logs"
	f.MustRun("", "policy", "set", "archive_url", f.url)
	f.awaitArchived()
	f.awaitFinding("archive_no_access")
	settings := writeSettings("east-1")
	f.AwaitFullStatus("the asynchronous standby uploads", func(status *admin.Status) bool { return status.Archive.Uploader == "east-1" })

	for code, fault := range map[string]s3test.Fault{
		"archive_unreachable": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			s3test.WriteError(writer, http.StatusForbidden, "AccessDenied")
		},
		"archive_full": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Method == http.MethodPut {
				s3test.WriteError(writer, http.StatusInsufficientStorage, "InsufficientStorage")
			} else {
				server.ServeHTTP(writer, request)
			}
		},
		"archive_damaged": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, ".log") {
				writer = &damagingWriter{ResponseWriter: writer}
			}
			server.ServeHTTP(writer, request)
		},
	} {
		archivedEnd := f.end
		server.SetFault(fault)
		f.appendRecords(2 * windowRecords)
		f.awaitFinding(code)
		if first := *f.GetStatus().FindMember("main-1").FirstOffset; int(first) > archivedEnd {
			t.Fatalf("during %s, the primary released the log before offset %d, and the archive ends at %d", code, first, archivedEnd)
		}
		server.SetFault(nil)
		f.awaitArchived()
	}
	f.awaitReleased(4*windowRecords, nodeNames...)
	server.SetFault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		s3test.WriteError(writer, http.StatusForbidden, "AccessDenied")
	})
	f.Must(errors.Join(f.Kill("east-1"), f.Start("east-1")))
	f.requireRead(f.end-1, "--node", "east-1", "--from", strconv.Itoa(f.end-1))
	f.requireRefusedRead(300*time.Millisecond, "has not reached the archive", "--node", "east-1", "--from", "0")
	server.SetFault(nil)
	f.requireRead(0, "--node", "east-1", "--from", "0")
	f.requireResult(0, "The archive is intact from offset 0", "verify")
	f.requireResult(0, "starts at offset 0 and ends at offset "+strconv.Itoa(f.end), "archive", "show", f.url, "--archive-settings", settings)

	// No listing shows the archive tiers of Intelligent-Tiering. Only a read finds them.
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodGet && firstSegmentPattern.MatchString(request.URL.Path) {
			s3test.WriteError(writer, http.StatusForbidden, "InvalidObjectState")
		} else {
			server.ServeHTTP(writer, request)
		}
	})
	f.requireRefusedRead(2*time.Second, "in cold storage", "--node", "east-1", "--from", "0")
	f.awaitFinding("archive_cold")
	f.appendRecords(windowRecords)
	f.awaitArchived()
	ranges := f.GetStatus().Archive.Ranges
	if len(ranges) != 1 || ranges[0].First == 0 || ranges[0].First > 10 {
		t.Fatalf("the readable ranges are %v, expected all but the first segment", ranges)
	}
	f.requireRead(int(ranges[0].First), "--from", strconv.Itoa(int(ranges[0].First)))
	server.SetFault(nil)
	f.requireRead(0, "--from", "0")
}
