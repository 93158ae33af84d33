package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxDeferral is how long a blocked primary keeps new appends, unsequenced,
// before it refuses them. Most blocks end sooner, and the appends then proceed
// at once instead of after a client's backoff.
const maxDeferral = time.Second

// maxEarlySequencing is the age of a term up to which its appointment shows that the witnesses can commit.
const maxEarlySequencing = 200 * time.Millisecond

// suggestStandby says how the log gets another standby. A new node gets no replica unless the placement needs it.
func (p *primary) suggestStandby() string {
	command := "epochlog standby add"
	if configuration := p.node.GetConfiguration(); !configuration.GetPlacement().IsAll {
		command = "epochlog log place " + configuration.Name + " --replicas SITE=COUNT"
	}
	if siteCount := p.node.getPolicy().SyncSites; siteCount > 1 {
		return fmt.Sprintf("the set must span sync_sites = %d sites; start a standby, add one with `%s`, "+
			"or lower the guarantee with `epochlog policy set sync_sites` or `sync_standbys`", siteCount, command)
	}
	return "start one, add one with `" + command + "`, or lower the guarantee with `epochlog policy set sync_standbys`"
}

// refusalState says whether the primary is blocked.
type refusalState struct {
	// refusal is why appends cannot be sequenced, or nil.
	refusal      *wire.Error
	blockedSince time.Time
	// maySequence is true without a refusal, and also while isFinishingFailover.
	maySequence bool
	// hasSentMarker is true from the event after that in which isFinishingFailover became true.
	hasSentMarker bool
	// deferred holds the appends that wait for the block to end.
	deferred []Request
	admissionState
}

// updateRefusal decides whether appends can be sequenced, and settles the
// deferred ones accordingly.
func (p *primary) updateRefusal(now time.Time) {
	previous := p.refusal
	p.refusal = p.findRefusal(now)
	isEarly := p.isFinishingFailover(now)
	if isEarly && !p.hasSentMarker {
		// The candidate is sent the start marker when this event ends, and sequencing the backlog takes milliseconds.
		p.node.startNextEvent(func(now time.Time) {
			if p.hasSentMarker = true; p == p.node.primary {
				p.updateRefusal(now)
			}
		})
	}
	p.maySequence = p.refusal == nil || isEarly && p.hasSentMarker
	switch {
	case p.refusal == nil && previous != nil:
		p.node.logger.Info("accepting writes", "blocked_for", now.Sub(p.blockedSince))
	case p.refusal != nil && previous == nil:
		p.node.logger.Warn("not accepting writes", "reason", p.refusal.Message)
		p.blockedSince = now
	case p.refusal != nil && now.Sub(p.blockedSince) >= maxDeferral:
		p.refuseDeferred(p.refusal)
	}
	p.reviewQueue(now)
	if p.maySequence {
		deferred := p.deferred
		p.deferred = nil
		for index := range deferred {
			p.node.Submit(now, &deferred[index])
		}
	}
}

// isFinishingFailover reports whether a new primary has the standbys for its first commit set. The
// witnesses have just appointed it, so appends are replicated while that set is prepared and proposed,
// and are saved as soon as it is committed. If it never is, they wait like any append in flight.
func (p *primary) isFinishingFailover(now time.Time) bool {
	return !p.isRestart && !p.isSavedKnown() && now.Sub(p.startedAt) < maxEarlySequencing &&
		p.checkSpace() == nil && p.checkLoading() == nil && !p.lacksStandbys() && !p.lacksSites &&
		!slices.ContainsFunc(p.selected, func(process topology.Process) bool { return !p.findStandby(process.Member).isServing(now, process) })
}

func (p *primary) refuseDeferred(refusal *wire.Error) {
	for index := range p.deferred {
		p.node.refuseAppend(&p.deferred[index], refusal)
	}
	p.deferred = nil
}

func (p *primary) findRefusal(now time.Time) *wire.Error {
	if refusal := p.checkSpace(); refusal != nil {
		return refusal
	}
	return p.checkReplication(now)
}

// checkReplication returns why appends could not be saved even with free space, or nil.
func (p *primary) checkReplication(now time.Time) *wire.Error {
	if conflict := p.node.peers.GetConflict(); conflict != nil {
		return wire.NewError(wire.CodeUnavailable, "a separate override began term %d, and a majority of the witnesses has not confirmed term %d since", conflict.ForcedTerm, p.term)
	}
	if refusal := p.checkWaitSet(now); refusal != nil {
		return refusal
	}
	return p.checkLoading()
}

// checkLoading returns a refusal until the primary has read what it needs from its own log.
func (p *primary) checkLoading() *wire.Error {
	if p.kindGuard.IsClassifying() {
		return wire.NewError(wire.CodeUnavailable, "the primary is reading its first record, to learn the kind of its log")
	}
	if p.sequencer.producers == nil {
		return wire.NewError(wire.CodeUnavailable, "the primary is loading its deduplication table, or repairing the log that holds it")
	}
	return nil
}

// checkSpace returns a refusal if the disk of the primary, or of a standby that
// has no better replacement, is down to its reserve.
func (p *primary) checkSpace() *wire.Error {
	name := p.node.self.Name
	if p.node.log.GetFreeBytes() > 0 {
		index := slices.IndexFunc(p.selected, func(process topology.Process) bool { return p.findStandby(process.Member).isFull() })
		if index < 0 {
			return nil
		}
		name = p.findStandby(p.selected[index].Member).member.Name
	}
	if p.node.log.HasLargerLog() {
		return wire.NewError(wire.CodeDiskFull, "the disk of %s is full down to its reserve, and another log is larger than this one; "+
			"`epochlog log list` shows which to shorten or move", name)
	}
	remedy := "`epochlog standby remove`, `epochlog trim` or `epochlog policy set history_bytes`"
	if p.node.GetConfiguration().LogKind == topology.LogKindPostgres {
		remedy = "`epochlog standby remove` or `epochlog postgres trim`"
	}
	if p.node.getPolicy().Archive.URL != "" {
		remedy += "; if the log is held for the archive, repair the store, start the member that has the log which it lacks, or run `epochlog archive release`"
	}
	return wire.NewError(wire.CodeDiskFull, "the disk of %s is full down to its reserve; free log with %s", name, remedy)
}

// checkWaitSet returns a refusal if a process that cannot be dropped from the
// wait set is not serving.
func (p *primary) checkWaitSet(now time.Time) *wire.Error {
	for _, entry := range p.waitSet {
		isFixed := p.proposal != nil || slices.Contains(p.node.GetConfiguration().CommitSet, entry.process)
		if !isFixed || entry.standby.isServing(now, entry.process) {
			continue
		}
		remedy := "no other standby can replace it yet; " + p.suggestStandby()
		hasCandidate := len(p.waitSet) >= len(p.node.GetConfiguration().CommitSet)
		if p.proposal != nil || hasCandidate && !p.canWitnessesCommit(now) {
			remedy = "its replacement waits for a majority of the witnesses"
		} else if hasCandidate {
			remedy = "its replacement is catching up"
		}
		return wire.NewError(wire.CodeUnavailable, "the synchronous set is not met: %s %s, and %s",
			entry.standby.member.Name, entry.standby.describeFault(entry.process), remedy)
	}
	if p.lacksStandbys() {
		return wire.NewError(wire.CodeUnavailable, "the synchronous set is not met: sync_standbys is %d, and too few standbys can enter it; %s",
			p.node.getPolicy().SyncStandbys, p.suggestStandby())
	}
	if p.lacksSites {
		remedy := "no standby in another site can enter it yet; " + p.suggestStandby()
		if !p.isCommitSet(p.selected) {
			remedy = "a standby in another site enters it once that has caught up and a majority of the witnesses is reachable"
		}
		return wire.NewError(wire.CodeUnavailable, "the synchronous set is not met: it spans fewer sites than sync_sites = %d, and %s",
			p.node.getPolicy().SyncSites, remedy)
	}
	return nil
}

// lacksStandbys reports whether sync_standbys was raised, and writes do not wait for that many standbys yet.
func (p *primary) lacksStandbys() bool { return len(p.selected) < p.node.getPolicy().SyncStandbys }

func (n *Node) newNotPrimaryError() *wire.Error {
	switch {
	case n.isRemoved():
		return wire.NewError(wire.CodeRemoved, "%s", n.explainNonMembership())
	case len(n.location.Members) == 0 || n.location.Members[0].Name == n.self.Name:
		return wire.NewError(wire.CodeNotPrimary, "%s is not the primary, and knows of no running one", n.self.Name)
	default:
		return wire.NewError(wire.CodeNotPrimary, "%s is not the primary; in term %d that is %s at %s",
			n.self.Name, n.GetConfiguration().Term, n.location.Members[0].Name, n.location.Members[0].Address)
	}
}

// startNextEvent runs event soon, after the host has taken the output of the current one.
func (n *Node) startNextEvent(event func(now time.Time)) {
	n.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: true,
		run:      func(*Disk) error { return nil },
		complete: func(now time.Time, _ error) { event(now) },
	})
}
