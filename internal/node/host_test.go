package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/witness"
)

// restart returns a new process of n on fileSystem.
func (n *testNode) restart(fileSystem vfs.FS, idleLogTimeout time.Duration) *testNode {
	n.stop()
	host := must(openHost(n.process, slog.New(slog.DiscardHandler), fileSystem))(n.t)
	host.idleLogTimeout = idleLogTimeout
	return n.serveHost(host)
}

func (n *testNode) serveHost(host *Host) *testNode {
	stop := startServing(n.t, host.Serve)
	return &testNode{Host: host, Replica: host.GetDefaultReplica(), t: n.t, dialer: n.dialer, witness: n.witness, stop: stop}
}

// testLog is a log and the records that were saved in it.
type testLog struct {
	id      ids.LogID
	name    string
	records [][]byte
}

func (n *testNode) submitChanges(requests ...witness.Request) []witness.Outcome {
	n.t.Helper()
	outcomes := n.witness.SubmitAll(n.t.Context(), requests)
	for _, outcome := range outcomes {
		require.NoError(n.t, outcome.Err)
	}
	return outcomes
}

// createLogs returns `default`, and then count logs with a replica on every node.
func (n *testNode) createLogs(count int) []*testLog {
	var requests []witness.Request
	for index := range count {
		change := topology.Change{Kind: topology.KindCreateLog, Name: fmt.Sprint("log-", index), Placement: topology.Placement{IsAll: true}}
		requests = append(requests, witness.Request{Change: change})
	}
	logs := []*testLog{{name: topology.DefaultLogName}}
	for _, outcome := range n.submitChanges(requests...) {
		logs = append(logs, &testLog{id: outcome.Result.Current.Log, name: outcome.Result.Current.Name})
	}
	return logs
}

// selectLog returns n with the replica of log, which may be nil.
func (n testNode) selectLog(log *testLog) *testNode {
	n.Replica = n.FindReplica(log.id)
	return &n
}

func (n *testNode) isWritable() bool {
	if n.Replica == nil {
		return false
	}
	_, err := n.GetBounds(n.t.Context())
	return err == nil
}

func waitForPrimary(log *testLog, nodes ...*testNode) (primary *testNode) {
	require.WaitUntil(nodes[0].t, testTimeout, log.name+" is writable", func() bool {
		return slices.ContainsFunc(nodes, func(n *testNode) bool {
			primary = n.selectLog(log)
			return primary.isWritable()
		})
	})
	return primary
}

// appendToEach appends to the logs concurrently.
func appendToEach(logs []*testLog, recordCount int, nodes ...*testNode) {
	var running sync.WaitGroup
	for _, log := range logs {
		client := waitForPrimary(log, nodes...).connect(wire.ServiceClient)
		client.log = log.id
		running.Go(func() {
			defer client.Close()
			for range recordCount {
				data := fmt.Appendf(nil, "record %d of log %d", len(log.records), log.id)
				require.Equal(client.t, "offset", client.requireSaved(data), ids.Offset(len(log.records)))
				log.records = append(log.records, data)
			}
		})
	}
	running.Wait()
}

func (n *testNode) requireLogs(logs []*testLog) {
	for _, log := range logs {
		var selected *testNode
		require.WaitUntil(n.t, testTimeout, "the replica serves every saved record", func() bool {
			selected = n.selectLog(log)
			return selected.Replica != nil && selected.isServing() && selected.GetReadView().Saved.Offset >= ids.Offset(len(log.records))
		})
		selected.requireLog(log.records...)
		reader := n.connect(wire.ServiceRead)
		reader.send((&wire.ReadRequest{Log: log.id}).AppendFrame(nil))
		for !bytes.Contains(reader.receive(wire.TypeReadData), log.records[0]) { // It fails at the end of the read.
			continue
		}
		_ = reader.Close()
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
	logs := nodes[0].createLogs(1)
	appendUntil(t, "the journal is in use", func() bool {
		appendToEach(logs, 100, nodes...)
		return nodes[0].hasJournaledLogs()
	})
	for _, n := range nodes {
		n.requireLogs(logs)
	}
}

// A released client names no log, and adopts any location with a higher epoch.
func TestClientHearsOnlyOfTheDefaultLog(t *testing.T) {
	const laterEpoch = 1000
	n := startNode(t)
	logs := n.createLogs(1)
	appendToEach(logs, 1, n)
	client := n.connect(wire.ServiceClient)
	requireDefaultLocation := func() {
		var location wire.Location
		require.NoError(t, json.Unmarshal(client.receive(wire.TypeLocation), &location))
		require.Equal(t, "whether the location is that of `default`", location.Log == ids.DefaultLog && location.Epoch < laterEpoch, true)
	}
	client.send((&wire.Locate{}).AppendFrame(nil))
	requireDefaultLocation()

	client.send((&wire.Locate{MinTerm: laterEpoch}).AppendFrame(nil))
	other := n.selectLog(logs[1])
	next := *other.GetConfiguration()
	next.Epoch, next.Term = laterEpoch, laterEpoch
	n.handleControl(wire.Peer{Endpoint: n.process.Witnesses[0], IsWitness: true}, &wire.Control{Announce: wire.NewAnnounce(&next)})
	require.WaitUntil(t, testTimeout, "the other log has a new term", func() bool { return other.GetLocation().Term == next.Term })
	requireDefaultLocation()
}

// failingDisk fails every write in one directory.
type failingDisk struct {
	vfs.FS
	directory atomic.Pointer[string]
}

type failingFile struct {
	vfs.File
	disk *failingDisk
	path string
}

func (d *failingDisk) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := d.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return failingFile{file, d, path}, nil
}

func (f failingFile) WriteAt(data []byte, offset int64) (int, error) {
	if directory := f.disk.directory.Load(); directory != nil && filepath.Dir(f.path) == *directory {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func (n *testNode) getLogDirectory(log *testLog) string {
	return filepath.Join(n.process.DataDirectory, "log", wal.FormatLogKey(log.id))
}

func TestLogWhoseFilesFailStopsNoOtherAndKeepsItsRecords(t *testing.T) {
	disk := &failingDisk{FS: vfs.OS}
	n := startNode(t).restart(disk, defaultIdleLogTimeout)
	logs := n.createLogs(2)
	failing := logs[2]
	appendUntil(t, "the journal is in use", func() bool {
		appendToEach(logs, 20, n)
		return n.hasJournaledLogs()
	})
	first, client := n.selectLog(failing), n.connect(wire.ServiceClient)
	client.log = failing.id
	disk.directory.Store(new(n.getLogDirectory(failing)))
	for data := []byte("journaled"); ; failing.records = append(failing.records, data) {
		client.send(client.encodeAppend(data))
		if must(wire.ParseAppendResult(client.receive(wire.TypeAppendResult)))(t).Code != wire.CodeOK {
			break
		}
	}
	require.WaitUntil(t, testTimeout, "the status and the refusal name the cause", func() bool {
		failures := n.GetStatus().FailedReplicas
		return len(failures) == 1 && failures[0].Name == failing.name && strings.Contains(failures[0].Reason, syscall.EIO.Error()) &&
			strings.Contains(n.newAbsenceError(failing.id, func(string) bool { return true }).Message, syscall.EIO.Error())
	})
	require.ErrorIs(t, context.Cause(first.GetLifetime()), errReplicaStopped)
	appendToEach(logs[:2], 100, n)

	disk.directory.Store(nil)
	second := waitForPrimary(failing, n)
	require.Equal(t, "the replica of the name", n.FindReplicaByName(failing.name) == second.Replica, true)
	require.Equal(t, "the saved records", second.readLog()[:len(failing.records)], failing.records)
	n.requireLogs(logs[:2])
}

func TestDeletedLogsLeaveNoFileGoroutineOrReplica(t *testing.T) {
	n := startNode(t)
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { n = n.restart(vfs.OS, defaultIdleLogTimeout) })
	waitForPrimary(&testLog{}, n)
	var replicas []weak.Pointer[Replica]
	for range 2 { // The names are used again.
		logs := n.createLogs(40)[1:]
		appendToEach(logs, 2, n)
		n.requireLogs(logs)
		var deletions []witness.Request
		for _, log := range logs {
			r := n.FindReplicaByName(log.name)
			require.Equal(t, "the log of the name", r.GetLogID(), log.id)
			replicas = append(replicas, weak.Make(r))
			deletions = append(deletions, witness.Request{Change: topology.Change{Kind: topology.KindDeleteLog, Log: log.id}})
			n.connect(wire.ServiceRead).send((&wire.ReadRequest{Log: log.id, Follow: true}).AppendFrame(nil))
		}
		n.submitChanges(deletions...)
	}
	pattern := filepath.Join(n.process.DataDirectory, "log", "log-")
	require.WaitUntil(t, testTimeout, "no log has a file", func() bool {
		return len(must(filepath.Glob(pattern+"*"))(t)) == 0 && countOpenFiles(t, pattern) == 0
	})
	require.WaitUntil(t, testTimeout, "the goroutines have ended", func() bool { return countGoroutines(t, "")-countPollers() < 25 })
	require.WaitUntil(t, testTimeout, "no replica is reachable", func() bool {
		runtime.GC()
		return !slices.ContainsFunc(replicas, func(pointer weak.Pointer[Replica]) bool { return pointer.Value() != nil })
	})
}

func TestNewPrimariesReplayAFewLogsAtATime(t *testing.T) {
	n := startNode(t)
	logs := n.createLogs(2 * maxConcurrentReplays)
	appendToEach(logs, 1, n)
	n.stop()
	host := must(openHost(n.process, slog.New(slog.DiscardHandler), vfs.OS))(t)
	var releases []func()
	for range maxConcurrentReplays {
		releases = append(releases, sync.OnceFunc(host.acquireReplay(true)))
		defer releases[len(releases)-1]()
	}
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { n = n.serveHost(host) })
	require.WaitUntil(t, testTimeout, "every replay waits", func() bool { return countGoroutines(t, "acquireReplay") == len(logs) })
	releases[0]()
	appendToEach(logs, 1, n)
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
	n, memory := startNode(t), vfs.NewMemory(1)
	logs := n.createLogs(1)
	waitForPrimary(logs[1], n)
	n.stop()
	require.NoError(t, filepath.WalkDir(n.process.DataDirectory, func(path string, entry os.DirEntry, err error) error {
		if require.NoError(t, err); entry.IsDir() {
			return memory.MkdirAll(path)
		}
		return vfs.WriteFileAtomic(memory, path, must(os.ReadFile(path))(t))
	}))
	for seed := range uint64(3) {
		// A timeout of 0 suspends each log whenever its segments have all of it.
		n = n.restart(memory, time.Duration(seed)*time.Minute)
		var image *vfs.Memory
		appendUntil(t, "the image has both logs in the journal", func() bool {
			appendToEach(logs, 50, n)
			image = memory.Clone(seed)
			return n.hasJournaledLogs()
		})
		image.Crash()
		memory = image
	}
	n.restart(memory, time.Minute).requireLogs(logs)
}

func countOpenFiles(t *testing.T, directory string) (fileCount int) {
	for _, link := range must(filepath.Glob("/proc/self/fd/*"))(t) {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, directory) { // Another test may have closed it.
			fileCount++
		}
	}
	return fileCount
}

// countGoroutines counts those whose profiler label "test" is the name of t, and whose innermost listed function matches pattern.
func countGoroutines(t *testing.T, pattern string) (goroutineCount int) {
	var profile strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
	entry := regexp.MustCompile(`(?m)^(\d+) @.*\n# labels: .*` + t.Name() + `.*\n#.*` + pattern)
	for _, match := range entry.FindAllStringSubmatch(profile.String(), -1) {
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
	n := startNode(t)
	logs := n.createLogs(logCount)
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { n = n.restart(vfs.OS, time.Second) })
	for range 2 {
		appendToEach(logs, 2, n)
		require.WaitUntil(t, testTimeout, "no log has an open file", func() bool {
			directory := filepath.Join(n.process.DataDirectory, "log")
			return countOpenFiles(t, directory) == countOpenFiles(t, filepath.Join(directory, "journal"))
		})
		require.Equal(t, "open lock files", countOpenFiles(t, filepath.Join(n.process.DataDirectory, "lock")), 1)
		require.WaitUntil(t, testTimeout, "the host has fewer goroutines than logs", func() bool {
			count := countGoroutines(t, "") - countPollers()
			return count > 0 && count < logCount/4
		})
	}
	n.requireLogs(logs)
	require.Equal(t, "whether a Host has a timer", hasTimer(reflect.TypeFor[Host](), map[reflect.Type]bool{}), true)
	shared := map[reflect.Type]bool{reflect.TypeFor[Host](): true, reflect.TypeFor[reads.Limits](): true}
	require.Equal(t, "whether a Replica has a timer", hasTimer(reflect.TypeFor[Replica](), shared), false)
}
