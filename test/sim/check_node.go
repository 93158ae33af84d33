package sim

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// nodeObservation is a node's state after its previous step.
type nodeObservation struct {
	first                 ids.Position
	stored                storedLog
	tip, durable, saved   *batch
	configuration         *topology.View
	epochAtStart          ids.Epoch
	quarantineCount       int
	isReadable, isPrimary bool
	// roleEpoch must be stored before a write, and proposalEpoch is the last in which it proposed a commit set.
	roleEpoch, proposalEpoch ids.Epoch
	// storedIdentity is what was last read from its disk.
	storedIdentity replication.Identity
	// retractedSaved is what the process called saved before it started a discard.
	retractedSaved *batch
	// termBeforeDiscard is the last that it learned while no discard was in progress.
	termBeforeDiscard ids.Term
	// wasJoiningBeforeDiscard is true if it was joining in that configuration.
	wasJoiningBeforeDiscard bool
	// savedSamples holds its saved position at each tick at which that had grown.
	savedSamples []moment
	holdObservation
	// knownHolds is the latest sample that this process must have received.
	knownHolds *holdSample
}

// checkRecovery runs once the log is open. A disk that has not regressed keeps
// every saved batch that it had reported durable.
func (n *nodeShell) checkRecovery() {
	s, disk, state := n.sim, n.getDisk(), n.log.GetState()
	disk.isDeleting = false
	n.epochAtStart, n.first, n.quarantineCount = s.getNewest().Epoch, state.First.Position, n.countQuarantines()
	if n.tip = s.batches[batchKey{state.End.Position, state.LastChecksum}]; n.tip == nil && state.End.Position > 0 {
		s.fail(checkRecovery, "%s recovered a log that ends at %+v, which no primary wrote", n.boot, state.End)
	}
	expected := s.getNewestTimeline().findSavedPrefix(disk.durable, disk.term)
	// A log may be emptied, to be copied anew, by a step that did not finish.
	if member := s.findMember(n.host); !disk.hasRegressed && !n.tip.hasPrefix(expected) && (n.tip != nil || s.isProtected(member) && disk.stored.contains(expected) && !storedLog(n.log.ListDetached()).contains(expected)) {
		s.fail(checkRecovery, "%s recovered its log up to %+v, but %+v was durable and saved", n.boot, state.End, expected.End())
	}
	if !n.tip.hasPrefix(disk.durable) {
		s.count("restart lost log that had been durable")
	}
	disk.durable, n.stored = n.tip, append(n.log.ListDetached(), ids.Range{First: state.First, End: state.End})
	n.observeCopy(true)
	n.checkRecoveredHistory()
	if stored := n.getStatus().Report.Epoch; stored < disk.reportedEpoch && !disk.hasRegressed {
		s.fail(checkEpochs, "%s starts in epoch %d, and its predecessor reported epoch %d", n.boot, stored, disk.reportedEpoch)
	}
}

// checkStoredEpoch runs when a request that changes log starts. The disk must have the node's member
// ID, and the last epoch that changed the term or the commit set or ended a proposal, unless it has refused them.
func (n *nodeShell) checkStoredEpoch() {
	member := n.core.GetIdentity().Member
	isStored := func() bool {
		stored := n.storedIdentity
		return stored.Member == member && stored.Configuration != nil && stored.Configuration.Epoch >= n.roleEpoch
	}
	if n.hasIdentityError || isStored() {
		return
	}
	var err error
	n.storedIdentity, err = n.getDisk().readIdentity()
	if err != nil && n.replica.hasFlippedBit() {
		return
	}
	if !isStored() {
		n.sim.fail(checkEpochs, "%s writes log as member %d before it has stored epoch %d; it has stored %+v (error: %v)",
			n.boot, member, n.roleEpoch, n.storedIdentity, err)
	}
}

func (n *nodeShell) observeReportedEpoch() {
	if !n.hasIdentityError {
		n.getDisk().reportedEpoch = n.getStatus().Report.Epoch
	}
}

func (n *nodeShell) checkState() {
	s, state, view := n.sim, n.log.GetState(), n.core.GetReadView(n.readClock())
	n.observeConfiguration(view.IsPrimary)
	if n.core.IsMember() {
		n.checkMembership("calls its membership confirmed")
	}
	previous := n.tip
	n.observeLog(state)
	n.observeFreeSpace()
	if view.Saved != n.saved.getEnd() || !n.tip.hasPrefix(n.saved) {
		if view.Saved.Position < n.saved.getEnd().Position && n.tip.hasPrefix(n.saved) {
			n.retractedSaved, n.savedSamples = n.saved, nil
		}
		if n.saved = n.tip.findPrefix(view.Saved.Position); n.saved.getEnd() != view.Saved {
			s.fail(checkSavedLog, "%s calls %+v saved, which is not in its log; that ends at %+v", n.boot, view.Saved, state.End)
		}
		if n.saved != nil {
			s.recordSaved(n, n.saved)
		}
	}
	n.observeCopy(!n.tip.hasPrefix(previous))
	n.checkInvariant()
	n.checkStaleness(&view)
	n.checkReadable(&view)
}

func (n *nodeShell) observeConfiguration(isPrimary bool) {
	s, current := n.sim, n.core.GetView()
	if current == n.configuration && isPrimary == n.isPrimary {
		return
	}
	if n.configuration != nil && current.Epoch < n.configuration.Epoch {
		s.fail(checkEpochs, "%s went from epoch %d back to %d", n.boot, n.configuration.Epoch, current.Epoch)
	}
	s.checkConfiguration(n.process, current)
	if previous := n.configuration; previous != nil && current.Epoch > previous.Epoch &&
		(previous.Term != current.Term || !slices.Equal(previous.CommitSet, current.CommitSet) || n.proposalEpoch == previous.Epoch) {
		n.roleEpoch = current.Epoch
	}
	// The Attach that starts a discard may also bring the epoch of the resync.
	if member := current.FindMemberByName(n.host.Name); member != nil && member.State == topology.StateJoining {
		n.wasJoiningBeforeDiscard = true
	}
	if end := n.log.GetState().End; end.Position == 0 || n.getStatus().Report.End == end {
		member := current.FindMemberByName(n.host.Name)
		n.termBeforeDiscard, n.wasJoiningBeforeDiscard = current.Term, member != nil && member.State == topology.StateJoining
	}
	n.observeReportedEpoch()
	n.getDisk().term = max(n.getDisk().term, n.termBeforeDiscard)
	if n.configuration, n.isPrimary = current, isPrimary; !isPrimary {
		return
	}
	for _, standby := range n.getStatus().Primary.Standbys {
		if current.FindMember(standby.Member) == nil {
			s.fail(checkHolds, "%s keeps a hold for %s, which is not a member in epoch %d", n.boot, standby.Name, current.Epoch)
		}
	}
}

func (n *nodeShell) observeLog(state wal.State) {
	s, previous := n.sim, n.tip
	if state.End.Position != n.tip.getEnd().Position || n.tip != nil && state.LastChecksum != n.tip.Checksum {
		if known := s.batches[batchKey{state.End.Position, state.LastChecksum}]; known != nil || state.End.Position == 0 {
			n.tip = known
		} else {
			n.recordSealedBatches(state.End.Position)
		}
		if n.checkLogChange(previous); n.tip == nil && previous != nil && storedLog(n.log.ListDetached()).contains(previous) {
			n.getDisk().lastDurable = previous // Detach has flushed it within this step.
		}
	}
	if state.Durable == state.First {
		n.durable = nil
	} else if state.Durable != n.durable.getEnd() {
		n.durable = n.tip.findPrefix(state.Durable.Position)
	}
	disk := n.getDisk()
	if n.durable != disk.durable && n.durable != nil && n.durable.hasPrefix(disk.durable) {
		disk.writtenIn = n.getEpoch()
	}
	disk.durable = n.durable
	if tip := s.getNewestTimeline().getTip(); disk.hasRegressed && tip != nil && n.isReadable && n.durable.hasPrefix(tip) &&
		isActive(s.findMember(n.host)) && !n.replica.hasFlippedBit() {
		s.count("node with a lost, old or damaged disk caught up")
		disk.hasRegressed = false
	}
	if state.First.Position > n.first && previous != nil {
		n.checkRelease(state.First.Position)
	}
	n.observeStoredLog(state)
	n.first = state.First.Position
}

// recordSealedBatches adds to the tree what the node has appended in this step.
// Those batches are not flushed yet, so they are read from memory.
func (n *nodeShell) recordSealedBatches(end ids.Position) {
	s := n.sim
	data, err := n.log.Read(nil, n.tip.getEnd().Position, end, int(end))
	if err != nil {
		s.fail(checkSavedLog, "%s has new batches that no primary sealed, and they cannot be read: %v", n.boot, err)
	}
	for sealed, err := range record.Batches(data) {
		if err != nil {
			s.fail(checkSavedLog, "%s sealed an invalid batch: %v", n.boot, err)
		}
		if author := s.getConfiguration(ids.Epoch(sealed.Term)).Primary(); s.findOpening(author) != n {
			s.fail(checkSavedLog, "%s sealed a batch of term %d, whose primary is %+v", n.boot, sealed.Term, author)
		}
		s.writeRate.addBytes(s.now, len(sealed.Bytes))
		added := &batch{Batch: sealed, parent: n.tip, sealedAt: s.now}
		if n.tip != nil {
			added.depth = n.tip.depth + 1
		}
		n.tip, s.batches[batchKey{sealed.End().Position, sealed.Checksum}] = added, added
	}
}

func (n *nodeShell) checkLogChange(previous *batch) {
	s := n.sim
	switch {
	case n.tip == nil:
		s.count("log was emptied")
		n.checkDiscard(previous)
		n.checkQuarantine()
	case !n.tip.hasPrefix(previous):
		s.count("log was truncated")
		_, isCutAtDamage := n.replica.destroyed.Union(n.replica.flippedSegments).Find(n.tip.End().Position)
		isCutAtDamage = isCutAtDamage || n.replica.isCutAtFlippedEntry(previous, n.tip)
		isDamaged := n.replica.hasUnrepairedFault() && (n.wasJoiningBeforeDiscard || isCutAtDamage) && n.countQuarantines() > n.quarantineCount && !n.isInCommitSet(s.getNewest())
		if !isDamaged && !n.tip.hasPrefix(s.getNewestTimeline().findSavedPrefix(previous, n.termBeforeDiscard)) {
			s.fail(checkSavedLog, "%s truncated saved records after %+v", n.boot, n.tip.End())
		}
		n.checkQuarantine()
	default:
		n.checkMembership("stored log")
	}
}

// checkMembership requires that the node is a member in a configuration that
// is no older than its process.
func (n *nodeShell) checkMembership(action string) {
	if n.configuration == nil || n.configuration.Epoch < n.epochAtStart {
		n.sim.fail(checkNonMembers, "%s %s before it knew epoch %d, in which it started", n.boot, action, n.epochAtStart)
	}
	if member := n.configuration.FindMember(n.core.GetIdentity().Member); member == nil || member.Address != n.host.Address {
		n.sim.fail(checkNonMembers, "%s %s, and is not a member in epoch %d", n.boot, action, n.configuration.Epoch)
	}
}

func (n *nodeShell) checkReadable(view *readview.View) {
	wasReadable := n.isReadable
	if n.isReadable = view.CheckRequest(&wire.ReadRequest{}) == nil; !n.isReadable {
		return
	}
	n.checkMembership("serves reads")
	t := n.sim.findTimeline(n.configuration.Term)
	if savedAt, found := t.findSavingTime(view.Saved.Offset); !wasReadable && found && savedAt < n.startedAt {
		n.sim.fail(checkReads, "%s serves reads without offset %d, which was saved before it started", n.boot, view.Saved.Offset)
	}
	if n.saved != nil && !t.contains(n.saved) {
		n.sim.fail(checkReads, "%s knows of the override in term %d, and serves log from before it up to %+v", n.boot, t.forcedTerm, view.Saved)
	}
}

// checkShipTarget runs when the node takes a frame to send.
func (n *nodeShell) checkShipTarget(end *linkEnd) {
	if address := end.link.Peer.Address; address != "" {
		if member := n.core.GetConfiguration().FindMemberByName(end.link.Peer.Name); member == nil || member.Address != address {
			n.sim.fail(checkNonMembers, "%s sends to %s, which is not a member in its epoch", n.boot, address)
		}
	}
}

func (n *nodeShell) isInCommitSet(configuration *topology.View) bool {
	return slices.ContainsFunc(configuration.CommitSet, func(entry topology.Process) bool { return n.sim.findOpening(entry) == n })
}

// checkInvariant is the invariant of package replication, for this node.
func (n *nodeShell) checkInvariant() {
	s := n.sim
	newest, saved := s.getNewest(), s.getNewestTimeline().getTip()
	if n.isInCommitSet(newest) && !n.tip.hasPrefix(saved) {
		s.fail(checkInvariant, "%s is in the commit set of epoch %d, and its log ends at %+v without the saved batch that ends at %+v",
			n.boot, newest.Epoch, n.tip.getEnd(), saved.End())
	}
}

// checkDurability runs when tip is first called saved. The processes of the
// commit set, running or not, must by then have flushed it.
func (s *logSimulation) checkDurability(claimant *nodeShell, tip *batch) {
	for _, entry := range claimant.configuration.CommitSet {
		if n := s.findOpening(entry); n == nil || !n.durable.hasPrefix(tip) {
			s.fail(checkDurable, "%s calls %+v saved, but member %d (boot ID %q) of its commit set has not flushed that",
				claimant.boot, tip.End(), entry.Member, entry.Boot)
		}
	}
	s.checkCommitSet()
}

// checkCommitSet runs whenever the saved log or the configuration changes.
func (s *logSimulation) checkCommitSet() {
	for _, entry := range s.getNewest().CommitSet {
		if n := s.findOpening(entry); n != nil && !n.hasEnded {
			n.checkInvariant()
		}
	}
}

func (n *nodeShell) checkStaleness(view *readview.View) {
	s := n.sim
	if view.Lag.Staleness == wire.UnknownStaleness || n.saved == nil {
		return
	}
	// The bound is measured on two clocks, and is as wrong as their rates are.
	tolerance := 2 * s.now * time.Duration(s.maxDriftPPM) / 1e6
	savedAt, found := s.findTimeline(n.saved.Term).findSavingTime(view.Saved.Offset)
	if found && s.now-savedAt > view.Lag.Staleness+tolerance {
		s.fail(checkStaleness, "%s reports a staleness of %v, but lacks offset %d, which was saved %v ago",
			n.boot, view.Lag.Staleness, view.Saved.Offset, s.now-savedAt)
	}
}

// checkBackgroundError fails on an error that no injected fault explains. The
// real shell logs it and goes on.
func (n *nodeShell) checkBackgroundError(err error) {
	if err != nil && !n.hasEnded && !n.hasSeenFailure() && !isNoSpace(err) && !errors.Is(err, wal.ErrDamaged) {
		n.sim.fail(checkNoHalt, "background work of %s failed: %v", n.boot, err)
	}
}

// readIdentity returns what the metadata file has for the replica, which may be nothing.
func (d *diskLog) readIdentity() (identity replication.Identity, err error) {
	var values wal.MetadataValues
	d.inspect(func() { values, err = wal.ReadMetadata(d.memory, dataDirectory) })
	if stored := values[wal.FormatLogKey(d.id)]; stored != nil {
		err = json.Unmarshal(stored, &identity)
	}
	return identity, err
}
