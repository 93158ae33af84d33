package witness

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// stubNode speaks a data node's side of the control protocol. Its log is only
// the numbers in its report, which tests set.
type stubNode struct {
	cluster       *cluster
	host          *host
	report        topology.Report
	configuration *topology.View
	tickCount     int
	// epochAtStart was committed before this process started.
	epochAtStart ids.Epoch
	stubReplicas
}

func (n *stubNode) restart(boot ids.BootID) {
	n.report.Process, n.report.Confirmed, n.report.Healthy = topology.Process{Boot: boot, Disk: "disk"}, false, true
	n.epochAtStart = n.cluster.newest.Epoch
	n.restartReplicas()
}

func (n *stubNode) setLog(term ids.Term, end, saved ids.Offset) {
	n.report.LastTerm = term
	n.report.End = ids.Point{Position: ids.Position(end), Offset: end}
	n.report.Saved = ids.Point{Position: ids.Position(saved), Offset: saved}
}

func (n *stubNode) tick() {
	n.tickCount++
	if poll := (&wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: n.report.Epoch}}); !n.report.Confirmed && n.tickCount%2 == 0 {
		poll.Nonce = wire.Nonce{Boot: n.report.Process.Boot, Count: uint64(n.tickCount)}
		n.sendToWitnesses(&wire.Control{Poll: poll})
	} else if n.tickCount%20 == 0 {
		n.sendToWitnesses(n.newInventoryPoll(0))
	}
	n.tickReplicas()
	n.repairCommitSet()
}

func (n *stubNode) sendToWitnesses(control *wire.Control) {
	for _, name := range n.cluster.witnesses {
		n.cluster.sendControl(n.host, n.cluster.hosts[name].Endpoint, control)
	}
}

func (n *stubNode) handleControl(from wire.Endpoint, control *wire.Control) {
	switch {
	case control.Probe != nil:
		n.cluster.sendControl(n.host, from, &wire.Control{ProbeReply: n.answerProbe(control.Probe)})
	case control.Poll != nil && n.report.Epoch > control.Poll.Epochs[ids.DefaultLog]:
		announce := wire.NewAnnounce(n.configuration)
		announce.Nonce = control.Poll.Nonce
		n.cluster.sendControl(n.host, from, &wire.Control{Announce: announce})
	case control.Poll != nil && control.Poll.Nonce != (wire.Nonce{}):
		n.cluster.sendControl(n.host, from, &wire.Control{Announce: &wire.Announce{Nonce: control.Poll.Nonce}})
	case control.Survey != nil:
		n.cluster.sendControl(n.host, from, &wire.Control{SurveyPage: n.answerSurvey(control.Survey)})
	case control.Announce != nil:
		n.handleAnnounce(control.Announce)
		n.updateReplicas(from, control.Announce)
	}
}

func (n *stubNode) handleAnnounce(announce *wire.Announce) {
	announced := announce.FindDefaultView()
	if announced == nil {
		return
	}
	if announce.Nonce.Boot == n.report.Process.Boot {
		if n.report.Confirmed = true; announced.Epoch < n.epochAtStart && !n.cluster.expectsLostEpochs {
			n.cluster.t.Fatalf("a linearizable read by %s returned epoch %d after epoch %d was committed", n.host.Name, announced.Epoch, n.epochAtStart)
		}
	}
	isNew := announced.Epoch > n.report.Epoch
	if isNew {
		n.configuration, n.report.Epoch, n.report.ForcedTerm = announced, announced.Epoch, announced.ForcedTerm
		n.report.IsAdoption = announced.IsAdoption
	}
	if member := n.configuration.FindMemberByName(n.host.Name); member != nil && n.report.Confirmed {
		n.report.Process.Member = member.ID
	}
	if isNew {
		n.repairCommitSet()
	}
}

// repairCommitSet makes a primary propose the first fit members as its standbys.
func (n *stubNode) repairCommitSet() {
	current := n.configuration
	if !n.report.Confirmed || current.Primary() != n.report.Process {
		return
	}
	commitSet := []topology.Process{n.report.Process}
	for _, member := range current.Members {
		standby := n.cluster.hosts[member.Name]
		if standby == nil || standby == n.host || !standby.running || standby.frozen || !member.CanEnterCommitSet() {
			continue
		}
		if report := standby.node.report; report.Process.Member == member.ID && len(commitSet) <= current.Policy.SyncStandbys {
			commitSet = append(commitSet, report.Process)
		}
	}
	if len(commitSet) > current.Policy.SyncStandbys && !slices.Equal(commitSet, current.CommitSet) {
		change := &topology.Change{Kind: topology.KindSetCommitSet, IfEpoch: current.Epoch, Proposer: n.report.Process, CommitSet: commitSet}
		n.sendToWitnesses(&wire.Control{Propose: []topology.Change{*change}})
	}
}
