package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// restart returns a new process of n, whose store on fileSystem has the logs from 0 to logCount-1.
func (n *testNode) restart(fileSystem vfs.FS, logCount ids.LogID, idleLogTimeout time.Duration) *testNode {
	t := n.t
	n.stop()
	store := must(wal.OpenStore(wal.Options{FS: fileSystem, Directory: n.process.DataDirectory}))(t)
	for id := range logCount {
		must(store.CreateLog(id))(t)
	}
	require.NoError(t, store.Close())
	host := must(openHost(n.process, slog.New(slog.DiscardHandler), fileSystem))(t)
	host.idleLogTimeout = idleLogTimeout
	serve := func(ctx context.Context, handler http.Handler) error {
		var announcer sync.WaitGroup
		defer announcer.Wait()
		announcer.Go(host.announceOtherLogs)
		return host.Serve(ctx, handler)
	}
	return &testNode{Host: host, Replica: host.GetDefaultReplica(), t: t, dialer: n.dialer, stop: startServing(t, serve)}
}

// otherEpochOffset is by how much the epoch of every other log exceeds that of `default`.
const otherEpochOffset = 1000

// announceOtherLogs stands in for the witnesses, which have only `default`. It gives every other log a record with the same roles.
func (h *Host) announceOtherLogs() {
	sender := wire.Peer{Endpoint: h.process.Witnesses[0], IsWitness: true}
	for wait.Sleep(h.lifetime, 20*time.Millisecond) == nil {
		view := h.GetDefaultReplica().GetConfiguration()
		if view == nil {
			continue
		}
		announce := &wire.Announce{Nonce: wire.Nonce{Boot: h.GetDefaultReplica().GetStatus().Report.Process.Boot, Count: uint64(clock.Now().Sub(h.startedAt))}}
		for log := range ids.LogID(len(h.ListReplicas()) - 1) {
			configuration := view.Configuration
			configuration.Log, configuration.Epoch = log+1, view.Epoch+otherEpochOffset
			announce.Logs = append(announce.Logs, &configuration)
		}
		h.handleControl(sender, &wire.Control{Announce: announce})
	}
}

// selectLog returns n with the replica of log.
func (n testNode) selectLog(log ids.LogID) *testNode {
	n.Replica = n.FindReplica(log)
	return &n
}

func (n *testNode) isWritable() bool {
	_, err := n.GetBounds(n.t.Context())
	return err == nil
}

// appendToEach appends to each log of expected concurrently, and adds the saved records to it.
func (n *testNode) appendToEach(expected [][][]byte, recordCount int) {
	var running sync.WaitGroup
	for log := range ids.LogID(len(expected)) {
		require.WaitUntil(n.t, testTimeout, "the log is writable", n.selectLog(log).isWritable)
		client := n.connect(wire.ServiceClient)
		client.log = log
		running.Go(func() {
			defer client.Close()
			for range recordCount {
				data := fmt.Appendf(nil, "record %d of log %d", len(expected[log]), log)
				require.Equal(n.t, "offset", client.requireSaved(data), ids.Offset(len(expected[log])))
				expected[log] = append(expected[log], data)
			}
		})
	}
	running.Wait()
}

func (n *testNode) requireLogs(expected [][][]byte) {
	for log, records := range expected {
		selected := n.selectLog(ids.LogID(log))
		require.WaitUntil(n.t, testTimeout, "the replica serves every saved record", func() bool {
			return selected.isServing() && selected.GetReadView().Saved.Offset >= ids.Offset(len(records))
		})
		selected.requireLog(records...)
		reader := n.connect(wire.ServiceRead)
		reader.send((&wire.ReadRequest{Log: ids.LogID(log)}).AppendFrame(nil))
		for !bytes.Contains(reader.receive(wire.TypeReadData), records[0]) { // It fails at the end of the read.
			continue
		}
	}
}

// appendUntil repeats appendRound until it returns true. Maintenance first fills the journal beside the
// rounds, and a busy machine slows both alike, so testTimeout starts only after some rounds.
func appendUntil(t *testing.T, description string, appendRound func() bool) {
	t.Helper()
	const untimedRoundCount = 30
	for range untimedRoundCount {
		if appendRound() {
			return
		}
	}
	require.WaitUntil(t, testTimeout, description, appendRound)
}

func TestTwoLogsReplicateSeparately(t *testing.T) {
	nodes := startCluster(t, 1, func(*config.Node) {}, "main-1", "main-2")
	nodes[1].stop()
	for index, n := range nodes {
		nodes[index] = n.restart(vfs.OS, 2, defaultIdleLogTimeout)
	}
	require.WaitUntil(t, testTimeout, "a node is the primary", func() bool {
		nodes[0], nodes[1] = nodes[1], nodes[0]
		return nodes[0].isWritable()
	})
	expected := make([][][]byte, 2)
	appendUntil(t, "the journal is in use", func() bool {
		nodes[0].appendToEach(expected, 100)
		return nodes[0].hasJournaledLogs()
	})
	for _, n := range nodes {
		n.requireLogs(expected)
	}
}

// A released client names no log, and adopts any location with a higher epoch.
func TestClientHearsOnlyOfTheDefaultLog(t *testing.T) {
	n := startNode(t).restart(vfs.OS, 2, defaultIdleLogTimeout)
	n.appendToEach(make([][][]byte, 2), 1)
	client := n.connect(wire.ServiceClient)
	requireDefaultLocation := func() {
		var location wire.Location
		require.NoError(t, json.Unmarshal(client.receive(wire.TypeLocation), &location))
		require.Equal(t, "whether the location is that of `default`", location.Log == ids.DefaultLog && location.Epoch < otherEpochOffset, true)
	}
	client.send((&wire.Locate{}).AppendFrame(nil))
	requireDefaultLocation()

	client.send((&wire.Locate{MinTerm: otherEpochOffset}).AppendFrame(nil))
	other := n.selectLog(1)
	next := *other.GetConfiguration()
	next.Epoch, next.Term = next.Epoch+1, ids.Term(next.Epoch+1)
	n.handleControl(wire.Peer{Endpoint: n.process.Witnesses[0], IsWitness: true}, &wire.Control{Announce: wire.NewAnnounce(&next)})
	require.WaitUntil(t, testTimeout, "the other log has a new term", func() bool { return other.GetLocation().Term == next.Term })
	requireDefaultLocation()
}

func TestEveryReplicaLearnsTheClustersRecord(t *testing.T) {
	n := startNode(t).restart(vfs.OS, 2, defaultIdleLogTimeout)
	n.appendToEach(make([][][]byte, 2), 1)
	next := must(topology.Apply(n.GetConfiguration(), topology.Change{Kind: topology.KindSetPolicy, Key: "failure_timeout", Value: "9m"}))(t)
	n.handleControl(wire.Peer{Endpoint: n.process.Witnesses[0], IsWitness: true}, &wire.Control{Announce: wire.NewAnnounce(next)})
	require.WaitUntil(t, testTimeout, "the other replica has the record", func() bool {
		return next.Equal(&n.selectLog(1).GetConfiguration().Cluster)
	})
}

// hasJournaledLogs reports whether every log has saved records in the journal alone.
func (h *Host) hasJournaledLogs() bool {
	for _, r := range h.ListReplicas() {
		if state := r.GetLog().GetState(); state.Stored.Offset == state.Durable.Offset {
			return false
		}
	}
	return true
}

func TestTwoLogsSurviveAPowerLossInOneJournal(t *testing.T) {
	n, memory, expected := startNode(t), vfs.NewMemory(1), make([][][]byte, 2)
	n.stop()
	require.NoError(t, filepath.WalkDir(n.process.DataDirectory, func(path string, entry os.DirEntry, err error) error {
		if require.NoError(t, err); entry.IsDir() {
			return memory.MkdirAll(path)
		}
		return vfs.WriteFileAtomic(memory, path, must(os.ReadFile(path))(t))
	}))
	for seed := range uint64(3) {
		// A timeout of 0 suspends each log whenever its segments have all of it.
		n = n.restart(memory, 2, time.Duration(seed)*time.Minute)
		var image *vfs.Memory
		appendUntil(t, "the image has both logs in the journal", func() bool {
			n.appendToEach(expected, 50)
			image = memory.Clone(seed)
			return n.hasJournaledLogs()
		})
		image.Crash()
		memory = image
	}
	n.restart(memory, 0, time.Minute).requireLogs(expected)
}

func countOpenFiles(t *testing.T, directory string) (fileCount int) {
	for _, link := range must(filepath.Glob("/proc/self/fd/*"))(t) {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, directory) { // Another test may have closed it.
			fileCount++
		}
	}
	return fileCount
}

// countGoroutines counts those whose profiler label "test" is the name of t.
func countGoroutines(t *testing.T) (goroutineCount int) {
	var profile strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
	for _, match := range regexp.MustCompile(`(?m)^(\d+) @.*\n# labels: .*`+t.Name()).FindAllStringSubmatch(profile.String(), -1) {
		goroutineCount += must(strconv.Atoi(match[1]))(t)
	}
	return goroutineCount
}

// hasTimer reports whether a value of type root can refer to a timer, other than through the types in visited.
func hasTimer(root reflect.Type, visited map[reflect.Type]bool) (isFound bool) {
	if visited[root] {
		return false
	}
	visited[root] = true
	switch root.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return hasTimer(root.Elem(), visited)
	case reflect.Struct:
		for field := range root.Fields() {
			isFound = isFound || hasTimer(field.Type, visited)
		}
		return isFound || root == reflect.TypeFor[time.Timer]() || root == reflect.TypeFor[time.Ticker]()
	default:
		return false
	}
}

func TestIdleReplicaHasNoGoroutineTimerOrOpenFile(t *testing.T) {
	const logCount = 100
	n, expected := startNode(t), make([][][]byte, logCount)
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { n = n.restart(vfs.OS, logCount, time.Second) })
	for range 2 {
		n.appendToEach(expected, 2)
		require.WaitUntil(t, testTimeout, "no log has an open file", func() bool {
			directory := filepath.Join(n.process.DataDirectory, "log")
			return countOpenFiles(t, directory) == countOpenFiles(t, filepath.Join(directory, "journal"))
		})
		require.Equal(t, "open lock files", countOpenFiles(t, filepath.Join(n.process.DataDirectory, "lock")), 1)
		require.WaitUntil(t, testTimeout, "the host has fewer goroutines than logs", func() bool {
			count := countGoroutines(t) - countPollers()
			return count > 0 && count < logCount/4
		})
	}
	n.requireLogs(expected)
	require.Equal(t, "whether a Host has a timer", hasTimer(reflect.TypeFor[Host](), map[reflect.Type]bool{}), true)
	shared := map[reflect.Type]bool{reflect.TypeFor[Host](): true, reflect.TypeFor[reads.Limits](): true}
	require.Equal(t, "whether a Replica has a timer", hasTimer(reflect.TypeFor[Replica](), shared), false)
}
