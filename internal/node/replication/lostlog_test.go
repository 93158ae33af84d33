package replication

import (
	"log/slog"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// The bundle of a restored cluster has no configuration, and a log that ends where the ancestor's does.
func TestNodeWithOnlyTheInheritedLogReportsALostLog(t *testing.T) {
	for _, test := range []struct{ isInherited, hasNewURL bool }{{false, false}, {true, false}, {true, true}} {
		f := newKindFixture(t)
		f.expectAppend("", "hello", wire.CodeOK)
		if ancestors := []topology.Ancestor{{Cluster: "ancestor", End: f.log.GetState().End}}; test.hasNewURL {
			f.configuration.Archive.FormerAncestors = ancestors
		} else if test.isInherited {
			f.configuration.Archive.Ancestors = ancestors
		}
		f.node = NewNode(Options{
			Self: wire.Endpoint{Name: "node", Address: "node:1"}, Boot: "reinstalled", Identity: Identity{Cluster: "cluster", Name: "node"},
			Log: f.log, Logger: slog.New(slog.DiscardHandler),
		}, f.now)
		f.announceConfiguration()
		if hasLostLog := f.node.getReport(f.now).HasLostLog; hasLostLog != test.isInherited {
			t.Errorf("HasLostLog is %t with %+v", hasLostLog, test)
		}
	}
}

func TestEmptiedNodeReportsALostLogWhateverItsFirstConfiguration(t *testing.T) {
	for name, makeOutdated := range map[string]func(*topology.Configuration){
		"has no term":            func(c *topology.Configuration) { c.Term = 0 },
		"has another commit set": func(c *topology.Configuration) { c.CommitSet = []topology.Process{{Member: 9}} },
		"lacks the node": func(c *topology.Configuration) {
			c.CommitSet, c.Members = []topology.Process{{Member: 9}}, c.Members[1:]
		},
	} {
		f := newKindFixture(t)
		f.configuration.Members = append(f.configuration.Members, topology.Member{ID: 9, Name: "other", Site: "main", Address: "other:1"})
		log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data", CacheBytes: 1 << 20})
		require.NoError(t, err)
		t.Cleanup(func() { _ = log.Close() })
		node := NewNode(Options{
			Self: wire.Endpoint{Name: "node", Address: "node:1"}, Boot: "emptied", Identity: Identity{Cluster: "cluster", Name: "node"},
			Log: log, Logger: slog.New(slog.DiscardHandler),
		}, f.now)
		outdated := f.configuration
		outdated.Epoch--
		makeOutdated(&outdated)
		node.adoptConfiguration(f.now, &outdated)
		node.adoptConfiguration(f.now, &f.configuration)
		require.Equal(t, "HasLostLog after a first configuration that "+name, node.getReport(f.now).HasLostLog, true)
	}
}

func TestNodeOfANewClusterReportsNoLostLog(t *testing.T) {
	f := newKindFixture(t)
	f.configuration.Term = 0
	f.node = NewNode(Options{
		Self: wire.Endpoint{Name: "node", Address: "node:1"}, Boot: "first", Identity: Identity{Cluster: "cluster", Name: "node"},
		Log: f.log, Logger: slog.New(slog.DiscardHandler),
	}, f.now)
	f.node.learnConfiguration(f.now, &f.configuration)
	require.Equal(t, "HasLostLog before a linearizable read", f.node.getReport(f.now).HasLostLog, true)
	f.announceConfiguration()
	require.Equal(t, "HasLostLog after it", f.node.getReport(f.now).HasLostLog, false)
}
