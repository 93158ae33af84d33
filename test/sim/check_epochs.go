package sim

import (
	"bytes"
	"encoding/json"
	"slices"
	"sort"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// epoch is a committed configuration, as first seen on any witness.
type epoch struct {
	configuration *topology.View
	encoded       []byte
	change        topology.Change
	committedAt   time.Duration
}

func (s *logSimulation) getNewest() *topology.View {
	return s.epochs[len(s.epochs)-1].configuration
}

func (s *logSimulation) getConfiguration(number ids.Epoch) *topology.View {
	return s.listEpochsFrom(number)[0].configuration
}

// listEpochsFrom searches, since an override of the witnesses may skip numbers.
func (s *logSimulation) listEpochsFrom(number ids.Epoch) []*epoch {
	return s.epochs[sort.Search(len(s.epochs), func(index int) bool { return s.epochs[index].configuration.Epoch >= number }):]
}

// findMember returns the newest configuration's member at a host, or nil.
func (s *logSimulation) findMember(h *host) *topology.Member {
	return findMemberAt(s.getNewest(), h)
}

func (s *logSimulation) getMemberHost(id ids.MemberID) *host {
	return s.hostsByAddress[s.getNewest().FindMember(id).Address]
}

// encodeConfiguration omits the cluster's record unless that changes with the log's.
func encodeConfiguration(configuration *topology.View) []byte {
	records := []any{&configuration.Configuration}
	if configuration.Log == ids.DefaultLog {
		records = append(records, &configuration.Cluster)
	}
	return encodeJSON(records)
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (w *witnessShell) checkState() {
	s, current := w.sim.defaultLog, w.core.GetConfiguration()
	if current != w.configuration {
		w.observeSilence()
		s.checkConfiguration(w.process, current)
		w.configuration, s.getReplica(w.host).appliedEpoch = current, current.Epoch
	}
	w.refreshRecords()
	w.observeSilence()
}

// checkConfiguration requires that there is one configuration for each epoch, and one record for each epoch of the cluster.
func (s *logSimulation) checkConfiguration(holder *process, actual *topology.View) {
	if actual.Log != s.id {
		s.fail(checkIsolation, "%s holds the record of log %d", holder.boot, actual.Log)
	}
	if actual.Epoch > s.getNewest().Epoch || actual.ClusterEpoch > s.getCluster().ClusterEpoch {
		s.fail(checkEpochs, "%s holds epoch %d and cluster epoch %d, which no witness has committed", holder.boot, actual.Epoch, actual.ClusterEpoch)
	}
	s.checkRecordVersion(holder, actual)
	if s.checkedConfigurations[actual] {
		return
	}
	if expected, encoded := s.listEpochsFrom(actual.Epoch)[0].encoded, encodeConfiguration(actual); !bytes.Equal(encoded, expected) {
		s.fail(checkEpochs, "%s holds a second configuration for epoch %d:\n%s\nexpected\n%s", holder.boot, actual.Epoch, encoded, expected)
	}
	expected := &s.defaultLog.getConfiguration(ids.Epoch(actual.ClusterEpoch)).Cluster
	isKnown := actual.ClusterEpoch != 0 // A host may have lost the record that comes with the default log.
	if s.id != ids.DefaultLog && isKnown && !actual.Equal(expected) && !bytes.Equal(encodeJSON(&actual.Cluster), encodeJSON(expected)) {
		s.fail(checkEpochs, "%s holds a second record for cluster epoch %d: %+v", holder.boot, actual.ClusterEpoch, actual.Cluster)
	}
	s.checkedConfigurations[actual] = true
}

// recordEpoch replays a history entry. An adoption must continue the newest epoch, whichever the witnesses had kept.
func (s *logSimulation) recordEpoch(applied *topology.View, entry topology.HistoryEntry) {
	previous, change := s.epochs[len(s.epochs)-1], entry.Change
	next, err := topology.Apply(topology.NewView(&s.getCluster().Cluster, &previous.configuration.Configuration), change)
	if change.Kind == topology.KindAdopt {
		next, err = applied, nil
		if applied.Term != previous.configuration.Term || !slices.Equal(applied.CommitSet, previous.configuration.CommitSet) {
			s.fail(checkEpochs, "epoch %d adopts term %d and the commit set %v, which are not the newest", entry.Epoch, applied.Term, applied.CommitSet)
		}
	}
	if err != nil || next.Epoch != entry.Epoch {
		s.fail(checkEpochs, "epoch %d (%s) does not follow from epoch %d: %v", entry.Epoch, entry.Summary, previous.configuration.Epoch, err)
	}
	s.trace(nil, "epoch %d: %s; commit set %v", entry.Epoch, entry.Summary, next.CommitSet)
	s.count("epoch: " + string(change.Kind))
	s.checkOperation(change)
	s.checkTrimToken(change)
	s.checkFinalization(previous.configuration, change)
	s.checkDepartures(previous.configuration, next, change)
	if change.Kind == topology.KindSetMember {
		s.checkShorterWindow(previous.configuration, next, change)
	}
	if change.Kind == topology.KindRecordLoss {
		s.checkRecordedLoss(previous.configuration, change)
	}
	s.checkOffer(previous.configuration, change)
	s.checkAppointment(previous, next, change)
	s.checkOverriddenTrim(previous.configuration, next, change)
	s.checkMembers(previous.configuration, next, change)
	s.checkEpochSites(previous.configuration, next, change)
	s.epochs = append(s.epochs, &epoch{next, encodeConfiguration(next), change, s.now})
	s.proposals = nil
	s.updateLedger(previous.configuration, next, change)
	if change.Kind == topology.KindReadmitWitness {
		s.recordDemotion(next)
	}
	if next.ForcedTerm != previous.configuration.ForcedTerm {
		s.recordOverride(change)
	}
	s.checkCommitSet()
	s.checkNodes()
	s.onMilestone()
}

// recordOverride starts a timeline, unless the override has no cause to lose
// anything: trust_disks is safe while the disks are in fact trustworthy.
func (s *logSimulation) recordOverride(change topology.Change) {
	if !change.Kind.IsOverride() || change.Kind == topology.KindTrustDisks && !s.hasLostDisk || change.Reason == reasonIntactDisk {
		return
	}
	s.hasLostDisk, s.lastSavedCall = true, nil
	s.startTimeline(s.getNewest().Term)
	s.ledger = ledger{unfollowed: ids.NewSuffix(ids.Point{})}
	for _, h := range s.listHosts(kindNode) {
		s.getDisk(h).hasRegressed, s.getReplica(h).destroyed = true, nil
		if len(s.getDisk(h).flips) == 0 {
			s.getReplica(h).flippedSegments = nil
		}
	}
}

func (s *logSimulation) checkMembers(previous, next *topology.View, change topology.Change) {
	isAdmission := change.Kind == topology.KindAddStandby || change.Kind == topology.KindResyncStandby
	for _, member := range next.Members {
		if previous.FindMember(member.ID) == nil && (!isAdmission || uint64(member.ID) < previous.NextID || member.State != topology.StateJoining) {
			s.fail(checkNonMembers, "%s admits %s as member %d in state %s", change.Kind, member.Name, member.ID, member.State)
		}
	}
	addsOnlyTarget := len(next.CommitSet) == next.Policy.SyncStandbys+2 && next.Policy.SyncStandbys < next.Policy.GetSyncSites() &&
		next.CommitSet[1].Member == next.SwitchoverTarget &&
		(next.Policy.SyncStandbys == 0 || s.getMemberHost(next.SwitchoverTarget).site == s.getMemberHost(next.Primary().Member).site)
	if count := len(next.CommitSet); count != len(previous.CommitSet) && count != next.Policy.SyncStandbys+1 && !addsOnlyTarget {
		s.fail(checkInvariant, "%s resizes the commit set to %d, and sync_standbys is %d", change.Kind, count, next.Policy.SyncStandbys)
	}
	if change.Kind == topology.KindDropHold {
		s.checkDroppedHold(previous, change)
	}
	if change.Kind == topology.KindDropConsumerHolds {
		s.checkDroppedConsumerHolds(previous, change)
	}
	if change.Kind == topology.KindDropHold || isAdmission {
		// Its log may be discarded from now on.
		name := change.Name + change.Member.Name
		s.getDisk(s.hostsByAddress[next.FindMemberByName(name).Address]).hasRegressed = true
	}
}

// checkAppointment recounts the votes, and compares each with what its witness
// could have known.
func (s *logSimulation) checkAppointment(previous *epoch, next *topology.View, change topology.Change) {
	before := previous.configuration
	skipsLostEpochs := len(change.Unreported) > 0 && next.ForcedTerm == next.Term && next.Epoch > before.Epoch+1
	if (next.Term == before.Term || skipsLostEpochs) && next.Primary() == before.Primary() {
		return
	}
	if change.Kind == topology.KindSwitchover {
		if before.SwitchoverTarget == 0 && !before.FindMember(before.Primary().Member).MustLeaveCommitSet() {
			s.fail(checkFailover, "the primary handed over in epoch %d, and no operator had asked", before.Epoch)
		}
		return
	}
	if change.Evidence == nil {
		s.fail(checkFailover, "%s started term %d without votes", change.Kind, next.Term)
	}
	primary := s.findOpening(before.Primary())
	voterCount, voteCount := 0, 0
	hasStopped := primary != nil && primary.hasEnded || !s.getMemberHost(before.Primary().Member).isRunningAs(before.Primary().Boot)
	for _, witness := range s.getCluster().Witnesses {
		if witness.Learner {
			continue
		}
		voterCount++
		voter := s.getReplica(s.hostsByAddress[witness.Address])
		isJustified := hasStopped || voter.doubtedEpoch >= before.Epoch
		for _, vote := range change.Evidence.Votes {
			if vote.Witness == witness.ID && vote.Epoch == before.Epoch && isJustified {
				voteCount++
				break
			}
		}
	}
	if 2*voteCount <= voterCount {
		s.fail(checkFailover, "%s deposed %s with %d justified votes of epoch %d among %d voters: %+v",
			change.Kind, before.Primary().Boot, voteCount, before.Epoch, voterCount, change.Evidence.Votes)
	}
	if primary != nil && !primary.hasEnded {
		s.count("running primary was deposed")
	}
}

// probeObservation is the simulator's own record of a witness's probes in one term of one log.
type probeObservation struct {
	term        ids.Term
	primary     topology.Process
	firstCount  uint64
	answeredAt  time.Time
	isUnhealthy bool
}

// refreshRecords finds the records that the witness has from its disk or from a snapshot.
func (w *witnessShell) refreshRecords() {
	if w.configuration != nil {
		w.records[ids.DefaultLog] = w.configuration
	}
	for _, s := range w.sim.logs[1:] {
		if known := w.records[s.id]; known == nil || known.Epoch < s.getNewest().Epoch {
			if w.records[s.id] = w.core.FindLogByID(s.id); w.records[s.id] == nil {
				delete(w.records, s.id)
			}
		}
	}
}

func (w *witnessShell) observeProbe(target wire.Endpoint, probe *wire.Probe) {
	for id, record := range w.records {
		isToPrimary := probe.Nonce.Boot == w.boot && record.FindMember(record.Primary().Member).Address == target.Address
		if observed := w.probes[id]; isToPrimary && (observed == nil || observed.term != record.Term) {
			w.probes[id] = &probeObservation{term: record.Term, primary: record.Primary(), firstCount: probe.Nonce.Count, answeredAt: w.readClock()}
		}
	}
}

func (w *witnessShell) observeProbeReply(reply *wire.ProbeReply) {
	for id, observed := range w.probes {
		if reply.Nonce.Boot != w.boot || reply.Nonce.Count < observed.firstCount || reply.Boot != observed.primary.Boot {
			continue
		}
		observed.answeredAt = w.readClock()
		if reported := reply.FindReport(id); reported != nil {
			observed.isUnhealthy = !reported.Report.Healthy || !reported.Report.Process.IsSameOpening(observed.primary)
		} else if !reply.HasMoreUnfitLogs && !slices.Contains(reply.UnfitLogs, id) {
			observed.isUnhealthy = false
		}
	}
}

// observeSilence records the epochs in which the witness may vote against a
// primary that is still running.
func (w *witnessShell) observeSilence() {
	if w.configuration == nil {
		return
	}
	now := w.readClock()
	for _, s := range w.sim.logs {
		observed, record := w.probes[s.id], w.records[s.id]
		if observed != nil && record != nil && observed.term == record.Term &&
			(observed.isUnhealthy || now.Sub(observed.answeredAt) >= w.configuration.FailureTimeout) {
			voter := s.getReplica(w.host)
			voter.doubtedEpoch = max(voter.doubtedEpoch, record.Epoch)
		}
	}
}
