package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

// logWriter appends numbered records to one log, each on the condition of the last one's cursor.
type logWriter struct {
	log        *client.Client
	savedCount atomic.Int64
}

func (w *logWriter) formatRecord(index int64) string {
	return w.log.GetLogName() + " " + strconv.FormatInt(index, 10)
}

func (w *logWriter) appendUntilStopped(ctx, stop context.Context) (err error) {
	for last := (client.Cursor{}); wait.Sleep(stop, 20*time.Millisecond) == nil; w.savedCount.Add(1) {
		if last, err = w.log.AppendAfter(ctx, last, []byte(w.formatRecord(w.savedCount.Load()))); err != nil {
			return fmt.Errorf("log %s: %w", w.log.GetLogName(), err)
		}
	}
	return nil
}

func (w *logWriter) checkRecords(ctx context.Context, options client.ReadOptions, recordCount int64) error {
	var expected []string
	for index := range recordCount {
		expected = append(expected, w.formatRecord(index))
	}
	if actual, err := readAll(ctx, w.log, options); err != nil || !slices.Equal(actual, expected) {
		return fmt.Errorf("log %s has the records %q, expected %d in order (error: %w)", w.log.GetLogName(), actual, recordCount, err)
	}
	return nil
}

func TestHandlesOutliveSwitchoversAndFailovers(t *testing.T) {
	t.Parallel()
	const logCount, recordsPerFault = 24, 10
	cluster := clustertest.Start(t, nil)
	var names []string
	for index := range logCount {
		names = append(names, fmt.Sprint("log-", index))
	}
	cluster.CreateLogs(names...)
	names = append(names, client.DefaultLog)
	var failed string
	faults := []func(){
		func() {},
		func() { cluster.MustRunWhenReachable("switchover", "--log", names[0], "--yes") },
		func() {
			failed = cluster.ForLog(names[1]).GetStatus().Primary
			cluster.Must(cluster.Pause(failed))
		},
		func() {
			cluster.Must(cluster.Kill(failed))
			cluster.Must(cluster.Start(failed))
			for _, name := range names {
				cluster.ForLog(name).AwaitHealthy()
			}
			cluster.Must(cluster.Kill(cluster.ForLog(names[2]).GetStatus().Primary))
		},
	}
	c := cluster.NewClient()
	group, ctx := errgroup.WithContext(cluster.NewContext())
	stop, stopWriters := context.WithCancel(ctx)
	defer stopWriters()
	var writers []*logWriter
	for _, name := range names {
		w := &logWriter{log: c.Log(name)}
		writers = append(writers, w)
		group.Go(func() error { return w.appendUntilStopped(ctx, stop) })
		followedCount := recordsPerFault * len(faults)
		group.Go(func() error {
			return w.checkRecords(ctx, client.ReadOptions{Follow: true, Count: uint64(followedCount)}, int64(followedCount))
		})
	}
	for _, inject := range faults {
		inject()
		var expectedCounts []int64
		for _, w := range writers {
			expectedCounts = append(expectedCounts, w.savedCount.Load()+recordsPerFault)
		}
		for index, w := range writers {
			require.WaitUntil(t, time.Minute, w.log.GetLogName()+" saves more records", func() bool {
				return ctx.Err() != nil || w.savedCount.Load() >= expectedCounts[index]
			})
		}
	}
	stopWriters()
	cluster.Must(group.Wait())
	for _, w := range writers {
		cluster.Must(w.checkRecords(cluster.NewContext(), client.ReadOptions{}, w.savedCount.Load()))
	}
}

func TestHandleEndsWithItsLog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	c, ctx := cluster.NewClient(), cluster.NewContext()
	active, idle, trimmer := c.Log("orders"), c.Log("orders"), c.Log("orders")
	_, err := active.Append(ctx, []byte("early"))
	require.ErrorIs(t, err, client.ErrUnknownLog)
	cluster.MustRun("", "log", "create", "--yes", "orders")
	cursor, err := active.AppendWithCursor(ctx, []byte("old"))
	cluster.Must(err)
	for _, handle := range []*client.Client{idle, trimmer} {
		_, err = handle.GetLogID(ctx)
		cluster.Must(err)
	}
	reader := c.Log("orders").NewReader(client.ReadOptions{Follow: true, AnyNode: true})
	defer reader.Close()
	record, err := reader.Next(ctx)
	cluster.Must(err)
	require.Equal(t, "cursor of the record", record.GetCursor(), cursor)

	cluster.DeleteLogs("orders")
	cluster.MustRun("", "log", "create", "--yes", "orders")
	created := c.Log("orders")
	_, err = created.AppendAfter(ctx, client.Cursor{}, []byte("new"))
	cluster.Must(err)
	_, err = reader.Next(ctx)
	require.ErrorIs(t, err, client.ErrLogDeleted)
	require.ErrorIs(t, trimmer.Trim(ctx, 1), client.ErrLogDeleted)
	for _, handle := range []*client.Client{active, idle} {
		for err = nil; err == nil; { // The old primary may not have heard of the deletion yet.
			_, err = handle.Append(ctx, []byte("late"))
		}
		require.ErrorIs(t, err, client.ErrLogDeleted)
	}
	_, err = created.AppendAfter(ctx, cursor, []byte("stale"))
	require.ErrorIs(t, err, client.ErrWrongLog)
	_, err = readAll(ctx, created, client.ReadOptions{After: cursor})
	require.ErrorIs(t, err, client.ErrWrongLog)
	if actual, err := readAll(ctx, created, client.ReadOptions{}); err != nil || !slices.Equal(actual, []string{"new"}) {
		t.Fatalf("the new log has the records %q with error %v, expected only its own", actual, err)
	}
	cluster.Must(created.Trim(ctx, 1))
}

func TestAnySeedLeadsToALogThatHasMovedWhileTheWitnessesAreDown(t *testing.T) {
	t.Parallel()
	sites := []devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 1}, {Name: "east", NodeCount: 2}}
	cluster := clustertest.Start(t, devcluster.NewTopology(sites))
	cluster.CreateLogs("orders", "--replicas", "main=2", "--set", "sync_standbys=1")
	ctx := cluster.NewContext()
	options, err := client.LoadOptions(cluster.GetContextPath())
	cluster.Must(err)
	nodes, witnesses := options.Nodes, options.Witnesses
	openLog := func(seed client.Endpoint) *client.Client {
		options.Log, options.Nodes, options.Witnesses = "orders", []client.Endpoint{seed}, nil
		c, err := client.New(options)
		cluster.Must(err)
		t.Cleanup(c.Close)
		return c
	}
	var last client.Cursor
	appendRecord := func(c *client.Client) {
		t.Helper()
		last, err = c.AppendAfter(ctx, last, nil)
		cluster.Must(err)
	}
	early := openLog(witnesses[0])
	appendRecord(early)
	cluster.MustRun("", "log", "place", "orders", "--replicas", "east=2", "--home-site", "east", "--yes", "--wait")
	cluster.Must(devcluster.FindWriteProblem(cluster.ForLog("orders").GetStatus()))
	for _, witness := range witnesses {
		cluster.Must(cluster.Kill(witness.Name))
	}
	appendRecord(early)
	for _, seed := range nodes {
		appendRecord(openLog(seed))
	}
}
