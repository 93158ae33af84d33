package fault

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/postgres/fence"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestConditionsAndTheExampleFollowerDetectReusedOffsets(t *testing.T) {
	t.Parallel()
	python, cursorPath := testenv.FindProgram(t, "python3"), filepath.Join(t.TempDir(), "cursor")
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 3, 0), newSite("west", 0, 1))))
	follow := func(count string) (string, error) {
		arguments := []string{"-B", "../../examples/http/client.py", "follow", c.GetContextPath(), "@" + cursorPath, count}
		output, err := exec.CommandContext(c.NewContext(), python, arguments...).CombinedOutput()
		return string(output), err
	}
	staleWriter := c.NewClient()
	shared, err := staleWriter.AppendAfter(c.NewContext(), client.Cursor{}, []byte("shared"))
	c.Must(err)
	for _, name := range []string{"east-1", "east-2", "east-3"} {
		awaitSavedOffset(c, name, 1)
	}
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main"}, To: []string{"east"}}))
	lost, err := staleWriter.AppendAfter(c.NewContext(), shared, []byte("lost-1"), []byte("lost-2"))
	c.Must(err)
	expectEqual(t, "the cursor of an append", lost, readCursors(c)[2])
	for count, expected := range []string{"shared\n", "lost-1\nlost-2\n"} {
		output, err := follow(fmt.Sprint(count + 1))
		c.Must(err)
		expectEqual(t, "the follower's records", output, expected)
	}
	c.Must(c.Kill("main"))
	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "failover", "--allow-data-loss", "--yes", "--wait"); result.Status != 0 {
			return fmt.Errorf("the override gave %v", result)
		}
		return nil
	})
	expectEqual(t, "the offsets from the shared end on", c.MustRun("new-1\nnew-2\n", "append", "--expected-offset", "1"), "1\n2\n")

	_, cursorErr := c.NewClient().AppendAfter(c.NewContext(), lost, []byte("stale"))
	_, offsetErr := staleWriter.AppendAt(c.NewContext(), 3, []byte("stale"))
	foreign := readCursors(c)[2]
	foreign.Cluster = client.ClusterID(strings.Repeat("A", 26))
	_, foreignErr := c.NewClient().AppendAfter(c.NewContext(), foreign, []byte("stale"))
	for _, err := range []error{cursorErr, offsetErr, foreignErr} {
		if !errors.Is(err, client.ErrDiverged) || !errors.Is(err, client.ErrRefused) {
			t.Errorf("the error is %v, expected a refusal as diverged", err)
		}
	}
	expectResult(t, c.Run("stale\n", "append", "--after", lost.String()), 3, "no longer the one of term")
	expectResult(t, c.Run("stale\n", "append", "--expected-offset", "3"), 3, "trust-offsets")
	appendOverHTTP := func(query string) (reply struct{ Code, Cursor string }) {
		url := "https://" + c.FindProcess(c.GetStatus().Primary).Address + "/v1/records?" + query
		c.Must(json.Unmarshal([]byte(fetchBody(c, http.MethodPost, url, `{"records": [{"text": "http"}]}`)), &reply))
		return reply
	}
	for _, query := range []string{"after=" + lost.String(), "expected_offset=3"} {
		expectEqual(t, "the code for "+query, appendOverHTTP(query).Code, "diverged")
	}
	if output, err := follow("1"); err == nil || !strings.Contains(output, "no longer the one of term") {
		t.Errorf("the follower resumed with error %v and output %q, expected a divergence", err, output)
	}

	afterHTTP := appendOverHTTP("after=" + readCursors(c)[2].String()).Cursor
	expectEqual(t, "the offsets after a returned cursor", c.MustRun("a\nb\n", "append", "--after", afterHTTP), "4\n5\n")
	expectEqual(t, "whether check warns of the refusals", strings.Contains(c.Run("", "check").Stdout, "has refused 2 conditional"), true)
	c.MustRun("", "trust-offsets", "--yes", "--wait")
	expectEqual(t, "whether check still names trust-offsets", strings.Contains(c.Run("", "check").Stdout, "trust-offsets"), false)
	c.MustRun("trusted\n", "append", "--expected-offset", "6")
	expectEqual(t, "the log", c.MustRun("", "read"), "shared\nnew-1\nnew-2\nhttp\na\nb\ntrusted\n")
}

// The receiver and the fence read the end of the log, and may pause before they append there.
func TestFirstAppendOfAPostgresWriterDetectsAReplacedEnd(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 3, 0), newSite("west", 0, 1))))
	connect := func() logview.RemoteLog {
		options, err := client.LoadOptions(c.GetContextPath())
		c.Must(err)
		options.LogKind = client.LogKindPostgres
		writer, err := client.New(options)
		c.Must(err)
		t.Cleanup(func() { writer.Close() })
		return logview.RemoteLog{Client: writer}
	}
	openView := func() *logview.View {
		view, err := fence.OpenLastSection(c.NewContext(), connect().Client)
		c.Must(err)
		return view
	}
	appendWAL := func(view *logview.View) error {
		source := new(pgserver.Server)
		source.Database, source.History = view.Database, view.History
		start := lineage.ContinueAt(view, source, view.Last.GetEnd())
		pipeline, offset := connect().NewPipeline(c.NewContext(), nil, start.StartAfter), start.Offset
		records, _ := start.Advance(new([]byte), make([]byte, 100))
		err := pipeline.AppendAt(offset, func(client.Offset, error) {}, records...)
		return cmp.Or(pipeline.Close(), err)
	}
	appendState := func(view *logview.View) error {
		return view.AppendSourceState(c.NewContext(), connect(), logview.SourceState{})
	}
	first := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: 1 << 20}}
	logtest.WriteWAL(c, connect().Client, first, make([]byte, 100))
	for _, name := range []string{"east-1", "east-2", "east-3"} {
		awaitSavedOffset(c, name, 2)
	}
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main"}, To: []string{"east"}}))
	c.Must(appendState(openView()))
	staleView := openView()
	c.Must(c.Kill("main"))
	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "failover", "--allow-data-loss", "--yes", "--wait"); result.Status != 0 {
			return fmt.Errorf("the override gave %v", result)
		}
		return nil
	})
	c.Must(appendWAL(openView()))
	expectEqual(t, "the end of the refilled log", openView().EndOffset, staleView.EndOffset)

	for name, appendRecord := range map[string]func(*logview.View) error{"WAL": appendWAL, "a source state": appendState} {
		if err := appendRecord(staleView); !errors.Is(err, client.ErrDiverged) {
			t.Errorf("the append of %s after the replaced record returned %v, expected ErrDiverged", name, err)
		}
	}
	c.Must(appendState(openView()))
	c.Must(appendWAL(openView())) // The last record is now of another term than the section's first, and holds no WAL.
}
