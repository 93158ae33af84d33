package archiver

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// Member is the primary's view of one node.
type Member struct {
	*topology.Member
	Report wire.ArchiveReport
	// Stored is the log that it could upload. It is empty if the node is not following the primary.
	Stored ids.RangeSet
	// Tail is the end of its finished segments.
	Tail ids.Position
	Lag  time.Duration
	// IsDetached is true if Report is from a link that has ended.
	IsDetached bool
}

// Cluster is the primary's view of all nodes.
type Cluster struct {
	Configuration *topology.Configuration
	// Members starts with the primary.
	Members []Member
	// Plan, Log and Saved are the primary's.
	Plan  *retention.Plan
	Log   Log
	Saved ids.Point
	// Version is the active cluster version.
	Version version.Cluster
}

// findPlaintextEnd returns the topology.Archive.PlaintextEnd to record, or nil. It holds if every uploader has the key from now on.
func (c *Cluster) findPlaintextEnd() *ids.Offset {
	if !c.Configuration.NeedsPlaintextEnd() || !version.GatePlaintextEnd.IsOpen(c.Version) {
		return nil
	}
	return new(c.Log.GetState().End.Offset)
}

// getKeepFrom returns the position from which the archive must not expire log.
func (c *Cluster) getKeepFrom() ids.Position {
	if assignment := c.Plan.Find(topology.ArchiveHolder); assignment != nil {
		return assignment.KeepFrom
	}
	return 0
}

// findFirstHeldOffset returns where the log starts on the members with the shortest window, which have released
// none since archive_url was set. It returns 0 if no such member follows the primary.
func (c *Cluster) findFirstHeldOffset() ids.Offset {
	policyFirst, ownFirst := ids.UnboundedOffset, ids.Offset(0)
	for _, m := range c.Members {
		if len(m.Stored) == 0 || m.State != topology.StateActive || m.WindowsEpoch > max(c.Configuration.Archive.Generation, 1) {
			continue
		}
		if first := m.Stored.GetFirst().Offset; m.History == nil {
			policyFirst = min(policyFirst, first)
		} else {
			ownFirst = max(ownFirst, first)
		}
	}
	if policyFirst == ids.UnboundedOffset {
		return ownFirst
	}
	return policyFirst
}

// refuseForeignExtent turns a report of objects beyond the primary's log into a failure. Only the primary can tell
// that they are of another log, since any other uploader may lag.
func (c *Cluster) refuseForeignExtent(report *wire.ArchiveReport) *wire.ArchiveReport {
	if report.Extent == nil || report.Extent.End.Position <= c.Log.GetState().End.Position {
		return report
	}
	refused := *report
	refused.Extent, refused.Upload = nil, describeFailure(archive.NewForeignLogError(report.Extent.End.Offset))
	return &refused
}

// listCandidates returns the members that reach a store now.
func (c *Cluster) listCandidates() []Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m Member) bool {
		return len(m.Stored) == 0 || m.Report.Generation != c.Configuration.Archive.Generation || m.Report.ID == "" || m.Report.Access.Fault != ""
	})
}

// explainNoCandidate prefers a failure of the store to one node's lack of credentials.
func (c *Cluster) explainNoCandidate() wire.ArchiveFailure {
	failure := c.Members[0].Report.Access
	for _, member := range c.Members {
		if failure.Fault == wire.ArchiveNoAccess && member.Report.Access.Fault != "" {
			failure = member.Report.Access
		}
	}
	return failure
}

// Coordinator elects the uploader, and knows from it what the archive has. It serves one generation of the archive, in one term.
type Coordinator struct {
	suspectTracker
	logger     *slog.Logger
	generation ids.Epoch
	startedAt  time.Time
	// extent is nil while it is unknown. Until isExtentCurrent, it is from an earlier term.
	extent          *wire.ArchiveExtent
	isExtentCurrent bool
	// reportedExtent is extent without the releases that its uploader had not learned of.
	reportedExtent *wire.ArchiveExtent
	// released is the last Archive.Released, which was first seen at releasedAt.
	released   ids.RangeSet
	releasedAt time.Time
	// extentEpoch is the latest epoch whose windows an uploader has applied to extent.
	extentEpoch ids.Epoch
	// uploader is 0 if there is none.
	uploader                              ids.MemberID
	progress                              uint64
	electedAt, progressedAt, duplicatedAt time.Time
	// failure is empty only while the uploader reaches the store, or has yet to try.
	failure     wire.ArchiveFailure
	penalties   map[ids.MemberID]penalty
	lastSegment segmentAge
	// finishedSegments holds the earlier values of lastSegment that are not archived yet.
	finishedSegments []segmentAge
	// writers and isListingStale are those of retention.Holder.
	writers        []ids.MemberID
	isListingStale bool
	// isAuditLate is that of the last report with an extent. It is true before the first, since the earlier uploader's may have been.
	isAuditLate bool
}

// penalty is for how long a node ranks last after its failure at failedAt.
type penalty struct {
	failedAt time.Time
	duration time.Duration
}

// NewCoordinator starts from configuration, and from what the primary's own worker has heard.
func NewCoordinator(now time.Time, own *Worker, configuration *topology.Configuration) *Coordinator {
	c := &Coordinator{
		logger: own.logger, generation: own.report.Generation, startedAt: now,
		extent: own.GetExtent(), penalties: map[ids.MemberID]penalty{}, isAuditLate: true, isListingStale: true,
	}
	c.followConfiguration(now, configuration)
	if configuration.Archive.IsSuspectedMerged {
		c.addMergedRecheck(now, configuration.Archive.Suspected)
	} else {
		c.addRecheck(now, configuration.Archive.Suspected)
	}
	return c
}

// getCurrentExtent returns an empty one until an uploader of this term has reported.
func (c *Coordinator) getCurrentExtent() *wire.ArchiveExtent {
	if !c.isExtentCurrent {
		return new(wire.ArchiveExtent)
	}
	return c.extent
}

// GetGeneration returns that of its topology.Archive.
func (c *Coordinator) GetGeneration() ids.Epoch { return c.generation }

// Update takes the uploader's results, and replaces it if another node is better. It requires an agreed archive.
func (c *Coordinator) Update(now time.Time, cluster *Cluster) {
	c.followConfiguration(now, cluster.Configuration)
	if index := slices.IndexFunc(cluster.Members, func(m Member) bool { return m.ID == c.uploader }); index >= 0 {
		c.observeUploader(now, cluster.refuseForeignExtent(&cluster.Members[index].Report))
	}
	c.extent = c.extent.ApplyRelease(now, cluster.Configuration.Archive.GetRelease())
	reporters := slices.DeleteFunc(slices.Clone(cluster.Members), func(m Member) bool { return m.Report.Generation != c.generation })
	c.updateSuspects(now, reporters, cluster.Plan, c.getCurrentExtent())
	candidates := slices.DeleteFunc(cluster.listCandidates(), func(m Member) bool { return m.Report.ID != cluster.Configuration.Archive.ID })
	if !slices.ContainsFunc(candidates, func(m Member) bool { return m.ID == c.uploader }) {
		c.uploader = 0
	}
	if len(candidates) == 0 {
		if c.failure = cmp.Or(cluster.explainNoCandidate(), c.failure); c.isExtentCurrent && c.failure.Fault == "" {
			c.failure = wire.ArchiveFailure{Fault: wire.ArchiveNoAccess, Message: "no reachable node has access to it"}
		}
	} else if now.Sub(c.electedAt) >= retryDelay && (c.failure.Fault == "" || c.uploader == 0) { // In an outage, each keeps its turn until it has a result.
		c.electUploader(now, cluster, candidates)
	}
	// In an outage the nodes rely on the last listing, or their disks would fill.
	c.isListingStale = c.isAuditLate && c.failure.Fault == "" && (c.uploader != 0 || now.Sub(c.startedAt) < stallTimeout)
	c.writers = nil
	for _, candidate := range candidates {
		if candidate.Report.Write.Fault == "" {
			c.writers = append(c.writers, candidate.ID)
		}
	}
}

// MakeOrder returns the order for member.
func (c *Coordinator) MakeOrder(cluster *Cluster, member ids.MemberID) wire.ArchiveOrder {
	order := wire.ArchiveOrder{Generation: c.generation, Extent: c.extent, Held: c.held}
	if member == c.uploader {
		order.Assignment, order.KeepFrom, order.Epoch = c.getAssignment(), cluster.getKeepFrom(), cluster.Configuration.Epoch
		order.Suspects, order.Recheck, order.NeedsAudit = c.ordered, c.recheck, cluster.Plan.AwaitsListing
	}
	return order
}

func (c *Coordinator) getAssignment() wire.Stamp { return wire.Stamp(c.electedAt.UnixNano()) | 1 }

func (c *Coordinator) observeUploader(now time.Time, report *wire.ArchiveReport) {
	if report.Generation != c.generation || report.Assignment != c.getAssignment() {
		report = &wire.ArchiveReport{Access: report.Access, Progress: c.progress}
	}
	previous := c.failure
	if extent := report.Extent; extent != nil {
		c.isAuditLate = report.IsAuditLate
		if c.extentEpoch = max(c.extentEpoch, report.Epoch); extent != c.reportedExtent {
			c.acceptExtent(now, extent)
		}
	}
	if report.Progress != c.progress || report.IsIdle {
		c.progress, c.progressedAt = report.Progress, now
	}
	if failure := cmp.Or(report.Upload, report.Access); failure.Fault != "" {
		c.failure = previous // An extent that comes with a failure, as after an expiry in a full store, ends no outage.
		c.recordFailure(now, failure, retryDelay)
	} else if now.Sub(c.progressedAt) > stallTimeout {
		c.recordFailure(now, wire.ArchiveFailure{Fault: wire.ArchiveUnreachable, Message: fmt.Sprintf("the store has not answered for %v", stallTimeout)}, stallTimeout)
	}
}

func (c *Coordinator) acceptExtent(now time.Time, extent *wire.ArchiveExtent) {
	if c.isExtentCurrent && extent.DuplicateCount > max(c.extent.DuplicateCount, 1) { // Its predecessor may have been committing one.
		c.duplicatedAt = now
	}
	if c.isExtentCurrent && extent.End.Position > c.extent.End.Position && now.Sub(c.electedAt) > c.penalties[c.uploader].duration {
		delete(c.penalties, c.uploader)
	}
	c.extent, c.reportedExtent, c.isExtentCurrent, c.progressedAt, c.failure = extent, extent, true, now, wire.ArchiveFailure{}
}

// recordFailure ends the assignment, which has cost lostTime. An outage adds no penalty, since it says nothing about the node.
func (c *Coordinator) recordFailure(now time.Time, failure wire.ArchiveFailure, lostTime time.Duration) {
	duration := c.penalties[c.uploader].duration
	if c.failure.Fault == "" {
		duration = backoff.Policy{Min: 2 * lostTime, Max: incidentMemory}.GetNextDelay(duration)
	}
	c.penalties[c.uploader], c.failure, c.uploader = penalty{now, duration}, failure, 0
}

// electUploader prefers a node that may write, has not failed lately, has the log that the archive lacks, and delays no commit.
func (c *Coordinator) electUploader(now time.Time, cluster *Cluster, candidates []Member) {
	primary := cluster.Members[0]
	lacking, end := primary.Stored, ids.UnboundedPoint.Position
	if c.extent != nil {
		end = c.extent.End.Position
		lacking = ids.NewSuffix(ids.Point{Position: min(c.extent.Expired.Position, cluster.getKeepFrom())}).Subtract(c.extent.Ranges)
	}
	rank := func(m Member) []int64 {
		penalty := c.penalties[m.ID]
		recency := countIf(m.ID != c.uploader && now.Sub(penalty.failedAt) < penalty.duration)
		if c.failure.Fault != "" { // The nodes take turns.
			recency = -int64(min(now.Sub(penalty.failedAt), incidentMemory))
		}
		isLate := m.Lag > maxUploaderLag && m.Tail <= end // While it has a backlog to upload, its lag delays nothing.
		return []int64{
			countIf(m.Report.Write.Fault != ""), recency, lacking.Subtract(m.Stored).CountBytes(), countIf(isLate), countIf(m.ID != c.uploader || !m.Report.IsStaging),
			countIf(m.ID == primary.ID) + countIf(cluster.Configuration.IsInCommitSet(m.ID)), countIf(m.ID != c.uploader), countIf(m.Site != primary.Site),
		}
	}
	if best := slices.MinFunc(candidates, func(left, right Member) int { return slices.Compare(rank(left), rank(right)) }); best.ID != c.uploader {
		c.logger.Info("elected the archive's uploader", "node", best.Name)
		c.uploader, c.electedAt, c.progressedAt = best.ID, now, now
	}
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// FindChange returns the change that brings the configuration's facts about the archive up to date.
func (c *Coordinator) FindChange(now time.Time, cluster *Cluster) (topology.Change, bool) {
	archive := &cluster.Configuration.Archive
	if archive.ID == "" {
		return c.findConfirmation(now, cluster)
	}
	c.followConfiguration(now, cluster.Configuration)
	fence := &cluster.Configuration.WriterFence
	hasRecordedFence := func(member Member) bool {
		return member.Report.ID == archive.ID && member.Report.FenceEpoch == fence.FirstEpoch
	}
	if fence.AwaitsArchive && slices.ContainsFunc(cluster.Members, hasRecordedFence) {
		return topology.Change{Kind: topology.KindConfirmArchivedFence}, true
	}
	if change, isFound := c.findSuspectChange(now, cluster.Plan, c.getCurrentExtent()); isFound {
		return change, true
	}
	// The present uploader has the key, and a later one waits for the epoch of its election.
	if end := cluster.findPlaintextEnd(); end != nil && c.extentEpoch >= cluster.Configuration.Epoch {
		return topology.Change{Kind: topology.KindEndPlaintext, PlaintextEnd: end}, true
	}
	return c.findSettlement(now, archive)
}

// findConfirmation starts the archive with the policy's window and the log that was held for it meanwhile, unless it has inherited older log.
// Every node copies and holds what the archive lacks from there on, so no longer window may count.
func (c *Coordinator) findConfirmation(now time.Time, cluster *Cluster) (topology.Change, bool) {
	configuration := cluster.Configuration
	id, nodeCount := c.chooseStore(now, cluster)
	change := topology.Change{Kind: topology.KindConfirmArchive, Value: string(id), Reason: fmt.Sprintf("%d of %d nodes reach it", nodeCount, len(configuration.Members))}
	change.PlaintextEnd = cluster.findPlaintextEnd() // Nobody uploads without the epoch of this change.
	if len(configuration.Archive.Ancestors) > 0 {    // Its first configuration has released the log before its start.
		return change, nodeCount > 0
	}
	window := retention.Claim{cluster.Plan.Find(cluster.Members[0].ID).Windows[0]}
	firstOffset := max(cluster.findFirstHeldOffset(), cluster.Log.GetState().First.Offset)
	change.Offset = min(window.Select(cluster.Plan.Owed).GetFirst().Offset, firstOffset)
	if start := max(change.Offset, configuration.Archive.StartOffset); start > 0 {
		change.Lost = ids.NewRangeSet(ids.Range{End: cluster.Log.FindSegmentStart(cluster.Log.FindReleaseLimit(start))})
	}
	return change, nodeCount > 0
}

// chooseStore returns the identity that the most nodes have read, and their number. That is 0 while it awaits reports.
func (c *Coordinator) chooseStore(now time.Time, cluster *Cluster) (id topology.ArchiveID, nodeCount int) {
	candidates, counts := cluster.listCandidates(), map[topology.ArchiveID]int{}
	if len(candidates) == 0 || len(candidates) < len(cluster.Members) && now.Sub(c.startedAt) < retryDelay {
		return "", 0
	}
	for _, candidate := range candidates {
		counts[candidate.Report.ID]++
	}
	id = slices.MinFunc(candidates, func(left, right Member) int {
		return cmp.Or(cmp.Compare(counts[right.Report.ID], counts[left.Report.ID]), cmp.Compare(left.Stored.GetFirst().Offset, right.Stored.GetFirst().Offset))
	}).Report.ID
	return id, counts[id]
}

// DescribeHolder returns the archive as an input of retention. last is its account in the ledger, or nil.
// An object that any node has failed to read is no copy until the uploader has checked it.
func (c *Coordinator) DescribeHolder(configuration *topology.Configuration, last *wire.Account) retention.Holder {
	holder := c.describeExtent(configuration, last)
	holder.Writers, holder.Uploader, holder.Stalled = c.writers, c.uploader, c.listDoubtfulLog()
	holder.IsListingStale = c.isListingStale && configuration.Archive.ID != ""
	holder.Uncommitted = c.uncommitted.Subtract(c.durable)
	unreadable := holder.Has.Intersect(c.listFailedReads(c.getCurrentExtent()))
	holder.Has, holder.Pending = holder.Has.Subtract(unreadable), holder.Pending.Union(unreadable)
	if c.extent != nil {
		unreadable = unreadable.Union(c.extent.GetUnreadable())
	}
	archive := &configuration.Archive
	isLate := func(r ids.Range) bool { return r.First.Offset >= archive.StartOffset }
	holder.EarlyUnreadable = slices.DeleteFunc(unreadable.Subtract(archive.Released), isLate)
	return holder
}

func (c *Coordinator) describeExtent(configuration *topology.Configuration, last *wire.Account) retention.Holder {
	holder := retention.Holder{Account: wire.Account{Member: topology.ArchiveHolder, Archive: configuration.Archive.ID}, Holes: ids.NewSuffix(ids.Point{})}
	extent := c.extent
	if extent != nil { // Until a whole listing of this term, all that it lacks and has not expired may be a hole.
		holder.Holes = ids.NewSuffix(extent.Expired).Subtract(extent.Cold)
		if ancestors := configuration.Archive.Ancestors; len(ancestors) > 0 {
			holder.ExpiredInheritance = ids.NewRangeSet(ids.Range{End: extent.Expired}).Subtract(ids.NewSuffix(ancestors[len(ancestors)-1].End))
		}
	}
	if !c.isExtentCurrent {
		if last != nil && !last.IsUnknown && last.Archive == holder.Archive {
			holder.Account, holder.Contact = *last, retention.Silent
			holder.Damaged = nil // InheritSuspects has taken it.
			holder.IsLastObjectUnread = cmp.Or(extent, new(wire.ArchiveExtent)).End.Position < last.End
		}
		return holder
	}
	holder.Has, holder.End, holder.Epoch, holder.Pending, holder.Contact = extent.Ranges, extent.End.Position, c.extentEpoch, extent.Cold.Union(extent.Unchecked).Union(extent.Refused), retention.Silent
	if holder.Unreadable = extent.Missing.Union(extent.Damaged); extent.IsPartial {
		return holder
	}
	if holder.Holes = extent.Missing; c.failure.Fault == "" {
		if holder.Contact = retention.Reachable; holder.Epoch == configuration.Epoch {
			holder.Contact = retention.Confirmed
		}
	}
	return holder
}

// GetStatus leaves out Lag and HeldBytes.
func (c *Coordinator) GetStatus(now time.Time, cluster *Cluster) *wire.ArchiveStatus {
	status := &wire.ArchiveStatus{Extent: c.extent, Failure: c.failure, HasSecondUploader: !c.duplicatedAt.IsZero() && now.Sub(c.duplicatedAt) < incidentMemory}
	status.Release, status.OmittedLossCount = c.DescribeRelease(cluster, cluster.Saved)
	status.IsEndUnknown, status.ReleaseBasis = cluster.isArchiveEndUnknown(), cluster.Configuration.GetReleaseBasis()
	if uploader := cluster.Configuration.FindMember(c.uploader); uploader != nil {
		status.Uploader = uploader.Name
	} else if len(cluster.listCandidates()) == 0 {
		status.Failure = cmp.Or(cluster.explainNoCandidate(), c.failure)
	}
	return status
}
