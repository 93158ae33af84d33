package replication

import (
	"log/slog"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The bundle of a restored cluster has no configuration, and a log that ends where the ancestor's does.
func TestNodeWithOnlyTheInheritedLogReportsALostLog(t *testing.T) {
	for _, isInherited := range []bool{false, true} {
		f := newKindFixture(t)
		f.expectAppend("", "hello", wire.CodeOK)
		if isInherited {
			f.configuration.Archive.Ancestors = []topology.Ancestor{{Cluster: "ancestor", End: f.log.GetState().End}}
		}
		f.node = NewNode(Options{
			Self: wire.Endpoint{Name: "node", Address: "node:1"}, Boot: "reinstalled", Identity: Identity{Cluster: "cluster", Name: "node"},
			Log: f.log, Logger: slog.New(slog.DiscardHandler),
		}, f.now)
		f.announceConfiguration()
		if hasLostLog := f.node.getReport(f.now).HasLostLog; hasLostLog != isInherited {
			t.Errorf("HasLostLog is %t with isInherited %t", hasLostLog, isInherited)
		}
	}
}
