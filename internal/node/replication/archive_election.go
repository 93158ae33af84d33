package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// electionDelay lets the nodes report before the first choice, and bounds how often a failing store changes it.
	electionDelay = 500 * time.Millisecond
	// maxUploaderLag is how far behind the primary an uploader may be, if a better node exists.
	maxUploaderLag = 2 * time.Second
	// uploadStallTimeout without an answer from the store counts as a failure.
	uploadStallTimeout = 30 * time.Second
	// A node that failed while the store worked ranks last for a time that doubles, up to maxUploadPenalty.
	minUploadPenalty = 2 * time.Second
	maxUploadPenalty = 5 * time.Minute
	// secondUploaderMemory is how long status reports segments that another process stored first.
	secondUploaderMemory = 10 * time.Minute
)

// archiveLead is the primary's part in the archive. Safety never depends on its election:
// any number of nodes may upload at once.
type archiveLead struct {
	generation ids.Epoch
	startedAt  time.Time
	// extent is nil while it is unknown. Until isExtentCurrent, it is from an earlier term.
	extent          *wire.ArchiveExtent
	isExtentCurrent bool
	// extentEpoch is the latest epoch whose windows an uploader has applied to extent.
	extentEpoch ids.Epoch
	// uploader was elected at electedAt. It is 0 if there is none.
	uploader     ids.MemberID
	electedAt    time.Time
	progress     uint64
	progressedAt time.Time
	// failure is empty only while the uploader reaches the store, or has yet to try.
	failure      wire.ArchiveFailure
	failures     map[ids.MemberID]uploadFailure
	duplicatedAt time.Time
	// The last segment, which starts at checkpoint, had no record at emptyAt. visitedAt is when that was last reviewed.
	checkpoint         ids.Point
	emptyAt, visitedAt time.Time
}

// uploadFailure is the last failure of one uploader.
type uploadFailure struct {
	at      time.Time
	penalty time.Duration
}

// archivePeer is the primary's view of one standby's use of the archive.
type archivePeer struct {
	archiveReport wire.ArchiveReport
	// orderedOn was last sent sentOrder.
	orderedOn *Link
	sentOrder wire.ArchiveOrder
}

// uploaderCandidate is a member that can reach a store now.
type uploaderCandidate struct {
	member *topology.Member
	report *wire.ArchiveReport
	// stored is the log that it could upload.
	stored ids.RangeSet
	isLate bool
}

func (s *standby) handleArchiveReport(report *wire.ArchiveReport) {
	if s.archiveReport = *report; report.ID != "" || report.Access.Fault == wire.ArchiveNoAccess {
		s.archiveID = report.ID
	}
}

// leadArchive runs before the plan is updated.
func (p *primary) leadArchive(now time.Time) {
	node, configuration := p.node, p.node.GetConfiguration()
	if p.archive.startedAt.IsZero() || p.archive.generation != configuration.Archive.Generation {
		p.archive = archiveLead{generation: configuration.Archive.Generation, startedAt: now, extent: node.archive.order.Extent, failures: map[ids.MemberID]uploadFailure{}}
	}
	if configuration.Policy.Archive.URL == "" {
		return
	}
	if p.finishIdleSegment(now); node.halted {
		return
	}
	if p.isSavedKnown() && configuration.Archive.ID != "" {
		p.observeUploader(now)
		p.electUploader(now)
	}
	node.archive.terms = node.log.GetState().Terms
	node.handleArchiveOrder(now, new(p.makeArchiveOrder(node.member.ID)))
	for _, s := range p.standbys {
		if order := p.makeArchiveOrder(s.member.ID); s.attached && (s.link != s.orderedOn || order != s.sentOrder) {
			s.orderedOn, s.sentOrder = s.link, order
			s.link.send(&order)
		}
	}
}

func (p *primary) makeArchiveOrder(member ids.MemberID) wire.ArchiveOrder {
	a := &p.archive
	order := wire.ArchiveOrder{Generation: a.generation, Extent: a.extent}
	if member == a.uploader {
		order.Assignment, order.KeepFrom = max(1, p.node.getStamp(a.electedAt)), p.plan.Find(topology.ArchiveHolder).KeepFrom
		order.Epoch = p.node.getEpoch()
	}
	return order
}

// finishIdleSegment ends a segment whose oldest record would otherwise wait for longer than archive_interval.
func (p *primary) finishIdleSegment(now time.Time) {
	node, a := p.node, &p.archive
	checkpoint := node.log.GetState().LastCheckpoint
	if checkpoint != a.checkpoint {
		a.emptyAt = a.visitedAt
	}
	if a.checkpoint, a.visitedAt = checkpoint, now; checkpoint.Offset == p.sequencer.end.Offset {
		a.emptyAt = now
		return
	}
	if now.Sub(a.emptyAt) < node.getPolicy().Archive.GetInterval()-2*maintenanceInterval || p.refusal != nil || p.sequencer.producers == nil {
		return
	}
	if p.sealBatch(now); node.halted || node.log.GetState().LastCheckpoint != checkpoint {
		return
	}
	if err := p.sequencer.writeCheckpoint(now); err != nil {
		node.halt(now, fmt.Errorf("append a checkpoint: %w", err))
		return
	}
	a.emptyAt = now
	node.requestFlush()
	p.wakeWaitSet()
}

func (p *primary) listUploaderCandidates() (candidates []uploaderCandidate) {
	node := p.node
	add := func(candidate uploaderCandidate) {
		if report := candidate.report; report.Generation == p.archive.generation && report.ID != "" && report.Access.Fault == "" {
			candidates = append(candidates, candidate)
		}
	}
	own := node.describeHolding()
	add(uploaderCandidate{member: node.member, report: &node.archive.report, stored: own.Ranges.Union(ids.NewSuffix(own.Tail))})
	for _, s := range p.standbys {
		if s.attached && s.isShippable() && s.ack.Received != s.ack.First {
			add(uploaderCandidate{member: s.member, report: &s.archiveReport, stored: s.holding.Ranges.Union(ids.NewSuffix(s.getTail())), isLate: s.ack.Staleness > maxUploaderLag})
		}
	}
	return candidates
}

// observeUploader takes the uploader's results. A failure ends its assignment.
func (p *primary) observeUploader(now time.Time) {
	a, report := &p.archive, &p.node.archive.report
	if s := p.findStandby(a.uploader); s != nil {
		report = &s.archiveReport
	}
	if a.uploader == 0 {
		return
	}
	isCurrent := report.Generation == a.generation && report.Assignment == p.makeArchiveOrder(a.uploader).Assignment
	if isCurrent && report.Extent != nil {
		a.extentEpoch = max(a.extentEpoch, report.Epoch)
	}
	if extent := report.Extent; isCurrent && extent != nil && extent != a.extent {
		if a.isExtentCurrent && extent.DuplicateCount > max(a.extent.DuplicateCount, 1) { // Its predecessor may have been committing one.
			a.duplicatedAt = now
		}
		if a.isExtentCurrent && extent.End.Position > a.extent.End.Position && now.Sub(a.electedAt) > a.failures[a.uploader].penalty {
			delete(a.failures, a.uploader)
		}
		a.extent, a.isExtentCurrent, a.progressedAt, a.failure = extent, true, now, wire.ArchiveFailure{}
	}
	if isCurrent && report.Progress != a.progress {
		a.progress, a.progressedAt = report.Progress, now
	}
	switch {
	case isCurrent && report.Upload.Fault != "":
		a.recordFailure(now, report.Upload, minUploadPenalty)
	case report.Access.Fault != "":
		a.recordFailure(now, report.Access, minUploadPenalty)
	case now.Sub(a.progressedAt) > uploadStallTimeout:
		a.recordFailure(now, wire.ArchiveFailure{Fault: wire.ArchiveUnreachable, Message: fmt.Sprintf("the store has not answered for %v", uploadStallTimeout)}, 2*uploadStallTimeout)
	}
}

// recordFailure adds no penalty during an outage, which says nothing about the node.
func (a *archiveLead) recordFailure(now time.Time, failure wire.ArchiveFailure, minPenalty time.Duration) {
	penalty := a.failures[a.uploader].penalty
	if a.failure.Fault == "" {
		penalty = min(max(2*penalty, minPenalty), maxUploadPenalty)
	}
	a.failures[a.uploader] = uploadFailure{now, penalty}
	a.failure, a.uploader = failure, 0
}

// explainLackOfUploader prefers a failure of the store to one node's lack of credentials.
func (p *primary) explainLackOfUploader() wire.ArchiveFailure {
	failure := p.node.archive.report.Access
	for _, s := range p.standbys {
		if access := s.archiveReport.Access; failure.Fault == wire.ArchiveNoAccess && access.Fault != "" {
			failure = access
		}
	}
	return failure
}

// electUploader prefers a node that has not failed lately, has the log that the archive lacks, and delays no commit.
func (p *primary) electUploader(now time.Time) {
	a, configuration := &p.archive, p.node.GetConfiguration()
	candidates := slices.DeleteFunc(p.listUploaderCandidates(), func(c uploaderCandidate) bool { return c.report.ID != configuration.Archive.ID })
	if !slices.ContainsFunc(candidates, func(c uploaderCandidate) bool { return c.member.ID == a.uploader }) {
		a.uploader = 0
	}
	if len(candidates) == 0 {
		a.failure = cmp.Or(p.explainLackOfUploader(), a.failure)
		if a.isExtentCurrent && a.failure.Fault == "" {
			a.failure = wire.ArchiveFailure{Fault: wire.ArchiveNoAccess, Message: "no reachable node has access to it"}
		}
		return
	}
	// While the store fails, the nodes take turns, and each keeps its turn until it has a result.
	isFailing := a.failure.Fault != ""
	if now.Sub(a.electedAt) < electionDelay || isFailing && a.uploader != 0 {
		return
	}
	lacking := ids.NewSuffix(p.node.log.GetState().First)
	if a.extent != nil {
		from := ids.Point{Position: min(a.extent.Expired.Position, p.plan.Find(topology.ArchiveHolder).KeepFrom)}
		lacking = ids.NewSuffix(from).Subtract(a.extent.Ranges).Subtract(a.extent.Cold)
	}
	rank := func(c uploaderCandidate) []int64 {
		failure := a.failures[c.member.ID]
		recency := countIf(c.member.ID != a.uploader && now.Sub(failure.at) < failure.penalty)
		if isFailing {
			recency = -int64(min(now.Sub(failure.at), maxUploadPenalty))
		}
		return []int64{
			recency,
			lacking.Subtract(c.stored).CountBytes(),
			countIf(c.isLate),
			countIf(c.member == p.node.member) + countIf(configuration.IsInCommitSet(c.member.ID)),
			countIf(c.member.ID != a.uploader),
			countIf(c.member.Site != p.node.member.Site),
		}
	}
	best := slices.MinFunc(candidates, func(left, right uploaderCandidate) int { return slices.Compare(rank(left), rank(right)) })
	if best.member.ID != a.uploader {
		p.node.logger.Info("elected the archive's uploader", "node", best.member.Name)
		a.uploader, a.electedAt, a.progressedAt = best.member.ID, now, now
	}
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// findArchiveConfirmation chooses the store that the most nodes reach. The archive begins with
// the policy's window or the primary's log, whichever is longer, unless it has inherited older log.
func (p *primary) findArchiveConfirmation(now time.Time) (topology.Change, bool) {
	configuration, candidates := p.node.GetConfiguration(), p.listUploaderCandidates()
	isEarly := len(candidates) < len(configuration.Members) && now.Sub(p.archive.startedAt) < electionDelay
	if configuration.Policy.Archive.URL == "" || configuration.Archive.ID != "" || len(candidates) == 0 || isEarly {
		return topology.Change{}, false
	}
	counts := map[topology.ArchiveID]int{}
	for _, candidate := range candidates {
		counts[candidate.report.ID]++
	}
	best := slices.MinFunc(candidates, func(left, right uploaderCandidate) int {
		return cmp.Or(cmp.Compare(counts[right.report.ID], counts[left.report.ID]), cmp.Compare(left.stored.GetFirst().Offset, right.stored.GetFirst().Offset))
	})
	var start ids.Offset
	if len(configuration.Archive.Ancestors) == 0 {
		window := retention.Claim{p.plan.Find(p.node.member.ID).Windows[0]}
		start = min(window.Select(p.plan.Owed).GetFirst().Offset, p.node.log.GetState().First.Offset)
	}
	return topology.Change{
		Kind: topology.KindConfirmArchive, Value: string(best.report.ID), Offset: start,
		Reason: fmt.Sprintf("%d of %d nodes reach it", counts[best.report.ID], len(configuration.Members)),
	}, true
}

func (p *primary) getArchiveStatus(now time.Time) *wire.ArchiveStatus {
	node, a := p.node, &p.archive
	if node.getPolicy().Archive.URL == "" || a.generation != node.GetConfiguration().Archive.Generation {
		return nil
	}
	hold := p.findArchiveHold()
	status := &wire.ArchiveStatus{
		Extent: a.extent, HeldBytes: measureDistance(max(hold, node.log.GetState().First.Position), node.saved.Position), Failure: a.failure,
		HasSecondUploader: !a.duplicatedAt.IsZero() && now.Sub(a.duplicatedAt) < secondUploaderMemory,
	}
	if start := node.log.FindSegmentStart(hold); start.Offset < node.saved.Offset {
		status.Lag = now.Sub(a.emptyAt)
		if next, isFinished := node.log.FindSegmentAfter(start.Position); isFinished || a.emptyAt.IsZero() {
			status.Lag = node.ages.measureAge(now, max(next.Position, 1)-1)
		}
	}
	if uploader := node.GetConfiguration().FindMember(a.uploader); uploader != nil {
		status.Uploader = uploader.Name
	} else if len(p.listUploaderCandidates()) == 0 {
		status.Failure = cmp.Or(p.explainLackOfUploader(), status.Failure)
	}
	return status
}
