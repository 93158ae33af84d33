package hostcore

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	testLog       ids.LogID = 7
	testDirectory           = "/data"
)

var testWitness = wire.Peer{Endpoint: wire.Endpoint{Name: "w1", Address: "w1:1"}, IsWitness: true}

// fixture is the host n1, in a cluster with n2 and three witnesses. It runs each disk request and job at once, unless one is held.
type fixture struct {
	*Core
	t       *testing.T
	now     time.Time
	memory  *vfs.Memory
	storage Storage
	boot    ids.BootID
	view    topology.View

	replicas []*Replica
	sent     []Control
	// While holdsRequests and holdsJobs are set, those wait in held.
	holdsRequests, holdsJobs bool
	held                     []func()
}

// newFixture returns a host that the witnesses have confirmed.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	var members []topology.Member
	for _, name := range []string{"n2", "n1"} {
		members = append(members, topology.Member{Name: name, Site: "main", Address: name + ":1", SyncEligible: true})
	}
	var witnesses []topology.Witness
	for _, name := range []string{"w1", "w2", "w3"} {
		witnesses = append(witnesses, topology.Witness{Name: name, Site: "main", Address: name + ":1"})
	}
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys = 0
	genesis, err := topology.NewGenesis("cluster", members, witnesses, policy)
	require.NoError(t, err)
	f := &fixture{t: t, now: time.Unix(1e9, 0), view: *genesis}
	f.start(vfs.NewMemory(0))
	f.confirmHost()
	return f
}

// start replaces the process with one on memory.
func (f *fixture) start(memory *vfs.Memory) {
	f.now = f.now.Add(time.Second)
	f.memory, f.boot, f.replicas, f.sent, f.held = memory, ids.NewBootID(), nil, nil, nil
	store, err := wal.OpenStore(wal.Options{FS: memory, Directory: testDirectory})
	require.NoError(f.t, err)
	identities, err := replication.LoadIdentity(store, "cluster", "n1", ids.NewDiskID())
	require.NoError(f.t, err)
	f.storage = Storage{store, identities}
	logs, err := f.storage.LoadLogs(f.boot)
	require.NoError(f.t, err)
	f.Core = NewCore(Options{
		Replica: replication.Options{
			Self: wire.Endpoint{Name: "n1", Address: "n1:1"}, Boot: f.boot, Disk: identities.GetDiskID(),
			Logger: slog.New(slog.DiscardHandler),
		},
		Seeds: []wire.Endpoint{testWitness.Endpoint}, Activate: func(*Replica) {},
	}, logs, f.now)
	f.runUntilIdle()
}

func (f *fixture) restart() {
	f.memory.Crash()
	f.start(f.memory)
}

// startOnImage returns another process, on what a power loss would leave now.
func (f *fixture) startOnImage(seed uint64) *fixture {
	image, other := f.memory.Clone(seed), &fixture{t: f.t, now: f.now, view: f.view}
	image.Crash()
	other.start(image)
	return other
}

func (f *fixture) runUntilIdle() {
	for hasWork := true; hasWork; {
		hasWork = false
		for _, r := range f.replicas {
			var output replication.Ready
			r.Node.TakeReady(f.now, &output)
			f.HandleOutput(f.now, r, &output)
			for _, request := range output.DiskRequests {
				hasWork = true
				f.runOrHold(f.holdsRequests, func() {
					request.Execute(&replication.Disk{Log: r.Log, Identities: f.storage.Identities})
					r.Node.HandleDiskCompletion(f.now, request)
				})
			}
		}
		ready := f.TakeReady(f.now)
		require.NoError(f.t, ready.Halt)
		f.replicas, f.sent = append(f.replicas, ready.Opened...), append(f.sent, ready.Controls...)
		if hasWork = hasWork || len(ready.Opened) > 0 || ready.Job != nil; ready.Job != nil {
			f.runOrHold(f.holdsJobs, func() {
				ready.Job.Execute(&f.storage)
				f.now = f.now.Add(time.Millisecond)
				f.HandleJob(f.now, ready.Job)
			})
		}
	}
}

func (f *fixture) runOrHold(isHeld bool, run func()) {
	if isHeld {
		f.held = append(f.held, run)
	} else {
		run()
	}
}

func (f *fixture) releaseHeld() {
	require.Equal(f.t, "whether anything is held", len(f.held) > 0, true)
	for _, run := range f.held {
		run()
	}
	f.held, f.holdsRequests, f.holdsJobs = nil, false, false
	f.runUntilIdle()
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / replication.TickInterval {
		f.now = f.now.Add(replication.TickInterval)
		f.Tick(f.now)
		for _, r := range f.ListReplicas() {
			f.TickReplica(f.now, r)
		}
		f.runUntilIdle()
	}
}

func (f *fixture) receive(message wire.Control) {
	f.HandleControl(f.now, testWitness, &message)
	f.runUntilIdle()
}

func (f *fixture) pushRecords(records ...*topology.Configuration) {
	f.receive(wire.Control{Announce: &wire.Announce{Logs: records}})
}

// answerRead passes the result of a read that starts now.
func (f *fixture) answerRead(answer wire.Announce) {
	answer.Nonce = f.newNonce(f.now)
	f.receive(wire.Control{Announce: &answer})
}

func (f *fixture) confirmHost() { f.answerRead(*wire.NewAnnounce(new(f.view))) }

func (f *fixture) confirmRecords(records ...*topology.Configuration) {
	f.answerRead(wire.Announce{Logs: records})
}

// newRecord returns the first record of a log that this process leads, with n2 as its other member.
func (f *fixture) newRecord(log ids.LogID) *topology.Configuration {
	record := f.view.Configuration
	record.Log, record.Name, record.Epoch, record.Term = log, fmt.Sprint("log-", log), 1, 1
	record.CommitSet = []topology.Process{{Member: record.FindMemberByName("n1").ID, Boot: f.boot, Disk: f.storage.Identities.GetDiskID()}}
	return &record
}

// createLog returns once the replica of testLog leads, and has saved the start of its term.
func (f *fixture) createLog() *topology.Configuration {
	record := f.newRecord(testLog)
	f.pushRecords(record)
	f.confirmRecords(record)
	require.Equal(f.t, "the refusal of a read", f.getRefusalCode(testLog), wire.CodeOK)
	return record
}

// addAgain returns a record in which n1 has returned to the log as another member.
func addAgain(record *topology.Configuration, epoch ids.Epoch) *topology.Configuration {
	next := *record
	next.Members = slices.Clone(record.Members)
	next.Epoch, next.Term, next.FindMemberByName("n1").ID = epoch, 2, 9
	next.CommitSet = []topology.Process{{Member: record.FindMemberByName("n2").ID, Boot: "other"}}
	return &next
}

func (f *fixture) getReplica(log ids.LogID) *Replica {
	f.t.Helper()
	s := f.slots[log]
	require.Equal(f.t, "whether the replica runs", s != nil && s.phase == phaseRunning, true)
	return s.replica
}

func (f *fixture) getRefusalCode(log ids.LogID) wire.Code {
	f.t.Helper()
	if refusal := f.getReplica(log).Node.GetReadView(f.now).Refusal; refusal != nil {
		return refusal.Code
	}
	return wire.CodeOK
}

func (f *fixture) hasFiles(log ids.LogID) bool {
	names, _ := f.memory.List(getLogDirectory(log)) // It may not exist.
	return len(names) > 0
}

func getLogDirectory(log ids.LogID) string { return testDirectory + "/log/" + wal.FormatLogKey(log) }

func (f *fixture) takeSent() (sent []Control) {
	sent, f.sent = f.sent, nil
	return sent
}

func (f *fixture) takeAcknowledged() (removals []wire.Removal) {
	for _, control := range f.takeSent() {
		removals = append(removals, control.Message.Acknowledge...)
	}
	return removals
}

// takeReads returns the linearizable polls that name log.
func (f *fixture) takeReads(log ids.LogID) (polls []*wire.Poll) {
	for _, control := range f.takeSent() {
		if poll := control.Message.Poll; poll != nil && poll.Nonce.Boot != "" && poll.Digests == nil {
			if _, isNamed := poll.Epochs[log]; isNamed {
				polls = append(polls, poll)
			}
		}
	}
	return polls
}

func (f *fixture) probe(logs ...ids.LogID) *wire.ProbeReply {
	f.t.Helper()
	f.takeSent()
	f.receive(wire.Control{Probe: &wire.Probe{Logs: logs, CanCommit: true, SavedAfter: new(wire.SavedVersion)}})
	require.Equal(f.t, "count of replies", len(f.sent), 1)
	return f.takeSent()[0].Message.ProbeReply
}

// runAtEachCall calls check before each call to the disk that run makes, and after the last.
func (f *fixture) runAtEachCall(run func(), check func(seed uint64)) {
	var seed uint64
	f.memory.SetFault(func(vfs.Operation, string) error {
		seed++
		check(seed)
		return nil
	})
	run()
	f.memory.SetFault(nil)
	check(0)
}
