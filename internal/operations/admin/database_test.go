package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestAttachIsDoneOnlyOnceTheNewSettingsHaveConnected(t *testing.T) {
	previous := &topology.Database{Hosts: []string{"db1:5432"}, User: "epochlog", SSLMode: "prefer", Slot: "epochlog", ApplicationName: "epochlog"}
	next := new(*previous)
	next.SSLMode = "verify-full"
	cluster := newFakeCluster(t)
	cluster.commitChange(topology.Change{Kind: topology.KindSetDatabase, Database: next})
	external := wire.ReceiverStatus{State: wire.ReceiverStreaming}
	for name, test := range map[string]struct {
		receivers []wire.ReceiverStatus
		isDone    bool
	}{
		"the previous settings stream": {[]wire.ReceiverStatus{{IsEmbedded: true, State: wire.ReceiverStreaming, Database: previous}}, false},
		"the new settings stream":      {[]wire.ReceiverStatus{{IsEmbedded: true, State: wire.ReceiverStreaming, Database: next}}, true},
		"only a process has connected": {[]wire.ReceiverStatus{external, {IsEmbedded: true, State: wire.ReceiverDetached, Database: next}}, false},
		"the node is a spare":          {[]wire.ReceiverStatus{external, {IsEmbedded: true, State: wire.ReceiverSpare, Problem: "the slot is active", Database: next}}, true},
	} {
		cluster.processes["main-1"].Receivers = test.receivers
		expectEqual(t, name, test.isDone, assessDatabase(cluster.getStatus(), cluster.configuration).Done)
	}
}
