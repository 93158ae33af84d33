package replication

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const walRecord = "PGWL\x01 and the rest of a header"

// kindFixture is a cluster of one node, whose witness commits only when told to.
type kindFixture struct {
	store         *wal.Store
	memory        *vfs.Memory
	t             *testing.T
	now           time.Time
	log           *wal.Log
	disk          Disk
	node          *Node
	configuration topology.View
	proposal      *topology.Change
	result        *wire.AppendResult
}

func newKindFixture(t *testing.T) *kindFixture {
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys, policy.SegmentBytes = 0, 1<<10
	genesis, err := topology.NewGenesis("cluster", []topology.Member{{Name: "node", Site: "main", Address: "node:1", SyncEligible: true}},
		[]topology.Witness{{Name: "witness", Site: "main", Address: "witness:1"}}, policy)
	require.NoError(t, err)
	memory := vfs.NewMemory(1)
	store, err := wal.OpenStore(wal.Options{FS: memory, Directory: "/data", CacheBytes: 1 << 20})
	require.NoError(t, err)
	log := store.ListLogs()[0]
	t.Cleanup(func() { _ = store.Close() })
	identities, err := LoadIdentity(store, "cluster", "node", "new")
	require.NoError(t, err)
	f := &kindFixture{t: t, now: time.Unix(1, 0), log: log, disk: Disk{Log: log, Identities: identities}, configuration: *genesis}
	f.store, f.memory = store, memory
	f.startTerm()
	return f
}

// handleReady runs the node's disk requests until it has no more.
func (f *kindFixture) handleReady() {
	for hasWork := true; hasWork; {
		var ready Ready
		f.node.TakeReady(f.now, &ready)
		require.NoError(f.t, ready.Halt)
		for _, change := range ready.Proposals {
			f.proposal = &change
		}
		for _, result := range ready.Results {
			f.result = &result.AppendResult
		}
		for _, request := range ready.DiskRequests {
			request.Execute(&f.disk)
			f.node.HandleDiskCompletion(f.now, request)
		}
		hasWork = len(ready.DiskRequests) > 0
	}
}

// startTerm restarts the node as the primary of f.configuration.
func (f *kindFixture) startTerm() {
	f.configuration.Epoch++
	boot := ids.BootID(fmt.Sprint(f.configuration.Epoch))
	f.configuration.Term, f.configuration.CommitSet = ids.Term(f.configuration.Epoch), []topology.Process{{Member: 1, Boot: boot}}
	f.node = NewNode(Options{
		Self: wire.Endpoint{Name: "node", Address: "node:1"}, Boot: boot, Identity: Identity{Cluster: "cluster", Name: "node"},
		CountContacts: countNoContacts, Log: f.log, Logger: slog.New(slog.DiscardHandler),
	}, f.now)
	f.announceConfiguration()
}

func (f *kindFixture) announceConfiguration() {
	f.proposal = nil
	view := f.configuration
	f.node.HandleAnnouncement(f.now, Announcement{Cluster: &view.Cluster, Configuration: &view.Configuration, ReadTime: f.now})
	f.handleReady()
}

func (f *kindFixture) runMaintenance() {
	f.handleReady()
	f.now = f.now.Add(maintenanceInterval)
	f.node.Tick(f.now)
	f.handleReady()
}

func (f *kindFixture) commitProposal(expected topology.LogKind) {
	f.t.Helper()
	if f.runMaintenance(); f.proposal == nil || f.proposal.LogKind != expected {
		f.t.Fatalf("the proposal is %+v, expected the kind %s", f.proposal, expected)
	}
	next, err := topology.Apply(&f.configuration, *f.proposal)
	require.NoError(f.t, err)
	f.configuration = *next
	f.announceConfiguration()
	if f.runMaintenance(); f.proposal != nil {
		f.t.Fatalf("the primary still proposes %+v", f.proposal)
	}
}

func (f *kindFixture) newRequest(data string) Request {
	f.t.Helper()
	payload := record.Payload(nil).AppendRecord([]byte(data))
	request, refusal := NewRequest(wire.Append{
		Producer: ids.NewProducerID(), Sequence: 1, NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset,
		Checksum: payload.ComputeChecksum(), Payload: payload,
	}, f)
	if refusal != nil {
		f.t.Fatal(refusal)
	}
	return request
}

func (f *kindFixture) expectAppend(kind topology.LogKind, data string, expected wire.Code) {
	f.t.Helper()
	request := f.newRequest(data)
	request.LogKind, f.result = kind, nil
	f.node.Submit(f.now, &request)
	if f.runMaintenance(); f.result == nil || f.result.Code != expected {
		f.t.Fatalf("the append of a writer of kind %q gave %+v, expected %s", kind, f.result, expected)
	}
}

func TestReceiverClaimsOnlyAnEmptyLog(t *testing.T) {
	f := newKindFixture(t)
	f.expectAppend(topology.LogKindPostgres, walRecord, wire.CodeUnavailable)
	f.expectAppend("", "hello", wire.CodeWrongKind)

	// A claim that was not committed ends with its term, and leaves no WAL behind.
	f.startTerm()
	f.expectAppend("", "hello", wire.CodeOK)
	f.expectAppend(topology.LogKindPostgres, walRecord, wire.CodeWrongKind)

	f.configuration.TrimOffset = 1
	f.startTerm()
	f.expectAppend(topology.LogKindPostgres, walRecord, wire.CodeUnavailable)
	f.commitProposal(topology.LogKindPostgres)
	f.expectAppend(topology.LogKindPostgres, walRecord, wire.CodeOK)
	f.expectAppend("", walRecord, wire.CodeWrongKind)
}

func TestPrimaryClassifiesALogWithoutAKind(t *testing.T) {
	for name, test := range map[string]struct {
		records    []string
		trimOffset ids.Offset
		expected   topology.LogKind
	}{
		"empty":                   {nil, 0, topology.LogKindRecords},
		"records":                 {[]string{"hello", walRecord}, 0, topology.LogKindRecords},
		"WAL and a stray record":  {[]string{walRecord, "hello"}, 0, topology.LogKindPostgres},
		"WAL after a start-over":  {[]string{"hello", walRecord}, 1, topology.LogKindPostgres},
		"records after older WAL": {[]string{walRecord, "hello"}, 1, topology.LogKindRecords},
	} {
		t.Run(name, func(t *testing.T) {
			f := newKindFixture(t)
			for _, data := range test.records {
				f.expectAppend("", data+string(make([]byte, 2<<10)), wire.CodeOK)
			}
			f.configuration.LogKind, f.configuration.TrimOffset = topology.LogKindUnknown, test.trimOffset
			f.configuration.Policy.History = topology.HistoryWindow{Bytes: 1}
			f.startTerm()
			isWAL := test.expected == topology.LogKindPostgres
			f.expectAppend("", "hello", map[bool]wire.Code{true: wire.CodeWrongKind, false: wire.CodeOK}[isWAL])
			f.commitProposal(test.expected)
			if first := f.log.GetState().First.Offset; isWAL && first > test.trimOffset {
				t.Errorf("the history window released the WAL before offset %d", first)
			}
		})
	}
}
