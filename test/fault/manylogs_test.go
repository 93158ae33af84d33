package fault

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// countedLog has one writer, whose record at each offset follows from that offset.
type countedLog struct {
	*client.Client
	savedCount atomic.Uint64
}

func (l *countedLog) formatRecord(offset uint64) string {
	return fmt.Sprintf("record %d of %s", offset, l.GetLogName())
}

func (l *countedLog) appendNext(c *clustertest.Cluster) error {
	expected := l.savedCount.Load()
	offset, err := l.Append(c.NewContext(), []byte(l.formatRecord(expected)))
	if err != nil || uint64(offset) != expected {
		return fmt.Errorf("%s saved record %d at offset %d: %w", l.GetLogName(), expected, offset, err)
	}
	l.savedCount.Add(1)
	return nil
}

// requireRecords reads the whole log from one node.
func (l *countedLog) requireRecords(t *testing.T, c *clustertest.Cluster, node string) {
	t.Helper()
	last := client.Offset(l.savedCount.Load() - 1)
	require.WaitUntil(t, clustertest.Timeout, node+" has caught up on "+l.GetLogName(), func() bool { // A read waits only 3 s for that.
		reader := l.NewReader(client.ReadOptions{Node: node, From: &last, MinOffset: &last})
		defer reader.Close()
		_, err := reader.Next(c.NewContext())
		if !errors.Is(err, client.ErrLagging) {
			require.NoError(t, err)
		}
		return err == nil
	})
	reader := l.NewReader(client.ReadOptions{Node: node, MinOffset: &last})
	defer reader.Close()
	ctx := c.NewContext()
	for offset := range l.savedCount.Load() {
		record, err := reader.Next(ctx)
		require.NoError(t, err)
		require.Equal(t, "the record on "+node, string(record.Data), l.formatRecord(offset))
	}
	_, err := reader.Next(ctx)
	require.ErrorIs(t, err, io.EOF)
}

func TestManyLogsKeepTheirRecordsThroughKillsAndLostFiles(t *testing.T) {
	t.Parallel()
	const logCount, appendPause = 200, 200 * time.Millisecond
	nodes := []string{"main-1", "main-2", "main-3", "main-4"}
	c := clustertest.Start(t, newTopology(newSite("main", len(nodes), 3)))
	var names []string
	for index := range logCount {
		names = append(names, fmt.Sprint("log-", index))
	}
	c.CreateLogs(slices.Concat(names, []string{"--replicas", "all"})...)
	root, logs, appendErrors := c.NewClient(), make([]*countedLog, logCount), make([]error, logCount)
	var writers sync.WaitGroup
	var isFinished atomic.Bool
	stopWriters := func() {
		isFinished.Store(true)
		writers.Wait()
	}
	defer stopWriters()
	for index, name := range names {
		logs[index] = &countedLog{Client: root.Log(name)}
		t.Cleanup(logs[index].Close)
		writers.Go(func() {
			for appendErrors[index] == nil && !isFinished.Load() && wait.Sleep(t.Context(), appendPause) == nil {
				if appendErrors[index] = logs[index].appendNext(c); appendErrors[index] != nil {
					t.Error(appendErrors[index])
				}
			}
		})
	}
	awaitProgress := func(stage string) {
		startedAt, counts := time.Now(), make([]uint64, logCount)
		for index, log := range logs {
			counts[index] = log.savedCount.Load()
		}
		for index, log := range logs { // The first append may have been saved earlier.
			require.WaitUntil(t, clustertest.Timeout, names[index]+" saves "+stage, func() bool { return log.savedCount.Load() >= counts[index]+2 })
		}
		t.Logf("every log saved twice within %v %s", time.Since(startedAt), stage)
	}
	awaitProgress("after its creation")

	c.Must(c.Kill("main-1"))
	awaitProgress("without main-1")
	lostID, err := logs[0].GetLogID(c.NewContext())
	c.Must(err)
	c.Must(os.RemoveAll(filepath.Join(c.GetDataDirectory("main-1"), "log", wal.FormatLogKey(lostID))))
	c.Must(c.Start("main-1"))
	c.Must(errors.Join(c.Kill("main-2"), c.Wipe("main-2"), c.Start("main-2")))
	awaitProgress("after main-2 was emptied")

	for _, process := range c.ListProcesses() {
		c.Must(c.Kill(process.Name))
	}
	for _, process := range c.ListProcesses() {
		c.Must(c.Start(process.Name))
	}
	awaitProgress("after every process was killed")
	stopWriters()
	for _, log := range logs {
		for _, node := range nodes {
			log.requireRecords(t, c, node)
		}
	}

	c.Must(c.Kill("main-3"))
	c.DeleteLogs(names...)
	c.Must(c.Start("main-3"))
	for _, node := range nodes {
		require.WaitUntil(t, clustertest.Timeout, node+" has deleted every log", func() bool {
			paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory(node), "log", "log-*"))
			return err == nil && len(paths) == 0
		})
	}
}
