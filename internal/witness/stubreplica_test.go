package witness

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// stubReplica is a stubNode's replica of a log other than ids.DefaultLog.
type stubReplica struct {
	report        topology.Report
	configuration *topology.Configuration
	isUnknown     bool
}

// stubReplicas is a host's side of the control protocol for those logs.
type stubReplicas struct {
	replicas     map[ids.LogID]*stubReplica
	pastRemovals map[ids.LogID]wire.Removal
	savedOffsets wire.SavedOffsets
	// dropsAnnouncements makes the host deaf to records and tombstones.
	dropsAnnouncements bool
}

func (n *stubNode) listLogs() []ids.LogID { return slices.Sorted(maps.Keys(n.replicas)) }

func (n *stubNode) restartReplicas() {
	n.savedOffsets = wire.SavedOffsets{}
	for _, replica := range n.replicas {
		replica.report.Process, replica.report.Confirmed, replica.report.Healthy = n.report.Process, false, true
	}
}

func (n *stubNode) newInventoryPoll(buckets wire.BucketSet) *wire.Control {
	var inventory wire.Inventory
	inventory.Set(ids.DefaultLog, n.report.Epoch)
	for log, replica := range n.replicas {
		inventory.Set(log, replica.report.Epoch)
	}
	return &wire.Control{Poll: inventory.NewPoll(buckets)}
}

func (n *stubNode) tickReplicas() {
	unconfirmed := wire.Epochs{}
	var proposals []topology.Change
	for _, log := range n.listLogs() {
		replica := n.replicas[log]
		if !replica.report.Confirmed && !replica.isUnknown && len(unconfirmed) < wire.MaxPollLogs {
			unconfirmed[log] = replica.report.Epoch
		}
		if change := n.planSwap(replica); change != nil && len(proposals) < 64 {
			proposals = append(proposals, *change)
		}
	}
	if len(unconfirmed) > 0 {
		witness := n.cluster.hosts[n.cluster.witnesses[n.tickCount%len(n.cluster.witnesses)]]
		poll := &wire.Poll{Epochs: unconfirmed, Nonce: wire.Nonce{Boot: n.report.Process.Boot, Count: uint64(n.tickCount)}}
		n.cluster.sendControl(n.host, witness.Endpoint, &wire.Control{Poll: poll})
	}
	if len(proposals) > 0 {
		n.sendToWitnesses(&wire.Control{Propose: proposals})
	}
}

// planSwap is repairCommitSet for replica. It returns nil if no swap is needed or possible.
func (n *stubNode) planSwap(replica *stubReplica) *topology.Change {
	current := replica.configuration
	if !replica.report.Confirmed || current.Primary() != replica.report.Process {
		return nil
	}
	commitSet := []topology.Process{replica.report.Process}
	for _, member := range current.ListMembersInOrder()[1:] {
		standby := n.cluster.hosts[member.Name]
		other := standby.node.replicas[current.Log]
		if standby.running && !standby.frozen && other != nil && other.report.Confirmed && len(commitSet) <= current.Policy.SyncStandbys {
			commitSet = append(commitSet, other.report.Process)
		} else if standby.running && other != nil && !other.report.Confirmed {
			return nil
		}
	}
	if len(commitSet) <= current.Policy.SyncStandbys || slices.Equal(commitSet, current.CommitSet) {
		return nil
	}
	return &topology.Change{
		Kind: topology.KindSetCommitSet, Log: current.Log, IfEpoch: current.Epoch, Proposer: replica.report.Process, CommitSet: commitSet,
	}
}

func (n *stubNode) answerProbe(probe *wire.Probe) *wire.ProbeReply {
	reply := &wire.ProbeReply{Nonce: probe.Nonce, Boot: n.report.Process.Boot}
	for _, log := range probe.Logs {
		if log == ids.DefaultLog {
			reply.Reports = append(reply.Reports, wire.LogReport{Report: n.report, StoredEpoch: n.report.Epoch})
		} else if replica := n.replicas[log]; replica != nil {
			reply.Reports = append(reply.Reports, wire.LogReport{Log: log, Report: replica.report, StoredEpoch: replica.report.Epoch})
		}
	}
	for log, replica := range n.replicas {
		primary := replica.configuration.Primary()
		if primary.Boot == reply.Boot && (!replica.report.Healthy || !primary.IsSameOpening(replica.report.Process)) {
			reply.UnfitLogs = append(reply.UnfitLogs, log)
		}
	}
	slices.Sort(reply.UnfitLogs)
	if reply.HasMoreUnfitLogs = len(reply.UnfitLogs) > wire.MaxUnfitLogs; reply.HasMoreUnfitLogs {
		reply.UnfitLogs = nil // The worst list that the protocol allows.
	}
	n.savedOffsets.FillReply(probe, reply)
	return reply
}

func (n *stubNode) answerSurvey(survey *wire.Survey) *wire.SurveyPage {
	logs := slices.AppendSeq(append(n.listLogs(), ids.DefaultLog), maps.Keys(n.pastRemovals))
	slices.Sort(logs)
	return survey.NewPage(n.report.Process.Disk, slices.Compact(logs), func(log ids.LogID) wire.SurveyEntry {
		switch replica := n.replicas[log]; {
		case log == ids.DefaultLog:
			return wire.SurveyEntry{Epoch: n.report.Epoch, ForcedTerm: n.report.ForcedTerm, IsAdoption: n.report.IsAdoption}
		case replica != nil:
			return wire.NewSurveyEntry(replica.configuration)
		default:
			return wire.SurveyEntry{Log: log, Epoch: n.pastRemovals[log].Epoch, IsRemoved: true, IsDeleted: n.pastRemovals[log].IsDeleted}
		}
	})
}

func (n *stubNode) updateReplicas(from wire.Endpoint, announce *wire.Announce) {
	if n.dropsAnnouncements {
		return
	}
	for _, record := range announce.Logs {
		if member := record.FindMemberByName(n.host.Name); record.Log != ids.DefaultLog && member != nil {
			n.updateReplica(record, member.ID, announce.Nonce.Boot == n.report.Process.Boot)
		}
	}
	for _, log := range announce.UnknownLogs {
		if replica := n.replicas[log]; replica != nil {
			replica.isUnknown = true
		}
	}
	for _, removal := range announce.Removals {
		if replica := n.replicas[removal.Log]; replica != nil && (removal.IsDeleted || replica.report.Epoch < removal.Epoch) {
			delete(n.replicas, removal.Log)
			if n.pastRemovals == nil {
				n.pastRemovals = map[ids.LogID]wire.Removal{}
			}
			n.pastRemovals[removal.Log] = removal
		}
	}
	if len(announce.Removals) > 0 {
		n.cluster.sendControl(n.host, from, &wire.Control{Acknowledge: announce.Removals})
	}
	if announce.Buckets != 0 {
		n.cluster.sendControl(n.host, from, n.newInventoryPoll(announce.Buckets))
	}
}

func (n *stubNode) updateReplica(record *topology.Configuration, member ids.MemberID, isConfirmed bool) {
	replica := n.replicas[record.Log]
	if replica == nil && n.pastRemovals[record.Log].Epoch >= record.Epoch {
		return
	}
	if replica == nil {
		replica = &stubReplica{report: topology.Report{Process: topology.Process{Boot: n.report.Process.Boot, Disk: "disk"}, Healthy: true}}
		if n.replicas == nil {
			n.replicas = map[ids.LogID]*stubReplica{}
		}
		n.replicas[record.Log] = replica
	}
	if replica.isUnknown = false; record.Epoch > replica.report.Epoch {
		replica.configuration, replica.report.Epoch = record, record.Epoch
		replica.report.ForcedTerm, replica.report.IsAdoption = record.ForcedTerm, record.IsAdoption
	}
	if isConfirmed {
		replica.report.Confirmed, replica.report.Process.Member = true, member
	}
}

func newCreation(name string) Request {
	return Request{Change: topology.Change{Kind: topology.KindCreateLog, Name: name}}
}

// submitRequests blocks, in simulated time, until the witness name answers.
func (c *cluster) submitRequests(name string, requests ...Request) (outcomes []Outcome) {
	c.t.Helper()
	_, err := c.hosts[name].core.SubmitAll(c.now, requests, func(actual []Outcome) { outcomes = actual })
	c.checkWitness(c.hosts[name], err)
	c.waitUntil("the requests finish", time.Minute, func() bool { return outcomes != nil })
	return outcomes
}

// createLogs returns once each new log has a running commit set. Its replicas are on all five nodes.
func (c *cluster) createLogs(logCount int) (logs []ids.LogID) {
	c.t.Helper()
	var requests []Request
	for index := range logCount {
		requests = append(requests, newCreation(fmt.Sprintf("log-%d", index)))
	}
	for _, finished := range c.submitRequests("w2", requests...) {
		require.NoError(c.t, finished.Err)
		logs = append(logs, finished.Result.Current.Log)
	}
	c.waitUntilLogsAreHealthy(10 * time.Second)
	return logs
}

// getLeaderState requires a leader.
func (c *cluster) getLeaderState() *state { return c.hosts[c.findLeader()].core.replica.state }

// areLogsHealthy reports whether, for every log but ids.DefaultLog, the commit set runs and each running member has the newest record.
func (c *cluster) areLogsHealthy() bool {
	if c.findLeader() == "" {
		return false
	}
	for id, log := range c.getLeaderState().Logs {
		for index, member := range log.Configuration.ListMembersInOrder() {
			node, isInCommitSet := c.hosts[member.Name], index < len(log.Configuration.CommitSet)
			isRunning, replica := node.running && !node.frozen, node.node.replicas[id]
			switch {
			case id == ids.DefaultLog || !isRunning && !isInCommitSet:
			case !isRunning || replica == nil || !replica.report.Confirmed || replica.report.Epoch != log.Configuration.Epoch:
				return false
			case isInCommitSet && replica.report.Process != log.Configuration.CommitSet[index]:
				return false
			}
		}
	}
	return true
}

func (c *cluster) waitUntilLogsAreHealthy(timeout time.Duration) time.Duration {
	c.t.Helper()
	start := c.now
	for ; !c.areLogsHealthy(); c.runFor(10 * time.Millisecond) {
		if c.now.Sub(start) > timeout {
			c.t.Fatalf("some logs are unhealthy after %v:\n%s", timeout, c.formatStatus())
		}
	}
	return c.now.Sub(start)
}

// newClusterWithCreatedLogs returns a cluster at rest with three witnesses.
func newClusterWithCreatedLogs(t testing.TB, logCount int) (*cluster, []ids.LogID) {
	t.Helper()
	c := newCluster(t, 1, "main", "main", "east")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	c.runFor(2 * time.Second)
	logs := c.createLogs(logCount)
	c.runFor(time.Second)
	return c, logs
}
