package fault

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestLagGrowsOnCutLinkAndStaysLowWhenIdle(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	c.MustRun("first\n", "append")
	time.Sleep(3 * time.Second)
	expectEqual(t, "an idle read with max_lag", c.MustRun("", "read", "--node", "east-1", "--max-lag", "1s"), "first\n")

	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"east-1"}}))
	c.MustRun("second\n", "append")
	c.AwaitFullStatus("east-1 lags by 2 s", func(status *admin.Status) bool {
		lag := status.FindMember("east-1").LagSeconds
		return lag != nil && *lag > 2
	})
	if result := c.Run("", "read", "--node", "east-1", "--max-lag", "1s", "--timeout", "1s"); result.Status == 0 || result.Stdout != "" {
		t.Fatalf("a read with max_lag gave %v, expected a refusal", result)
	}
	expectEqual(t, "a read without max_lag", c.MustRun("", "read", "--node", "east-1"), "first\n")
	c.Heal()
	expectEqual(t, "a read after the partition", c.MustRun("", "read", "--node", "east-1", "--min-offset", "1"), "first\nsecond\n")
}

func TestReaderThatStallsIsDisconnectedAndResumesWithoutAGap(t *testing.T) {
	t.Parallel()
	const recordCount = 400 // of 128 KiB, more than the sockets and the reader buffer
	description := newTopology(newSite("main", 3, 1))
	description.Policy.History.Bytes = 1 << 30
	c := clustertest.Start(t, description)
	appendBytes(c, c.NewClient(), recordCount*(128<<10))
	reader := c.NewClient().NewReader(client.ReadOptions{Node: "main-2", MinOffset: new(client.Offset(recordCount - 1))})
	defer reader.Close()
	for expected := range client.Offset(recordCount) {
		record, err := reader.Next(c.NewContext())
		c.Must(err)
		expectEqual(t, "the offset", record.Offset, expected)
		clustertest.WaitUntil(t, func() error {
			if expected == 0 && !strings.Contains(fetchBody(c, http.MethodGet, "https://"+c.FindProcess("main-2").Address+"/metrics", ""), "\nepochlog_read_streams 0\n") {
				return errors.New("main-2 still serves the stalled reader")
			}
			return nil
		})
	}
}

// overwriteAfter writes data to the segment that holds marker, just after it.
func overwriteAfter(t *testing.T, dataDirectory, marker string, data []byte) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "*", "*"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if index := bytes.Index(content, []byte(marker)); index >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err == nil {
				_, err = file.WriteAt(data, int64(index+len(marker)))
			}
			if err = errors.Join(err, file.Close()); err != nil {
				t.Fatal(err)
			}
			return
		}
	}
	t.Fatalf("no file in %s contains %q", dataDirectory, marker)
}

func TestDamageIsRepairedAndNeverServedOrSpread(t *testing.T) {
	t.Parallel()
	const recordCount = 300
	padding := strings.Repeat("x", 1000)
	for _, scenario := range []struct {
		name, marker string
		data         []byte
		isRestarted  bool
	}{
		{"bit flip in an old segment of a running node", "record-20-", []byte{'x' ^ 1}, false},
		{"bit flip in an old segment", "record-20-", []byte{'x' ^ 1}, true},
		{"bit flip in the last record", "record-299-", []byte{'x' ^ 1}, true},
		{"torn tail", "record-299-" + padding, bytes.Repeat([]byte{0xa5}, 700), true},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, newTopology(newSite("main", 3, 3)))
			writer := c.NewClient()
			var expected strings.Builder
			for index := range recordCount {
				data := fmt.Sprintf("record-%d-%s", index, padding)
				_, err := writer.Append(c.NewContext(), []byte(data))
				c.Must(err)
				expected.WriteString(data + "\n")
			}
			if scenario.isRestarted {
				c.Must(c.Kill("main-2"))
			}
			overwriteAfter(t, c.GetDataDirectory("main-2"), scenario.marker, scenario.data)
			c.Must(c.Start("main-2"))
			c.AwaitHealthy()

			// The empty main-1 copies the log from the successor, which may be main-2.
			c.Must(errors.Join(c.Kill("main-1"), c.Wipe("main-1"), c.Start("main-1")))
			c.AwaitStatus("main-1 is deposed", func(status *admin.Status) bool { return status.Primary != "main-1" })
			c.AwaitHealthy()
			for _, node := range []string{"main-1", "main-2", "main-3"} {
				if actual := c.MustRun("", "read", "--node", node, "--min-offset", "299"); actual != expected.String() {
					t.Fatalf("%s served %d bytes that differ from the %d that were saved", node, len(actual), expected.Len())
				}
			}
			clustertest.WaitUntil(t, func() error {
				if result := c.Run("", "verify"); result.Status != 0 {
					return fmt.Errorf("verify gave %v", result)
				}
				return nil
			})
		})
	}
}
