package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/transfer"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const archiveURL = "s3://simulated"

// objectStore is the archive's store, and what the checks know of it. A disk request
// uses it in one step, after a delay that lets a second uploader overtake the first.
type objectStore struct {
	archive.MemoryStore
	// user is the host whose request is running.
	user *host
	// stalled is a host whose requests wait, or nil. All wait while the store has maxSegmentCount, unless that is 0.
	stalled         *host
	maxSegmentCount int
	// Until faultyUntil, each operation fails with fault if its key's checksum has the bits of faultMask clear.
	fault       error
	faultMask   uint32
	faultyUntil time.Duration
	// deniesDeletes is true if every deletion fails.
	deniesDeletes bool
	// unreachable holds the hosts that are cut off from the store, and maxDelay bounds the wait of a request.
	unreachable map[*host]bool
	maxDelay    time.Duration
	// extendedAt is when it last got a segment for the first time.
	extendedAt time.Duration
}

// archivedLog is what the checks know of one log's objects.
type archivedLog struct {
	// segments holds the keys that exist, and archived the last batch of each that ever has.
	segments map[string]archive.Segment
	archived map[*batch]bool
	// destroyed is the saved log that faults have taken from the store.
	destroyed ids.RangeSet
	// deleted is the log of the objects that a scenario has deleted, which nobody may know yet.
	deleted ids.RangeSet
}

func newArchivedLog() archivedLog {
	return archivedLog{segments: map[string]archive.Segment{}, archived: map[*batch]bool{}}
}

var archiveFaultActions = []action{
	{"store outage", func(s *logSimulation) { s.failStore(errors.New("connection refused"), s.drawFaultDuration()) }},
	{"full store", func(s *logSimulation) { s.failStore(archive.ErrFull, s.drawFaultDuration()) }},
	{"node loses the store", func(s *logSimulation) {
		target := s.drawNode()
		s.store.unreachable[target] = true
		s.scheduleUndo(func() { delete(s.store.unreachable, target) })
	}},
	{"store denies deletions", func(s *logSimulation) {
		s.store.deniesDeletes = true
		s.scheduleUndo(func() { s.store.deniesDeletes = false })
	}},
	{"store loses its metadata", (*logSimulation).deleteMetadata},
	{"long absence", func(s *logSimulation) { s.crashHost(s.drawNode(), (*host).cutPower) }},
	{"release in an outage of the store", (*logSimulation).releaseInOutage},
}

// drawArchive adds an archive to the parameters of a seed.
func (p *parameters) drawArchive(seed uint64) {
	s := deriveStream(seed, "archive")
	p.policy.Archive = topology.ArchivePolicy{
		URL: archiveURL, Interval: drawElement(s.random, 200*time.Millisecond, time.Second, 3*time.Second),
		Age: drawElement(s.random, 0, 0, time.Second), AllowsGap: s.drawChance(0.3),
	}
	p.faults = slices.Concat(p.faults, drawSubset(seed, "archive faults", archiveFaultActions))
	p.maxStoreDelay = drawElement(s.random, time.Millisecond, 50*time.Millisecond, time.Second)
	p.auditSpacing = drawElement(s.random, 0, 0, 20*time.Second)
}

func (s *simulation) startStore() {
	store := &objectStore{unreachable: map[*host]bool{}, maxDelay: s.maxStoreDelay}
	store.ReadClock = func() time.Time { return time.Unix(0, 0).Add(s.now) }
	// Other goroutines call it while the simulation waits, so it only reads.
	store.Intercept = func(operation, key string) error {
		switch {
		case store.user == nil || s.isHealed:
		case store.unreachable[store.user]:
			return errors.New("no route to the store")
		case store.deniesDeletes && operation == "delete":
			return errors.New("access denied")
		case s.now < store.faultyUntil && crc32.ChecksumIEEE([]byte(operation+key))&store.faultMask == 0 && (operation == "commit" || !errors.Is(store.fault, archive.ErrFull)):
			return store.fault
		}
		return nil
	}
	s.store = store
}

func (s *simulation) failStore(fault error, duration time.Duration) {
	s.store.fault, s.store.faultyUntil, s.store.faultMask = fault, s.now+duration, drawElement[uint32](s.random, 0, 0, 3)
}

func (s *logSimulation) releaseInOutage() {
	duration := s.drawFaultDuration()
	s.failStore(drawElement(s.random, errors.New("connection refused"), archive.ErrFull), 2*duration)
	s.schedule(duration, func() {
		if n := s.getNode(s.getPrimaryHost()); n != nil && n.isPrimary && !s.isHealed {
			if status, witness := n.getStatus().Primary.Archive, s.drawRunningWitness(); status != nil && witness != nil {
				s.count("operator released the archive's hold")
				s.submitChange(witness, makeArchiveRelease(status))
			}
		}
	})
}

// deleteMetadata spares the gaps, and a store that would then be empty like an unmounted one.
func (s *logSimulation) deleteMetadata() {
	entries, _ := s.store.List(context.Background(), "", "", 1<<30) // It fails only for a host.
	hasSegment := slices.ContainsFunc(s.listLiveLogs(), func(log *logSimulation) bool { return len(log.objects.segments) > 0 })
	for _, entry := range entries {
		if hasSegment && strings.HasSuffix(entry.Key, ".json") && !strings.Contains(entry.Key, "/gaps/") {
			_ = s.store.Delete(context.Background(), entry.Key)
		}
	}
}

// deleteSegments removes the objects that match, and returns how many.
func (s *logSimulation) deleteSegments(matches func(archive.Segment) bool) (count int) {
	for key, segment := range s.objects.segments {
		if matches(segment) {
			_ = s.store.Delete(context.Background(), key) // It fails only for a host.
			delete(s.objects.segments, key)
			s.objects.deleted = s.objects.deleted.Union(ids.RangeSet{segment.GetRange()})
			count++
		}
	}
	return count
}

func (n *nodeShell) newArchiveAccess() archive.Access {
	return archive.Access{
		Lifetime: context.Background(), Source: n.log, ReadClock: n.readClock,
		GenerateID: func() string { return fmt.Sprintf("%026X", n.sim.random.Uint64()) },
		OpenStore:  func(string) (archive.Store, error) { return &n.sim.store.MemoryStore, nil },
	}
}

// startArchiveRequest takes a request that the node made in epoch decidedIn.
func (n *nodeShell) startArchiveRequest(request *replication.DiskRequest, decidedIn ids.Epoch) {
	s := n.sim
	drawDelay := func() time.Duration {
		return s.drawScale(100*time.Microsecond, max(time.Millisecond, s.store.maxDelay))
	}
	n.schedule(drawDelay(), func() {
		if s.store.stalled == n.host || s.store.maxSegmentCount > 0 && len(s.objects.segments) >= s.store.maxSegmentCount {
			n.startArchiveRequest(request, decidedIn)
			return
		}
		s.store.user = n.host
		request.Execute(&n.disk)
		s.store.user = nil
		s.checkStore(n, decidedIn)
		n.schedule(drawDelay(), func() { n.core.HandleDiskCompletion(n.readClock(), request) })
	})
}

// startArchiveTransfer copies a whole stripe in one step.
func (n *nodeShell) startArchiveTransfer(started replication.Transfer, sink *transfer.Sink) {
	s := n.sim
	n.schedule(s.drawScale(100*time.Microsecond, max(time.Millisecond, s.store.maxDelay)), func() {
		n.awaitDisk(func() {
			select {
			case <-started.Canceled:
				return
			default:
			}
			s.store.user = n.host
			err := started.Archive.SendSegments(context.Background(), &started.Request, nil, sink.Write)
			if s.store.user = nil; err == nil {
				s.count("history was backfilled from the archive")
			}
			sink.Close()
			n.core.HandleTransferEnd(n.readClock(), started.Transfer, err)
		})
	})
}

func (s *logSimulation) getArchivePrefix() string { return fmt.Sprintf("%s/log-%d", clusterID, s.id) }

// checkStore examines what the request of n has added and deleted.
func (s *logSimulation) checkStore(n *nodeShell, decidedIn ids.Epoch) {
	entries, _ := s.store.List(context.Background(), s.getArchivePrefix()+"/segments", "", 1<<30) // It fails only for a host.
	previous := s.objects.segments
	s.objects.segments = map[string]archive.Segment{}
	for _, entry := range entries {
		segment, isKnown := previous[entry.Key]
		if delete(previous, entry.Key); !isKnown {
			segment = s.checkNewSegment(n, entry)
		}
		s.objects.segments[entry.Key] = segment
	}
	for _, key := range slices.Sorted(maps.Keys(previous)) {
		deleted := previous[key]
		if s.getNewestTimeline().contains(s.batches[batchKey{deleted.End.Position, deleted.Checksum}]) {
			s.checkExpiry(n, ids.RangeSet{{First: deleted.Start, End: deleted.End}}, decidedIn)
		}
		s.count("archived segment expired")
		for _, member := range s.getNewest().Members {
			if durable := s.getDisk(s.getMemberHost(member.ID)).durable; s.isProtected(&member) && len(s.timelines) == 1 && durable != nil && durable.End().Position < deleted.End.Position {
				s.fail(checkArchive, "%s expired %s, but %s has flushed only up to %+v", n.boot, path.Base(deleted.Key), member.Name, durable.End())
			}
		}
	}
}

// checkNewSegment requires saved log, which follows its predecessor if the uploader has that.
func (s *logSimulation) checkNewSegment(n *nodeShell, entry archive.Entry) archive.Segment {
	segment, err := archive.ParseSegment(s.getArchivePrefix(), entry)
	last := s.batches[batchKey{segment.End.Position, segment.Checksum}]
	if err != nil || last == nil || last.Term != segment.Term || !s.isSaved(last) {
		s.fail(checkArchive, "%s archived %s, which is not saved log (%v)", n.boot, entry.Key, err)
	}
	if before := last.findPrefix(segment.Start.Position); before != nil && !s.objects.archived[before] {
		_, isLocal := ids.NewRangeSet(n.log.ListIntactRanges(segment.End.Position)...).Find(segment.Start.Position - 1)
		if s.count("archive has a gap"); isLocal && segment.Start.Offset > s.findHighestStartOffset() {
			s.fail(checkArchive, "%s archived the log from %+v without the segment before it", n.boot, segment.Start)
		}
	}
	if s.count("segment was archived"); n.configuration.Term != s.getNewest().Term {
		s.count("uploader of an earlier term archived a segment")
	}
	if !s.objects.archived[last] {
		s.objects.archived[last], s.store.extendedAt = true, s.now
	}
	return segment
}

// isArchived reports whether an object has b now.
func (s *logSimulation) isArchived(b *batch) bool {
	for _, segment := range s.objects.segments {
		if segment.GetRange().Contains(b.Start.Position) && s.batches[batchKey{segment.End.Position, segment.Checksum}].findPrefix(b.End().Position) == b {
			return true
		}
	}
	return false
}

func (s *logSimulation) findHighestStartOffset() (highest ids.Offset) {
	for _, e := range s.epochs {
		highest = max(highest, e.configuration.Archive.StartOffset)
	}
	return highest
}

// checkArchiveHold runs when the node has released the log up to last.
func (n *nodeShell) checkArchiveHold(last *batch) {
	s := n.sim
	// Nobody can archive a segment whose only copy is damaged.
	isUnreadable := n.replica.hasFlippedBit() && slices.ContainsFunc(n.getDisk().flips, func(flip bitFlip) bool {
		_, isGone := s.selectGone(s.findSegmentRange(flip.path), s.getNewest()).Find(last.getEnd().Position - 1)
		return isGone
	})
	if s.policy.Archive.URL != "" && !s.objects.archived[last] && !isUnreadable && last.getEnd().Offset > s.findHighestStartOffset() {
		s.fail(checkArchive, "%s released log up to %+v, which is not archived", n.boot, last.End())
	}
}

// isHeldInArchive reports whether the archive has the log from durable up to last.
func (s *logSimulation) isHeldInArchive(durable ids.Position, last *batch) bool {
	for last.getEnd().Position > durable {
		var covering *archive.Segment
		for _, segment := range s.objects.segments {
			if segment.End == last.End() && segment.Checksum == last.Checksum {
				covering = new(segment)
			}
		}
		if covering == nil {
			return false
		}
		last = last.findPrefix(covering.Start.Position)
	}
	s.count("log was released for a hold in the archive")
	return true
}

// releaseArchiveHold follows the runbook for log that the archive needs and no node has any more.
func (s *logSimulation) releaseArchiveHold() {
	n := s.getNode(s.getPrimaryHost())
	if n == nil || !n.isPrimary || s.policy.Archive.URL == "" {
		return
	}
	isLost := func(missing ids.RangeSet) bool {
		gone := s.selectGone(missing, s.getNewest())
		return (s.hasLostDisk || s.ledger.isLossAllowed) && len(gone) > 0 || len(gone.Intersect(s.ledger.unnamed)) > 0
	}
	if status := n.getStatus().Primary.Archive; status != nil && (status.Extent != nil && isLost(status.Extent.Missing) || s.hasLostDisk && strings.Contains(status.Failure.Message, "log is damaged")) {
		s.count("operator released the archive's hold")
		s.submitChange(s.drawRunningWitness(), makeArchiveRelease(status))
	}
}

// reasonUnknownEnd marks a release whose plan told the operator that the archive's end is unknown.
const reasonUnknownEnd = "the archive's end is unknown"

// recordUnnamedRelease permits the loss of the unarchived log before a release that was planned without knowing the archive's end.
func (s *logSimulation) recordUnnamedRelease(previous *topology.View, change topology.Change) {
	if change.Reason != reasonUnknownEnd && (change.Kind != topology.KindDropArchiveHold || previous.Epoch != s.ledger.unknownEndEpoch) {
		return
	}
	s.count("hold of the archive ended without a known end")
	end := s.getNewestTimeline().getTip().getEnd()
	if next := s.findRecords(ids.NewSuffix(ids.Point{Offset: change.Offset})); next != nil {
		end = next.Start
	}
	unarchived := ids.NewRangeSet(ids.Range{End: end}).Subtract(s.getArchivedCopy(previous))
	s.ledger.unnamed, s.ledger.causes.excused = s.ledger.unnamed.Union(unarchived), s.ledger.causes.excused.Union(unarchived)
}

// makeArchiveRelease returns the change of `archive release`.
func makeArchiveRelease(status *wire.ArchiveStatus) topology.Change {
	change := topology.Change{
		Kind: topology.KindSkipArchive, Offset: status.Release.Offset, Lost: status.Release.Ranges, ReleaseBasis: new(status.ReleaseBasis),
	}
	if status.IsEndUnknown {
		change.Reason = reasonUnknownEnd
	}
	return change
}

// findUnfinishedArchiveWork requires that a reader without a cluster gets the saved log, to its last record.
func (s *logSimulation) findUnfinishedArchiveWork() string {
	if s.policy.Archive.URL == "" {
		return ""
	}
	ctx, t := context.Background(), s.getNewestTimeline()
	if t.getSavedOffset() == 0 || len(s.objects.segments) == 0 && s.findHighestStartOffset() >= t.getSavedOffset() {
		s.submitProbeCall() // An override or the operator has given up every record, and only a record ends a segment.
	}
	snapshot, err := archive.ReadSnapshot(ctx, &s.store.MemoryStore, archive.Selector{Cluster: clusterID, ID: s.id})
	if err != nil {
		return err.Error()
	}
	if s.findHighestStartOffset() >= t.getSavedOffset() && snapshot.Last.End.Offset < t.getSavedOffset() {
		s.submitProbeCall() // The operator has given up the end of the log. The archive must resume with the next record.
	}
	if snapshot.Last.End.Offset != t.getSavedOffset() || snapshot.Branch.Terms.LastTerm() != t.getTip().Term {
		return "the archive ends at " + path.Base(snapshot.Last.Key)
	}
	if entry := snapshot.Entry; entry.Name != s.getNewest().GetName() || entry.IsDeleted {
		return "the catalog has " + entry.FormatLog()
	}
	claim, err := snapshot.ReadClaim(ctx)
	readable, _, listError := snapshot.ListRanges(ctx)
	if err := errors.Join(err, listError); err != nil {
		return err.Error()
	}
	if missing := claim.GetRanges().Subtract(readable); missing.GetFirst() != snapshot.Last.End {
		return fmt.Sprintf("the archive lacks %+v", missing[0])
	}
	var released ids.RangeSet
	for _, e := range s.epochs {
		released = released.Union(e.configuration.Archive.Released)
	}
	for _, gap := range claim.Gaps {
		unreleased := ids.NewRangeSet(ids.Range{First: gap.From, End: gap.To}).Subtract(released).SelectRecords()
		if gap.To.Offset > s.findHighestStartOffset() || len(unreleased) > 0 {
			s.fail(checkArchive, "the archive recorded a gap from %+v to %+v, but only %+v was given up", gap.From, gap.To, released)
		}
	}
	if agreed := s.getNewest().Archive; len(agreed.Released)+len(agreed.Suspected) > 0 {
		return fmt.Sprintf("the archive's Released is %+v, and its Suspected %+v", agreed.Released, agreed.Suspected)
	}
	for _, run := range readable {
		s.checkArchivedRun(t, snapshot, run)
	}
	return ""
}

func (s *logSimulation) checkArchivedRun(t *timeline, snapshot *archive.Snapshot, run ids.Range) {
	reader := snapshot.NewReader(context.Background(), run.First.Offset, run.End.Offset, nil)
	defer reader.Close()
	for next := run.First.Offset; next < run.End.Offset; {
		batches, err := reader.Next()
		if err != nil {
			s.fail(checkArchive, "cannot read offset %d of the archive: %v", next, err)
		}
		next = s.checkArchivedBatches(t, batches)
	}
}

func (s *logSimulation) checkArchivedBatches(t *timeline, batches []byte) (end ids.Offset) {
	for read := range record.CheckedBatches(batches) {
		if known := s.batches[batchKey{read.End().Position, read.Checksum}]; known == nil || !t.contains(known) || !bytes.Equal(known.Bytes, read.Bytes) {
			s.fail(checkArchive, "the archive's batch at %+v is not in the saved log", read.Start)
		}
		end = read.End().Offset
	}
	return end
}
