package node

import (
	"bytes"
	"errors"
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
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// faultyDisk can suspend or fail the writes of a log.
type faultyDisk struct {
	vfs.FS
	// suspension is held exclusively while writes hang.
	suspension  sync.RWMutex
	isFull      atomic.Bool
	failedCount atomic.Int64
	// segmentWriteCount counts the writes in progress, other than the journal's.
	segmentWriteCount atomic.Int64
}

type faultyFile struct {
	vfs.File
	disk      *faultyDisk
	isJournal bool
}

func (d *faultyDisk) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := d.FS.Open(path, mode)
	if err != nil || mode&vfs.Direct == 0 {
		return file, err
	}
	return faultyFile{file, d, strings.HasPrefix(filepath.Base(path), "journal")}, nil
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isJournal {
		f.disk.segmentWriteCount.Add(1)
		defer f.disk.segmentWriteCount.Add(-1)
	}
	f.disk.suspension.RLock()
	defer f.disk.suspension.RUnlock()
	if f.disk.isFull.Load() {
		f.disk.failedCount.Add(1)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// holdMutex locks mutex until release is called, or the test ends.
func holdMutex(t *testing.T, mutex sync.Locker) (release func()) {
	mutex.Lock()
	release = sync.OnceFunc(mutex.Unlock)
	t.Cleanup(release)
	return release
}

func (c *testClient) requireLocation() {
	c.t.Helper()
	c.send((&wire.Locate{}).AppendFrame(nil))
	c.receive(wire.TypeLocation)
}

// hangFlush returns while an append of writer is being flushed to a hung disk.
func (n *testNode) hangFlush(writer *testClient) (resume func()) {
	n.t.Helper()
	resume = holdMutex(n.t, &n.disk.suspension)
	writer.send(writer.encodeAppend([]byte("hung")))
	require.WaitUntil(n.t, testTimeout, "the append is sealed", func() bool { return n.getUnflushedBytes() > 0 })
	return resume
}

func TestNodeWhoseFlushHangsAnswersLocate(t *testing.T) {
	n := startNode(t)
	writer := n.connect(wire.ServiceClient)
	resume := n.hangFlush(writer)
	writer.requireLocation()
	late := n.connect(wire.ServiceClient)
	late.send(late.encodeAppend([]byte("late")))
	late.requireLocation() // It fails on an earlier result.
	resume()
	require.Equal(t, "the offset of the later append", late.requireResult(wire.CodeOK).Offset, writer.requireResult(wire.CodeOK).Offset+1)
}

func TestAppendToAFullDiskIsSavedOnceThereIsSpace(t *testing.T) {
	n := startNode(t)
	writer := n.connect(wire.ServiceClient)
	writer.requireSaved([]byte("first"))
	n.disk.isFull.Store(true)
	writer.send(writer.encodeAppend([]byte("second")))
	require.WaitUntil(t, testTimeout, "several writes have failed", func() bool { return n.disk.failedCount.Load() > 3 })
	writer.requireLocation() // It fails on an earlier result.
	n.disk.isFull.Store(false)
	writer.requireResult(wire.CodeOK)
	n.requireLog([]byte("first"), []byte("second"))
}

func TestPipelinesOfManySessionsStayInOrder(t *testing.T) {
	n := startNode(t)
	const clientCount, appendCount = 100, 2 * wire.MaxLinkRequests
	clients := make([]*testClient, clientCount)
	for index := range clients {
		clients[index] = n.connect(wire.ServiceClient)
	}
	// The first appends wait for admission, and so reach the replica by another path than the rest.
	release := n.occupyBudget()
	var running sync.WaitGroup
	for _, client := range clients {
		running.Go(func() {
			for range appendCount {
				client.send(client.encodeAppend([]byte("record")))
			}
		})
		running.Go(func() {
			offsets := make([]ids.Offset, appendCount)
			for range offsets {
				result := client.requireResult(wire.CodeOK)
				offsets[result.Sequence-1] = result.Offset
			}
			if !slices.IsSorted(offsets) {
				t.Errorf("the offsets of one session are %v, expected ascending order", offsets)
			}
		})
	}
	n.waitForStage(stageQueued, clientCount)
	release()
	running.Wait()
	require.Equal(t, "the record count", len(n.readLog()), clientCount*appendCount)
}

// waitForLogOf returns once n has flushed the whole log. It fails after testTimeout without progress.
func (n *testNode) waitForLogOf(primary *testNode) {
	n.t.Helper()
	for durable := n.GetLog().GetState().Durable; durable != primary.GetLog().GetState().End; durable = n.GetLog().GetState().Durable {
		require.WaitUntil(n.t, testTimeout, "the standby flushes more log", func() bool {
			return n.GetLog().GetState().Durable.Position > durable.Position
		})
	}
}

func TestStandbyWhoseDiskIsBehindPausesAndResumesItsLink(t *testing.T) {
	nodes := startNodes(t, "main-1", "main-2")
	primary, standby := nodes[0], nodes[1]
	writer := primary.connect(wire.ServiceClient)
	writer.requireSaved([]byte("first"))
	standby.waitForLogOf(primary)

	resume := holdMutex(t, &standby.disk.suspension)
	const recordBytes = 1 << 20
	data := bytes.Repeat([]byte{1}, recordBytes)
	for range replication.DefaultCreditBytes/recordBytes + 1 {
		writer.requireSaved(data)
	}
	require.WaitUntil(t, testTimeout, "the standby's disk is behind", func() bool { return standby.getUnflushedBytes() >= replication.DefaultCreditBytes })
	pausedEnd := standby.GetLog().GetState().End
	for range 8 {
		writer.requireSaved(data)
	}
	require.Equal(t, "the end of the paused standby's log", standby.GetLog().GetState().End, pausedEnd)
	require.WaitUntil(t, testTimeout, "the paused standby still reads its link", func() bool {
		view := standby.GetReadView()
		return view.Saved.Offset+ids.Offset(view.Lag.Records) == primary.GetReadView().Saved.Offset
	})
	resume()
	standby.waitForLogOf(primary)
}

func TestBatchLargerThanTheOutputBoundOfALinkIsRepaired(t *testing.T) {
	nodes := startNodes(t, "main-1", "main-2")
	primary, standby := nodes[0], nodes[1]
	writer, data := primary.connect(wire.ServiceClient), makeRecord(8<<20)
	writer.requireSaved([]byte("first"))
	standby.waitForLogOf(primary)
	writer.requireSaved(data)
	writer.requireSaved([]byte("last"))
	standby.waitForLogOf(primary)

	expectedAttachCount := standby.attachCount.Load()
	damagedPath := standby.damageRecord(data)
	require.WaitUntil(t, testTimeout, "the standby's file holds the record again", func() bool {
		require.Equal(t, "the count of the standby's links", standby.attachCount.Load(), expectedAttachCount)
		must(standby.GetLog().Scrub(2 * len(data)))(t)
		return bytes.Contains(must(os.ReadFile(damagedPath))(t), data)
	})
}

// damageRecord changes the stored copy of data, and returns its file.
func (n *testNode) damageRecord(data []byte) (damagedPath string) {
	t := n.t
	for _, path := range must(filepath.Glob(filepath.Join(n.process.DataDirectory, "*", "*.log")))(t) {
		content, _ := os.ReadFile(path) // Maintenance may rename a spare.
		if index := bytes.Index(content, data); index >= 0 {
			file := must(os.OpenFile(path, os.O_WRONLY, 0))(t)
			must(file.WriteAt([]byte{^data[0]}, int64(index)))(t)
			require.NoError(t, errors.Join(file.Sync(), file.Close()))
			damagedPath = path
		}
	}
	return damagedPath
}

func TestRepairBesideAHungFlushStopsNoProbeOrStatus(t *testing.T) {
	nodes := startNodes(t, "main-1", "main-2")
	primary, standby := nodes[0], nodes[1]
	writer, data := primary.connect(wire.ServiceClient), makeRecord(2<<20)
	writer.requireSaved([]byte("first"))
	standby.waitForLogOf(primary)
	writer.requireSaved(data)
	writer.requireSaved([]byte("last"))
	standby.waitForLogOf(primary)

	// The end of a pass writes what only the doublewrite file has. The node's own scrub would hang in that, and block this test's.
	require.NoError(t, primary.GetLog().Flush())
	require.WaitUntil(t, testTimeout, "a pass of the scrub ends", func() bool { return must(primary.GetLog().Scrub(2 * len(data)))(t) })
	resume := holdMutex(t, &primary.disk.suspension)
	writer.send(writer.encodeAppend(make([]byte, 3<<20))) // The journal would take a small one, and leave the segments free.
	require.WaitUntil(t, testTimeout, "a write of the segments hangs", func() bool { return primary.disk.segmentWriteCount.Load() > 0 })
	damagedPath := primary.damageRecord(data)
	require.WaitUntil(t, testTimeout, "the primary finds the damage", func() bool {
		must(primary.GetLog().Scrub(2 * len(data)))(t)
		return primary.GetStatus().Report.Damaged
	})
	// The repair is requested and answered within this time, and then waits for the flush.
	for startedAt := time.Now(); time.Since(startedAt) < time.Second; time.Sleep(10 * time.Millisecond) {
		require.Equal(t, "the damage in the status", primary.GetStatus().Report.Damaged, true)
		writer.requireLocation()
	}
	resume()
	writer.requireResult(wire.CodeOK)
	require.WaitUntil(t, testTimeout, "the file holds the record again", func() bool { return bytes.Contains(must(os.ReadFile(damagedPath))(t), data) })
}

func (r *Replica) getUnflushedBytes() int64 {
	state := r.disk.Log.GetState()
	return int64(state.End.Position - state.Durable.Position)
}
