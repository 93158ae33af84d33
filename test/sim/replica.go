package sim

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// replica is what the checks know of one log on one host. It outlives the host's processes and disks.
type replica struct {
	*host
	sim *logSimulation
	// node is the latest opening, and may have ended.
	node *nodeShell
	// lostDataIn is the epoch in which a fault last destroyed data on its disk.
	lostDataIn ids.Epoch
	// destroyed is the saved log that faults have taken from its disks.
	destroyed ids.RangeSet
	// flippedSegments is the part of destroyed that had a flipped bit. An override resets it only if no flip remains.
	flippedSegments ids.RangeSet
	// flippedEntries holds its log in the pages of the journal that had a flipped bit.
	flippedEntries []journalEntry
	// flippedSegmentLimit exceeds the start of each segment, saved or not, in which a bit has flipped.
	flippedSegmentLimit ids.Position
	// unreported is log of which the cluster knew nothing: the node brought it along when it was last admitted, or
	// found it again on an old image. lastStored is what it had before, and isImageUnread is true until it has started on that image.
	unreported    ids.RangeSet
	lastStored    storedLog
	isImageUnread bool
	// admitted is the part of unreported that it brought along in epoch admittedIn.
	admitted   ids.RangeSet
	admittedIn ids.Epoch
	admittedAt time.Duration
	// disturbedAt is the last time at which a fault may have kept it from answering, and disturbedTime the sum of those periods.
	disturbedAt, disturbedTime time.Duration
	// wasShortOfSpace is true once its disk has come close to filling.
	wasShortOfSpace bool
	// removalRequestedAt and mayLoseHistory describe the latest request to remove it.
	removalRequestedAt moment
	mayLoseHistory     bool
	// appliedEpoch is the last epoch that a witness applied, and doubtedEpoch the last in which it had reason to vote.
	appliedEpoch, doubtedEpoch ids.Epoch
}

// diskLog is what the simulator knows about one log on one disk.
type diskLog struct {
	*disk
	id ids.LogID
	// durable is the last batch that the log reported durable, or nil.
	durable *batch
	// lastDurable is durable, or what that was before the log became empty.
	lastDurable *batch
	// term is the newest one that a process on this disk has known.
	term ids.Term
	// reportedEpoch is the last that a process on this disk showed to an operator.
	reportedEpoch ids.Epoch
	flips         []bitFlip
	// hasLostJournalPage stays set when the ring overwrites that page, since the log keeps the damage until hasRegressed is cleared.
	hasLostJournalPage bool
	// lastFlipped holds the segments that had a flipped bit when stored was set.
	lastFlipped ids.RangeSet
	// detached is the last that the log reported, less what may be released.
	detached storedLog
	// writtenIn is the epoch that its process knew when it last flushed log, and isDeleting is true from a deletion until the next opening.
	writtenIn  ids.Epoch
	isDeleting bool
	// stored is all that its last process stored.
	stored storedLog
	// hasRegressed is set when the disk may have lost data that its process had
	// acknowledged, and cleared once the process has caught up again.
	hasRegressed bool
}

func (s *logSimulation) getReplica(h *host) *replica {
	if s.replicas[h] == nil {
		s.replicas[h] = &replica{host: h, sim: s}
	}
	return s.replicas[h]
}

// listReplicas returns the logs of which a data node may have files.
func (h *host) listReplicas() (replicas []*replica) {
	for _, s := range h.sim.logs {
		wasMember := slices.ContainsFunc(s.epochs, func(e *epoch) bool { return findMemberAt(e.configuration, h) != nil })
		if h.kind == kindNode && (wasMember || s.id == ids.DefaultLog) {
			replicas = append(replicas, s.getReplica(h))
		}
	}
	return replicas
}

// getNode returns the replica that h is running, or nil.
func (s *logSimulation) getNode(h *host) *nodeShell {
	if n := s.getReplica(h).node; n != nil && !n.hasEnded && !n.isStopped {
		return n
	}
	return nil
}

func (d *disk) getLog(s *logSimulation) *diskLog {
	if d.logs[s] == nil {
		d.logs[s] = &diskLog{disk: d, id: s.id}
	}
	return d.logs[s]
}

func (s *logSimulation) getDisk(h *host) *diskLog { return h.disk.getLog(s) }

func (r *replica) getDisk() *diskLog { return r.disk.getLog(r.sim) }

func (d *diskLog) getDirectory() string {
	return filepath.Join(dataDirectory, "log", d.getSubdirectory())
}

func (d *diskLog) getSubdirectory() string {
	if d.id == ids.DefaultLog {
		return ""
	}
	return wal.FormatLogKey(d.id)
}

// listQuarantines leaves out the subdirectories of other logs.
func (d *diskLog) listQuarantines() []string {
	paths := d.listFiles(filepath.Join(dataDirectory, "quarantine", d.getSubdirectory()))
	return selectElements(paths, func(path string) bool { return !strings.HasPrefix(filepath.Base(path), "log-") })
}

// ownsFile reports whether no other log depends on the file at path.
func (d *diskLog) ownsFile(path string) bool {
	return filepath.Dir(path) == d.getDirectory() && filepath.Base(path) != "journal"
}

// listSegmentFiles returns the paths of the segments, oldest first.
func (d *diskLog) listSegmentFiles() []string {
	return selectElements(d.listFiles(d.getDirectory()), func(path string) bool { return filepath.Ext(path) == ".log" })
}

func (r *replica) recordReplacedDisk(replaced *diskLog) {
	destroyed := r.sim.getStoredCopy(replaced)
	if durable := replaced.durable; durable != nil { // Its acknowledgement may yet save more.
		unsaved := ids.NewRangeSet(ids.Range{First: destroyed.GetEnd(), End: durable.End()})
		r.destroyed = r.destroyed.Union(unsaved.Intersect(ids.NewRangeSet(replaced.stored...)))
	}
	r.sim.recordDestruction(r.host, destroyed)
	r.recordDataLoss()
}

func (r *replica) recordFlip(flip bitFlip) {
	s, d := r.sim, r.getDisk()
	if index := slices.IndexFunc(d.flips, func(earlier bitFlip) bool {
		return earlier.path == flip.path && earlier.offset == flip.offset && earlier.value == flip.original
	}); index >= 0 {
		flip.original, d.flips = d.flips[index].original, slices.Delete(slices.Clone(d.flips), index, index+1)
	}
	damaged := s.findDamagedSegment(flip) // It is nil for a segment without a saved batch.
	flip.wasInPolicyWindow = s.findRecords(damaged.Subtract(s.selectCovered(damaged, getPolicyClaim(s.getNewest())))) == nil
	if flip.value != flip.original { // A second flip of the same bit restores the byte.
		d.flips = append(d.flips, flip)
	}
	r.recordDataLoss() // Above the stored saved point, recovery takes damage for a torn tail.
	if start, isSegment := parseSegmentStart(flip.path); isSegment {
		r.flippedSegmentLimit = max(r.flippedSegmentLimit, start+1)
	}
	segment := s.findDamagedSegment(flip)
	if paths := d.listSegmentFiles(); filepath.Base(flip.path) == "doublewrite" && len(paths) > 0 { // That segment lacks its content.
		segment = s.findSegmentRange(paths[len(paths)-1])
	}
	r.destroyed = r.destroyed.Union(segment) // The file may yet grow.
	r.flippedSegments = r.flippedSegments.Union(segment)
	s.recordDestruction(r.host, segment.Intersect(s.getStoredCopy(d)))
}

func (r *replica) recordDataLoss() {
	r.getDisk().hasRegressed, r.lostDataIn, r.sim.hasLostDisk = true, r.sim.getNewest().Epoch, true
}

// hasFlippedBit forgets the flips that were repaired, overwritten or deleted,
// and reports whether any remains.
func (r *replica) hasFlippedBit() bool {
	d := r.getDisk()
	// During a flush or after a failed sync, the write may yet be lost.
	if n := r.node; len(d.flips) > 0 && n != nil && !n.hasEnded && !n.isInsideFlush && !d.hasFailedSync {
		d.flips = slices.DeleteFunc(d.flips, func(flip bitFlip) bool { return d.readByte(flip.path, flip.offset) != int(flip.value) })
	}
	return len(d.flips) > 0
}

// hasUnrepairedFault reports whether a fault has destroyed data of the replica, and its process has not caught up since.
func (r *replica) hasUnrepairedFault() bool {
	return r.lostDataIn > 0 && r.getDisk().hasRegressed || r.hasFlippedBit()
}
