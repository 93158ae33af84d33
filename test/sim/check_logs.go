package sim

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// recordTransition runs whenever a witness applies one, and so first in the order of the Raft log.
func (w *witnessShell) recordTransition(applied *topology.View, entry topology.HistoryEntry) {
	if w.hasEnded {
		return
	}
	s := w.sim.findLog(applied.Log)
	w.observeSilence() // The last vote of an epoch may end it within one step.
	w.records[applied.Log] = applied
	if s == nil {
		s = w.sim.recordCreation(applied, entry)
	} else if entry.Epoch > s.getNewest().Epoch {
		s.recordEpoch(applied, entry)
	}
	s.checkConfiguration(w.process, applied)
}

// replayCreation accepts the policy of any epoch of the default log during the request.
func (s *simulation) replayCreation(applied *topology.View, entry topology.HistoryEntry) *topology.View {
	requested := s.operations[entry.Change.Request]
	if requested == nil || entry.Change.Kind != topology.KindCreateLog {
		s.fail(checkEpochs, "log %d starts with epoch %d (%s), which no operator has requested", applied.Log, entry.Epoch, entry.Summary)
	}
	for _, e := range slices.Backward(s.defaultLog.epochs) {
		first, err := topology.CreateLog(&s.getCluster().Cluster, &e.configuration.Configuration, entry.Change)
		if err == nil && first.Policy == applied.Policy {
			return first
		}
		if e.committedAt < requested.disks.at {
			break
		}
	}
	s.fail(checkEpochs, "the first record of log %d (%s) follows from no epoch during its request", applied.Log, entry.Summary)
	return nil
}

func (s *simulation) recordCreation(applied *topology.View, entry topology.HistoryEntry) *logSimulation {
	first, change := s.replayCreation(applied, entry), entry.Change
	for _, other := range s.logs {
		switch {
		case other.getNewest().Name != first.Name:
		case other.isDeleted():
			s.count("name of a deleted log was reused")
		default:
			s.fail(checkIsolation, "logs %d and %d have the name %s", other.id, first.Log, first.Name)
		}
	}
	created := s.addLog(first.Log)
	created.recordFirstEpoch(first)
	created.checkOperation(change)
	created.trace(nil, "epoch 1: %s; commit set %v", entry.Summary, first.CommitSet)
	s.count("epoch: " + string(change.Kind))
	lostCount := 0
	for _, entry := range first.CommitSet {
		// A fault may have replaced or destroyed the disk since the witness heard of it.
		if h := created.getMemberHost(entry.Member); h.isDestroyed || entry.Disk != ids.AnyDisk && h.disk.id != entry.Disk {
			s.count("log was created on a lost disk")
			created.getReplica(h).recordDataLoss()
			lostCount++
		}
	}
	created.wasCreatedOnLostDisks = lostCount == len(first.CommitSet)
	s.schedule(0, created.startLoad)
	s.onMilestone()
	return created
}

// checkCreationAnswer requires that a creation is answered with a log of that name which existed during the request.
func (s *simulation) checkCreationAnswer(w *witnessShell, answered *operation, current *topology.View) {
	if answered.err != nil {
		return
	}
	found := s.findLog(current.Log)
	if found == nil || current.Name != answered.change.Name {
		s.fail(checkOperators, "%s answered the creation of %s with log %d, %s", w.boot, answered.change.Name, current.Log, current.GetName())
	}
	found.checkConfiguration(w.process, current)
	if found.isDeleted() && found.epochs[len(found.epochs)-1].committedAt < answered.disks.at {
		s.fail(checkOperators, "%s answered the creation of %s with %v, which was deleted before the request", w.boot, current.Name, found)
	}
}

// checkNodes requires that every replica is on a node of the cluster.
func (s *simulation) checkNodes() {
	for _, log := range s.listLiveLogs() {
		for _, h := range log.listMemberHosts(log.getNewest()) {
			if s.defaultLog.findMember(h) == nil {
				s.fail(checkNonMembers, "%s is a member of %v, and no node of the cluster", h, log)
			}
		}
	}
}

// checkMove accepts a change that no operator has requested of this log, unless it gives a permission that none has given.
func (s *logSimulation) checkMove(change topology.Change) {
	moves := []topology.Kind{
		topology.KindAddStandby, topology.KindRemoveStandby, topology.KindResyncStandby, topology.KindRequestSwitchover, topology.KindSetMember,
	}
	// A replacement takes over the window of its source.
	isUnaskedWindow := change.Kind == topology.KindSetMember && change.Key == "history" && s.getNewest().FindMemberByName(change.Name).Replaces == ""
	if s.id == ids.DefaultLog || !slices.Contains(moves, change.Kind) || isUnaskedWindow {
		s.fail(checkOperators, "%s (%s) was committed unasked", change.Request, change.Kind)
	}
	if node := s.getCluster().FindNode(change.Name); change.AllowHistoryLoss && (node == nil || !node.MayLoseHistory) {
		s.fail(checkOperators, "%s of %s in %v may lose history, which no operator has allowed", change.Kind, change.Name, s)
	}
	s.count("witnesses moved a log: " + string(change.Kind))
}

// hasTombstone reports whether the log was deleted, or the host removed from it, since it last stored log on its disk.
func (r *replica) hasTombstone() bool {
	return r.sim.isDeleted() || slices.ContainsFunc(r.sim.listEpochsFrom(r.getDisk().writtenIn), func(e *epoch) bool {
		return findMemberAt(e.configuration, r.host) == nil
	})
}

// observeDiskCall runs before a call of a data node's process takes effect. A deletion starts with a marker file.
func (p *process) observeDiskCall(operation vfs.Operation, path string) {
	name := filepath.Base(path)
	if isDeletion := name == "deleted" || name == "manifest" && operation == vfs.OperationRemove; !isDeletion {
		return
	}
	for _, s := range p.sim.logs {
		if r, d := s.getReplica(p.host), s.getDisk(p.host); d.ownsFile(path) && !d.isDeleting {
			if s.id == ids.DefaultLog || !r.hasTombstone() {
				s.fail(checkDeletion, "%s deletes %v without a committed tombstone", p.boot, s)
			}
			s.count("files of a replica were deleted")
			r.recordDeletion()
		}
	}
}

// recordDeletion forgets the content of the replica. A crash may still bring it back.
func (r *replica) recordDeletion() {
	s, d := r.sim, r.getDisk()
	deleted := s.getCopy(r.host)
	*d = diskLog{disk: d.disk, id: d.id, flips: d.flips, writtenIn: d.writtenIn, hasRegressed: true, isDeleting: true}
	s.ledger.gone = s.ledger.gone.Union(s.selectGone(deleted, s.getNewest()))
}

// findUndeletedFiles requires that the nodes of the cluster keep nothing of a log that they are no members of.
func (s *logSimulation) findUndeletedFiles() string {
	for _, h := range s.listMemberHosts(s.getCluster()) {
		if !s.isDeleted() && s.findMember(h) != nil {
			continue
		}
		d := s.getDisk(h)
		paths := selectElements(d.listFiles(d.getDirectory()), func(path string) bool { return filepath.Base(path) != "quarantine" })
		var values wal.MetadataValues
		d.inspect(func() { values, _ = wal.ReadMetadata(d.memory, dataDirectory) })
		if s.getNode(h) != nil || len(paths) > 0 || values[wal.FormatLogKey(s.id)] != nil {
			return fmt.Sprintf("%s is no member, and still has a replica, metadata or the files %v", h, paths)
		}
	}
	return ""
}

// findMisplacement compares the members with the operator's request, as far as the cluster's nodes can meet that.
func (s *logSimulation) findMisplacement() string {
	newest, cluster := s.getNewest(), s.getCluster()
	requested, sites := newest.GetPlacement(), cluster.CountNodesBySite()
	counts, eligibleCount, isExact := map[string]int{}, 0, len(requested.Replicas) > 0
	for _, member := range newest.Members {
		if counts[member.Site]++; member.SyncEligible != cluster.FindNode(member.Name).SyncEligible {
			return fmt.Sprintf("sync_eligible of %s is not that of its node", member.Name)
		} else if member.SyncEligible {
			eligibleCount++
		}
	}
	eligibleNodeCount, requestedEligibleCount := 0, 0
	for _, node := range cluster.Nodes {
		expected := min(sites[node.Site].NodeCount, requested.Replicas[node.Site])
		if requested.IsAll {
			expected = sites[node.Site].NodeCount
		} else if len(requested.Replicas) == 0 {
			expected = 1
		}
		if counts[node.Site] < expected {
			return fmt.Sprintf("%s has %d replicas, expected %d for the placement %s", node.Site, counts[node.Site], expected, requested)
		}
		if node.SyncEligible {
			eligibleNodeCount++
		}
	}
	requestedCount := 0
	for site, count := range requested.Replicas {
		requestedCount, requestedEligibleCount = requestedCount+count, requestedEligibleCount+min(count, sites[site].EligibleCount)
		isExact = isExact && count <= sites[site].NodeCount
	}
	hasOwnWindow := slices.ContainsFunc(newest.Members, func(member topology.Member) bool { return member.History != nil })
	switch {
	case len(requested.Replicas) == 0 && eligibleCount < min(eligibleNodeCount, newest.Policy.SyncStandbys+2):
		return fmt.Sprintf("only %d replicas are sync_eligible", eligibleCount)
	case isExact && !hasOwnWindow && requestedEligibleCount > newest.Policy.SyncStandbys && len(newest.Members) > requestedCount:
		return fmt.Sprintf("there are %d replicas for the placement %s", len(newest.Members), requested)
	case cluster.IsRebalancing:
		return "the rebalance has not ended"
	}
	return ""
}
