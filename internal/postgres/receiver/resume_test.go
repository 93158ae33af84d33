package receiver

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// The receiver pauses between its plan and its first append. An override meanwhile replaces the trimmed end.
func TestFirstAppendToATrimmedLogDetectsAReplacedEnd(t *testing.T) {
	t.Parallel()
	description := devcluster.NewTopology(
		[]devcluster.Site{{Name: "main", NodeCount: 3}, {Name: "east", NodeCount: 3}, {Name: "west", WitnessCount: 1}},
		config.Link{Sites: [2]string{"main", "east"}, RoundTrip: 10 * time.Millisecond})
	description.Policy.SyncTimeout = clustertest.NewStableTopology().Policy.SyncTimeout
	c := clustertest.Start(t, description)
	var writers []*client.Client
	connect := func() logview.RemoteLog {
		options, err := client.LoadOptions(c.GetContextPath())
		c.Must(err)
		options.LogKind = client.LogKindPostgres
		writer, err := client.New(options)
		c.Must(err)
		t.Cleanup(func() { writer.Close() })
		writers = append(writers, writer)
		return logview.RemoteLog{Client: writer}
	}
	source := &pgserver.Server{Flushed: walformat.Position{Timeline: 1, LSN: 1 << 20}}
	source.Database = logtest.Database
	var err error
	source.History, err = walformat.ParseHistory(1, nil)
	c.Must(err)
	planOnEmptyLog := func() logview.Cursor {
		bounds, primary, err := logview.DescribeLog(c.NewContext(), connect())
		c.Must(err)
		view, err := logview.OpenSuffix(c.NewContext(), connect(), bounds, primary.FirstStoredOffset)
		require.ErrorIs(t, err, logview.ErrEmptyLog)
		start, err := planStart(view.EndOffset, primary, source)
		c.Must(err)
		return start
	}
	appendWAL := func(start logview.Cursor) error {
		pipeline, offset := connect().NewPipeline(c.NewContext(), nil, start.StartAfter), start.Offset
		records, _ := start.Advance(new([]byte), make([]byte, 100))
		err := pipeline.AppendAt(offset, func(client.Offset, error) {}, records...)
		return cmp.Or(pipeline.Close(), err)
	}
	runUntilDone := func(arguments ...string) {
		clustertest.WaitUntil(t, func() error {
			if result := c.Run("", arguments...); result.Status != 0 {
				return fmt.Errorf("%q gave %v", arguments, result)
			}
			return nil
		})
	}
	trimLog := func(offset client.Offset) {
		for _, writer := range writers { // Each counts as a receiver, which forbids the trim.
			writer.Close()
		}
		runUntilDone("trim", fmt.Sprint(offset), "--yes")
	}
	appendSection := func(offset client.Offset) {
		pipeline := connect().Client.NewPipeline(c.NewContext())
		records, _ := (&logview.Cursor{Database: source.Database, Next: source.Flushed, Offset: offset}).Advance(new([]byte), make([]byte, 100))
		c.Must(pipeline.Append(func(client.Offset, error) {}, records...))
		c.Must(pipeline.Close())
	}

	c.Must(appendWAL(planOnEmptyLog()))
	for _, name := range []string{"east-1", "east-2", "east-3"} {
		c.MustRun("", "read", "--node", name, "--min-offset", "1")
	}
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main"}, To: []string{"east"}}))
	appendSection(2)
	trimLog(4)
	staleStart := planOnEmptyLog()
	c.Must(c.Kill("main"))
	runUntilDone("failover", "--allow-data-loss", "--yes", "--wait")
	appendSection(2)
	if err := appendWAL(staleStart); !errors.Is(err, client.ErrDiverged) {
		t.Fatalf("the append after the replaced record returned %v, expected ErrDiverged", err)
	}
	trimLog(4)
	c.Must(appendWAL(planOnEmptyLog()))
}
