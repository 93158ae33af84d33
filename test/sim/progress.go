package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/witness"
)

// progressTimeout covers the longest timeout in the system, that of a
// switchover whose target never becomes fit.
const progressTimeout = 45 * time.Second

// healCluster ends every fault, and starts every member and witness. Removed
// processes keep running, or stay dead permanently.
func (s *simulation) healCluster() {
	s.trace(nil, "faults end")
	s.isHealed, s.control, s.diskBytes = true, controlFaults{}, vfs.DefaultMemoryCapacity
	s.truncationCrashRate, s.delayControl = 0, nil
	for _, h := range s.listServers() {
		h.disk.hungUntil, h.disk.extraSyncLatency = 0, 0
		delete(s.linkFaults, h)
		h.disk.memory.SetCapacity(s.diskBytes)
		if p := h.process; p != nil {
			p.crash, p.failingOperation = nil, ""
		}
		if h.kind == kindNode && s.defaultLog.findMember(h) == nil && s.drawChance(0.5) {
			h.cutPower()
		}
	}
}

// waitUntil runs until findProblem returns "", and fails with its last result
// if that takes longer than timeout.
func (s *simulation) waitUntil(failed check, timeout, interval time.Duration, findProblem func() string) {
	for deadline := s.now + timeout; ; s.runFor(interval) {
		problem := findProblem()
		if problem == "" {
			return
		}
		// A store stays slow after the faults end, so its backlog may take any time. Nothing else may.
		if isArchiving := failed == checkProgress && s.now < s.store.extendedAt+10*time.Second && s.isReplicationSettled; s.now >= deadline && !isArchiving {
			for _, log := range s.logs {
				log.traceStatus()
			}
			s.fail(failed, "after %v, %s", timeout, problem)
		}
	}
}

// checkProgress requires that writes resume and, once they stop, that the
// cluster settles with nothing left to do.
func (s *simulation) checkProgress() {
	healedAt := s.now
	s.isLoadEnabled = false
	s.waitUntil(checkProgress, progressTimeout, 100*time.Millisecond, func() string {
		s.superviseCluster()
		problem := s.findProblem(func(log *logSimulation) string {
			if log.isDeleted() {
				return cmp.Or(log.findUnfinishedCalls(), log.findUndeletedFiles())
			}
			log.superviseLog()
			if log.lastSavedCall == nil || log.lastSavedCall.submittedAt < healedAt {
				log.submitProbeCall()
				return "no append has been saved"
			}
			return cmp.Or(log.findUnfinishedCalls(), log.findUnfinishedWork(), log.findMisplacement(), s.findUnfinishedUpgrade())
		})
		if s.isReplicationSettled = problem == ""; s.isReplicationSettled {
			return s.findProblem((*logSimulation).findUnfinishedHistoryWork)
		}
		return problem
	})
}

// findProblem calls find for every log, and returns the first problem.
func (s *simulation) findProblem(find func(*logSimulation) string) (first string) {
	for _, log := range s.logs {
		if problem := find(log); first == "" && problem != "" {
			first = fmt.Sprintf("in %v, %s", log, problem)
		}
	}
	return first
}

// submitProbeCall appends a record that no policy refuses.
func (s *logSimulation) submitProbeCall() {
	if w := s.writers[0]; w.pendingCount == 0 {
		s.maxRecordBytes = 16
		w.submitCall(false)
	}
}

// superviseCluster and superviseLog take the only actions that the cluster may wait for: they start processes,
// resume failover, end drains, replace members, and give an override where the fault model says that one is needed.
func (s *simulation) superviseCluster() {
	for _, h := range s.listServers() {
		if s.defaultLog.findMember(h) != nil || h.kind == kindWitness {
			h.startProcess()
		}
	}
	s.defaultLog.cancelDrains()
	if target := s.drawRunningWitness(); !s.getCluster().FailoverPausedUntil.IsZero() && target != nil {
		s.defaultLog.submitChange(target, topology.Change{Kind: topology.KindPauseFailover})
	}
}

func (s *logSimulation) superviseLog() {
	newest := s.getNewest()
	s.replaceMembers(s.drawRunningWitness())
	target := s.drawRunningWitness()
	s.repeatOverride(target)
	s.confirmEmptyLog(target)
	s.liftWriterFence()
	if s.now > s.faultsEndAt+10*time.Second { // A repair from a peer comes first.
		s.confirmUnsavedDamage(func(h *host) bool {
			return s.getReplica(h).hasFlippedBit() || s.getDisk(h).hasLostJournalPage && s.getDisk(h).hasRegressed
		})
	}
	if s.id != ids.DefaultLog {
		s.abandonEpochs(s.drawRunningWitness())
		s.handOverWindows(s.drawRunningWitness())
	}
	s.releaseArchiveHold()
	for _, h := range s.listMemberHosts(newest) {
		if n := s.getNode(h); n != nil && n.isReadable && len(s.ledger.lost) > 0 && s.getReplica(h).hasFlippedBit() {
			n.runStep(n.scrubLog) // Until its next pass, nobody may know of the loss.
		}
	}
	if s.id == ids.DefaultLog {
		s.superviseWitnesses()
	}
}

func (s *logSimulation) superviseWitnesses() {
	newest := s.getNewest()
	for _, h := range s.listHosts(kindWitness) {
		w := h.getWitness()
		if w == nil || s.now <= s.faultsEndAt+10*time.Second || !newest.HasProcess(h.Name, true) || !w.core.GetStatus().NeedsTrustDisks {
			continue
		}
		// It names the nodes to start. A power cut may have made it forget that one was removed.
		applyToEach(s.listMemberHosts(s.getConfiguration(max(1, w.core.GetStatus().Epoch))), (*host).startProcess)
		if s.hasLostVoterMajority {
			s.count("witness needed trust_disks")
			w.runStep(w.trustDisks)
		}
	}
}

// repeatOverride is for an appointee that died before it had flushed its log, and for a new log without any of its first disks.
func (s *logSimulation) repeatOverride(target *host) {
	if len(s.timelines) == 1 && !s.wasCreatedOnLostDisks || s.getNewestTimeline().getTip() != nil {
		return
	}
	switch status := s.getWitnessStatus(target); {
	case strings.HasSuffix(status.Command, "--allow-data-loss"):
		s.submitChange(target, topology.Change{Kind: topology.KindAllowDataLoss, IfEpoch: s.getNewest().Epoch})
	case strings.Contains(status.WaitingFor, waitingForLongerLog):
		s.submitChange(target, topology.Change{Kind: topology.KindTrustDisks, IfEpoch: s.getNewest().Epoch})
	}
}

// confirmEmptyLog ends the wait beside an emptied disk, if nothing was ever saved.
func (s *logSimulation) confirmEmptyLog(target *host) {
	if s.getNewestTimeline().getTip() == nil && strings.Contains(s.getWitnessStatus(target).WaitingFor, waitingForEmptyLog) {
		s.count("empty log needed trust_disks")
		s.submitChange(target, topology.Change{Kind: topology.KindTrustDisks, IfEpoch: s.getNewest().Epoch})
	}
}

// waitingForEmptyLog is part of the witnesses' reason for that wait.
const waitingForEmptyLog = "has no log either"

// handOverWindows follows the advice for a retiring replica whose window no other replica keeps.
func (s *logSimulation) handOverWindows(target *host) {
	newest := s.getNewest()
	successors := selectElements(newest.Members, func(member topology.Member) bool { return member.CanEnterCommitSet() })
	for _, member := range newest.Members {
		if member.AwaitsGuard && !member.MayLoseHistory && !newest.HasWindowSuccessor(&member) && len(successors) > 0 {
			s.count("window of a retiring replica needed a successor")
			change := topology.Change{Kind: topology.KindSetMember, Name: successors[0].Name, Key: "history", Value: formatWindow(*member.History)}
			s.submitChange(target, s.attachCopies(change))
		}
	}
}

func formatWindow(window topology.HistoryWindow) string {
	switch {
	case window.Bytes > 0:
		return fmt.Sprint(window.Bytes, "B")
	case window.Age > 0:
		return window.Age.String()
	default:
		return "until_trim"
	}
}

func (s *simulation) wereWitnessesOverridden() bool {
	return s.hasLostVoterMajority || slices.ContainsFunc(s.defaultLog.epochs, func(e *epoch) bool { return e.change.Kind.IsRecovery() })
}

// abandonEpochs is for a destroyed node that has not reported since an operator overrode the witnesses.
// No epoch was in fact lost, so no record may be.
func (s *logSimulation) abandonEpochs(target *host) {
	isAnyDestroyed := slices.ContainsFunc(s.listMemberHosts(s.getCluster()), func(h *host) bool { return h.isDestroyed })
	if !isAnyDestroyed || !s.wereWitnessesOverridden() {
		return
	}
	if status := s.getWitnessStatus(target); status.Halted && strings.HasSuffix(status.Command, "--allow-data-loss") {
		s.count("destroyed node needed allow_data_loss")
		s.defaultLog.submitChange(target, topology.Change{Kind: topology.KindAllowDataLoss, IfEpoch: s.getCluster().Epoch, Reason: reasonIntactDisk})
	}
}

// waitingForLongerLog is part of the witnesses' reason for a wait beside a damaged log.
const waitingForLongerLog = "is beyond every intact log"

// reasonIntactDisk marks an override that must lose nothing, whatever the other disks have lost.
const reasonIntactDisk = "an intact disk has every saved record"

func (s *logSimulation) hasCommitSetMember(predicate func(*host) bool) bool {
	return slices.ContainsFunc(s.getNewest().CommitSet, func(entry topology.Process) bool { return predicate(s.getMemberHost(entry.Member)) })
}

// confirmUnsavedDamage ends the wait beside a damaged log that is longer than an intact one with every saved record.
func (s *logSimulation) confirmUnsavedDamage(isDamaged func(*host) bool) {
	newest := s.getNewest()
	for _, h := range s.listHosts(kindWitness) {
		if w := h.getWitness(); w != nil && strings.Contains(s.getWitnessStatus(h).WaitingFor, waitingForLongerLog) && s.hasCommitSetMember(isDamaged) && s.hasCommitSetMember(s.isDiskIntact) {
			s.count("damaged log needed trust_disks")
			s.submitChange(h, topology.Change{Kind: topology.KindTrustDisks, IfEpoch: newest.Epoch, Reason: reasonIntactDisk})
		}
	}
}

// replaceMembers follows the runbooks for a destroyed or retiring member: add
// the standbys that the commit set lacks, remove the lost one, and confirm the
// disks if the witnesses ask for that.
func (s *logSimulation) replaceMembers(target *host) {
	newest := s.getNewest()
	candidateCount, isReplacing := 0, len(newest.CommitSet) <= newest.Policy.SyncStandbys
	for _, member := range newest.Members {
		isDestroyed := s.hostsByAddress[member.Address].isDestroyed // An earlier iteration may have led to its removal.
		if isReplacing = isReplacing || isDestroyed || member.Retiring || s.getCluster().FindNode(member.Name).IsLeaving; !isDestroyed && !member.Retiring && member.SyncEligible {
			candidateCount++
		}
		if isDestroyed && s.id == ids.DefaultLog {
			s.submitChange(target, topology.Change{Kind: topology.KindRemoveStandby, Name: member.Name, AllowHistoryLoss: true})
		}
		if isDestroyed && newest.IsInCommitSet(member.ID) && strings.HasSuffix(s.getWitnessStatus(target).Command, "--trust-disks") {
			change := topology.Change{Kind: topology.KindTrustDisks, IfEpoch: newest.Epoch}
			if s.hasCommitSetMember(s.isDiskIntact) {
				s.count("destroyed member needed trust_disks")
				change.Reason = reasonIntactDisk
			}
			s.submitChange(target, change)
		}
	}
	if s.id != ids.DefaultLog { // The witnesses add replicas, if the cluster has the nodes.
		candidateCount = len(selectElements(s.getCluster().Nodes, func(node topology.Node) bool {
			member := newest.FindMemberByName(node.Name)
			return node.SyncEligible && !node.IsLeaving && (member == nil || !member.Retiring) && !s.hostsByAddress[node.Address].isDestroyed
		}))
	}
	site, isSiteMissing := s.findMissingSite()
	if !isSiteMissing {
		site = 0
	}
	if isSiteMissing || isReplacing && candidateCount <= max(1, newest.Policy.SyncStandbys) {
		if s.spare == nil || s.defaultLog.findMember(s.spare) != nil {
			s.spare = s.addHost(kindNode, fmt.Sprintf("x%d", len(s.hosts)), site)
		}
		s.defaultLog.submitChange(target, topology.Change{Kind: topology.KindAddStandby, Member: s.spare.describeMember(true)})
	}
	if s.id == ids.DefaultLog && newest.FindMember(newest.Primary().Member).Retiring && newest.Policy.SyncStandbys == 0 {
		s.submitChange(target, topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "1"})
	}
}

func (s *logSimulation) findUnfinishedCalls() string {
	for _, w := range s.writers {
		if w.pendingCount > 0 {
			return fmt.Sprintf("%s has %d unfinished calls", w.host, w.pendingCount)
		}
	}
	return ""
}

func (s *logSimulation) findUnfinishedWork() string {
	newest := s.getNewest()
	if len(newest.CommitSet) != newest.Policy.SyncStandbys+1 || newest.SwitchoverTarget != 0 {
		return "the commit set has the wrong size, or a switchover is pending"
	}
	for _, entry := range newest.CommitSet {
		if n := s.findOpening(entry); n == nil || n.hasEnded {
			return fmt.Sprintf("%s is in the commit set without a running process", s.getMemberHost(entry.Member))
		}
	}
	for _, listed := range s.getCluster().Witnesses {
		status := s.getWitnessStatus(s.hostsByAddress[listed.Address])
		if isVoting := status.State == witness.StateFollower || status.State == witness.StateLeader; !isVoting || status.Epoch != newest.Epoch || !status.Quorum {
			return fmt.Sprintf("witness %s is not a current voter: %+v", listed.Name, status)
		}
	}
	for _, member := range newest.Members {
		if problem := s.findUnfinishedMemberWork(&member); problem != "" {
			return member.Name + " " + problem
		}
	}
	return ""
}

func (s *logSimulation) getWitnessStatus(h *host) witness.Status {
	return h.getWitness().core.GetLogStatus(s.id)
}

func (s *logSimulation) findUnfinishedHistoryWork() string {
	newest := s.getNewest()
	if newest.IsDeleted {
		return ""
	}
	if problem := cmp.Or(s.findUnreportedHoldLoss(), s.findFalseCoverageAlarm()); problem != "" {
		return problem
	}
	if problem := s.findUnfinishedConsumerWork(); problem != "" {
		return problem
	}
	if s.id != ids.DefaultLog {
		if problem := s.findUndeletedFiles(); problem != "" {
			return problem
		}
	}
	for _, member := range newest.Members {
		n := s.getNode(s.getMemberHost(member.ID))
		if problem := cmp.Or(n.findUnreleasedLog(&member), n.findMissingHistory(&member)); problem != "" {
			return member.Name + " " + problem
		}
	}
	if problem := cmp.Or(s.findUnfinishedArchiveWork(), s.findWrongArchiveWindow(), s.findUnrecordedLoss()); problem != "" {
		return problem
	}
	var sharedStart ids.Position
	for _, member := range newest.Members {
		sharedStart = max(sharedStart, s.getNode(s.getMemberHost(member.ID)).first)
	}
	for _, member := range newest.Members {
		if problem := s.getNode(s.getMemberHost(member.ID)).verifyDisk(sharedStart); problem != "" {
			return member.Name + " " + problem
		}
	}
	return ""
}

func (s *logSimulation) findUnfinishedMemberWork(member *topology.Member) string {
	n, tip := s.getNode(s.getMemberHost(member.ID)), s.getNewestTimeline().getTip()
	switch {
	case member.State != topology.StateActive:
		return "is still " + string(member.State)
	case member.Retiring:
		return "is still retiring"
	case n == nil || n.configuration == nil || n.configuration.Epoch != s.getNewest().Epoch || !n.isReadable:
		return "does not serve reads in the newest epoch"
	case n.tip != tip || n.durable != tip || n.saved != tip:
		return fmt.Sprintf("has not converged: its log ends at %+v, the saved log at %+v", n.tip.getEnd(), tip.getEnd())
	case n.core.GetReadView(n.readClock()).Lag.Staleness > time.Second:
		return "reports a staleness of more than a second"
	default:
		return ""
	}
}

// findUnreleasedLog requires that, with every member caught up, only the
// history window is left: in the log, and in files.
func (n *nodeShell) findUnreleasedLog(member *topology.Member) string {
	s, segments := n.sim, n.log.ListSegments()
	isClaimed := func(end ids.Position) bool {
		return slices.ContainsFunc(listClaims(n.configuration, member), func(c claim) bool {
			isAwaited := c == getPolicyClaim(n.configuration) && c.window.Age > 0 // The check waits until that window is empty.
			return !isAwaited && s.isInWindow(n.tip.findPrefix(end), c.window, moment{s.now, n.saved.End().Position}, c.trimOffset)
		})
	}
	if len(segments) > 1 && !isClaimed(segments[1].Position) {
		return fmt.Sprintf("has not released the segment that ends at %+v", segments[1])
	}
	segmentCount := len(segments)
	for _, detached := range n.log.ListDetached() {
		last := n.tip.findPrefix(detached.End.Position)
		if !isClaimed(detached.End.Position) {
			return fmt.Sprintf("has not released the detached range %+v", detached)
		}
		for b := last; b != nil && detached.Contains(b.Start.Position); b = b.parent {
			if b.Kind == record.KindCheckpoint {
				segmentCount++
			}
		}
	}
	if fileCount := len(n.getDisk().listSegmentFiles()); fileCount != segmentCount {
		return fmt.Sprintf("has %d segment files for %d segments", fileCount, segmentCount)
	}
	return ""
}

// verifyDisk rereads the log that every member retains. Damage that it finds
// becomes known to the node, as after a scrub, and must then be repaired.
func (n *nodeShell) verifyDisk(sharedStart ids.Position) string {
	if checksum, err := n.log.Digest(sharedStart, n.tip.End().Position); err != nil || checksum != n.tip.Checksum {
		return fmt.Sprintf("has a log that does not verify: %v", err)
	}
	if from, to, found := n.log.GetDamageAfter(sharedStart); found {
		return fmt.Sprintf("reports damage from position %d to %d", from, to)
	}
	return ""
}

func (s *logSimulation) traceStatus() {
	s.trace(nil, "configuration: %s", s.epochs[len(s.epochs)-1].encoded)
	hosts := placement.Hosts{}
	for _, h := range selectElements(s.listMemberHosts(s.getCluster()), (*host).isRunning) {
		hosts[h.Name] = placement.Host{}
	}
	if step := placement.NewPlanner(&s.getCluster().Cluster, hosts, placement.NewLoad()).PlanLog(&s.getNewest().Configuration); !step.IsSettled() {
		s.trace(nil, "placement: next change %q, waiting for %q", step.Change.Kind, step.WaitingFor)
	}
	for _, h := range s.hosts {
		if n := s.getNode(h); n != nil {
			status := n.getStatus()
			s.trace(h, "status: %+v, primary %+v", status, status.Primary)
		} else if w := h.getWitness(); w != nil {
			s.trace(h, "status: %+v", w.core.GetLogStatus(s.id))
		}
	}
}
