package sim

import (
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// forgedNumber is above every epoch, Raft term and Raft index of a run.
const forgedNumber = 1 << 30

// forgeConfigurations makes each removed process offer a configuration of its own to every
// running process that knows of its removal.
func (s *logSimulation) forgeConfigurations() {
	for _, target := range s.listServers() {
		for _, forger := range s.listServers() {
			if known := s.getAppliedConfiguration(target); known != nil && !target.process.isPaused && s.isRemovedSince(forger, known) {
				target.process.runStep(func() { s.offerForgery(forger, target, known) })
			}
		}
	}
}

// getAppliedConfiguration returns what the running process has applied, or nil.
func (s *logSimulation) getAppliedConfiguration(h *host) *topology.View {
	if n := s.getNode(h); n != nil {
		return n.core.GetView()
	} else if w := h.getWitness(); w != nil && s.id == ids.DefaultLog {
		return w.core.GetConfiguration()
	}
	return nil
}

func (s *logSimulation) isRemovedSince(h *host, known *topology.View) bool {
	if s.id != ids.DefaultLog { // Its node may still be in the cluster.
		isMember := func(later *epoch) bool { return later.configuration.FindMemberByName(h.Name) != nil }
		return h.kind == kindNode && known.FindTombstone(h.Name) != nil && !slices.ContainsFunc(s.listEpochsFrom(known.Epoch), isMember)
	}
	return known.WasRemoved(h.Name) && !slices.ContainsFunc(s.listEpochsFrom(known.Epoch), func(later *epoch) bool {
		return later.configuration.HasProcess(h.Name, h.kind == kindWitness)
	})
}

func (s *logSimulation) offerForgery(forger, target *host, known *topology.View) {
	s.count("removed process forged a configuration")
	if s.id != ids.DefaultLog {
		s.count("moved replica forged a configuration")
	}
	forged := *known
	forged.Epoch = forgedNumber
	now, peer := target.process.readClock(), wire.Peer{Endpoint: forger.Endpoint, IsWitness: forger.kind == kindWitness}
	announce := wire.NewAnnounce(&forged)
	if n := s.getNode(target); n != nil {
		n.hostCore.HandleControl(now, peer, &wire.Control{Announce: announce})
		for _, message := range []wire.Message{announce, &wire.Attach{Configuration: &forged.Configuration, Cluster: &forged.Cluster}} {
			if forger.kind == kindNode {
				n.core.HandleMessage(now, n.acceptDeadLink(forger.Name), message)
			}
		}
	} else if self := known.FindWitnessByName(target.Name); self != nil {
		w := target.getWitness()
		w.exitOnError(w.core.Step(now, peer, &wire.Control{Announce: announce}))
		w.exitOnError(w.core.Step(now, peer, forgeSnapshot(&forged, uint64(self.ID))))
	}
	if actual := s.getAppliedConfiguration(target); actual != nil && actual.Epoch == forgedNumber {
		s.fail(checkAuthority, "%s accepted a configuration from %s, which it knows to be removed in epoch %d", target, forger, known.Epoch)
	}
}

func forgeSnapshot(forged *topology.View, recipient uint64) *wire.Control {
	number := new(uint64(forgedNumber))
	state, _ := json.Marshal(map[string]any{"configuration": forged})
	encoded, _ := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: number, To: &recipient, Term: number,
		Snapshot: &raftpb.Snapshot{Data: state, Metadata: &raftpb.SnapshotMetadata{
			ConfState: &raftpb.ConfState{Voters: []uint64{recipient}}, Index: number, Term: number,
		}},
	})
	envelope, _ := json.Marshal(map[string]any{"raft": map[string]any{"message": encoded}})
	return &wire.Control{Witness: envelope}
}
