package sim

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const dataDirectory = "/data"

// disk is a host's volume, and what the simulator knows about its content.
type disk struct {
	memory *vfs.Memory
	// id is the one that its last process had.
	id   ids.DiskID
	logs map[*logSimulation]*diskLog
	// hasWitnessRegressed is diskLog.hasRegressed for the file of a witness.
	hasWitnessRegressed bool
	// hasFailedSync is set while reads may show writes that the device lacks.
	hasFailedSync bool
	// isOvercommitted is set while another program has taken the reserve too.
	isOvercommitted bool
	// A sync takes syncFactor times its usual time plus extraSyncLatency, and none ends before hungUntil.
	syncFactor       int
	extraSyncLatency time.Duration
	hungUntil        time.Duration
	// writeQueue limits the bytes of flushes and of the journal.
	writeQueue egressQueue
	// truncationCrashIndex is the call at which the last truncation crashed, or 0 if it completed.
	truncationCrashIndex int
	// isInspected exempts the simulator's own calls from faults.
	isInspected bool
}

// bitFlip is a byte of a file, and the wrong value that it was given.
type bitFlip struct {
	path   string
	offset int64
	value  byte
	// original is the byte before any flip.
	original byte
	// wasInPolicyWindow is true if every member had to keep the bit's segment when it flipped.
	wasInPolicyWindow bool
}

func (h *host) newDisk() *disk {
	d := &disk{memory: vfs.NewMemory(h.streams.disk.random.Uint64()), syncFactor: 1, logs: map[*logSimulation]*diskLog{}}
	if h.kind == kindNode {
		d.memory.SetCapacity(h.sim.diskBytes)
	}
	return d
}

// saveImage takes a block-level snapshot, which may catch writes in progress.
func (h *host) saveImage() {
	image := &disk{memory: h.disk.memory.Clone(h.streams.disk.random.Uint64()), syncFactor: 1, logs: map[*logSimulation]*diskLog{}}
	for owner, stored := range h.disk.logs {
		image.logs[owner] = &diskLog{disk: image, id: owner.id, durable: stored.durable, writtenIn: stored.writtenIn, flips: slices.Clone(stored.flips)}
	}
	image.id = h.disk.id
	image.memory.Crash()
	if h.kind == kindNode {
		image.memory.SetCapacity(h.sim.diskBytes)
	}
	h.images = append(h.images, image)
	h.sim.trace(h, "disk image %d is taken", len(h.images)-1)
}

// restoreImage ends the process, and replaces its disk with an image.
func (h *host) restoreImage(index int) {
	image := h.images[index]
	h.images = slices.Delete(h.images, index, index+1)
	h.replaceDisk(image)
	for _, r := range h.listReplicas() {
		r.isImageUnread = true
	}
	h.sim.trace(h, "disk is rolled back to image %d", index)
}

// wipeDisk ends the process, and replaces its disk with an empty one.
func (h *host) wipeDisk() {
	h.replaceDisk(h.newDisk())
	h.sim.trace(h, "disk is wiped")
}

func (h *host) replaceDisk(replacement *disk) {
	h.killProcess()
	replaced := h.disk
	h.disk, replacement.hasWitnessRegressed = replacement, h.kind == kindWitness
	for _, r := range h.listReplicas() {
		r.recordReplacedDisk(replaced.getLog(r.sim))
	}
}

// inspect runs the simulator's own calls on the disk.
func (d *disk) inspect(run func()) {
	d.isInspected = true
	defer func() { d.isInspected = false }()
	run()
}

// listFiles returns nil if the directory does not exist.
func (d *disk) listFiles(directory string) (paths []string) {
	d.inspect(func() { paths, _ = d.memory.List(directory) })
	for index, name := range paths {
		paths[index] = filepath.Join(directory, name)
	}
	return paths
}

func parseSegmentStart(path string) (start ids.Position, isSegment bool) {
	digits, _, _ := strings.Cut(filepath.Base(path), "-")
	position, err := strconv.ParseUint(digits, 16, 64)
	return ids.Position(position), err == nil
}

// measureUsedBytes returns the size of a file without its trailing zeros, or 0
// if it does not exist.
func (d *disk) measureUsedBytes(path string) int64 {
	var data []byte
	d.inspect(func() { data, _ = vfs.ReadFile(d.memory, path) })
	return int64(len(bytes.TrimRight(data, "\x00")))
}

// readByte returns -1 if the file or the offset does not exist.
func (d *disk) readByte(path string, offset int64) (value int) {
	value = -1
	d.inspect(func() {
		if file, err := d.memory.Open(path, vfs.ReadOnly); err == nil {
			var data [1]byte
			if _, err := file.ReadAt(data[:], offset); errors.Join(err, file.Close()) == nil {
				value = int(data[0])
			}
		}
	})
	return value
}

func (h *host) flipBit(path string, bitIndex int64) {
	replicas := h.listReplicas()
	owners := selectElements(replicas, func(r *replica) bool { return r.getDisk().ownsFile(path) })
	if len(owners) == 0 {
		owners = replicas
	}
	h.flipBitOfReplicas(path, bitIndex, owners)
}

// flipBitOfReplicas lets only owners lose data by it.
func (h *host) flipBitOfReplicas(path string, bitIndex int64, owners []*replica) {
	d := h.disk
	if d.memory.FlipBit(path, bitIndex) != nil {
		return
	}
	h.sim.trace(h, "bit %d of byte %d of %s flips", bitIndex%8, bitIndex/8, path)
	d.hasWitnessRegressed = h.kind == kindWitness
	flip := bitFlip{path: path, offset: bitIndex / 8, value: byte(d.readByte(path, bitIndex/8))}
	flip.original = flip.value ^ 1<<(bitIndex%8)
	for _, r := range owners {
		r.recordFlip(flip)
	}
}

// diskFaults is what the file system has in store for one process.
type diskFaults struct {
	// crash, if set, runs in place of the call that takes crashCountdown to zero.
	crash          func()
	crashCountdown int
	// failingOperation, if set, makes the next such call return EIO.
	failingOperation vfs.Operation
	// failingLog, if set, limits failingOperation to the files of that log.
	failingLog *logSimulation
	// refusesMetadata makes every write of the metadata file return EIO.
	refusesMetadata bool
	// hasSeenIOError covers the files of a witness, of the default log and of the store, and logsWithIOError the others.
	hasSeenIOError  bool
	logsWithIOError map[ids.LogID]bool
	// awaitSync, if set, suspends the caller of a sync until the device is done.
	awaitSync func()
}

func (p *process) interceptDiskCall(operation vfs.Operation, path string) error {
	if p.host.disk.isInspected {
		return nil
	}
	if p.awaitSync != nil && (operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory) {
		p.awaitSync()
	}
	if p.crash != nil && !p.hasEnded && operation != vfs.OperationGetFreeBytes {
		if p.crashCountdown--; p.crashCountdown <= 0 {
			p.sim.trace(p.host, "crashes at: %s %s", operation, path)
			p.sim.count("crash at a file system call: " + string(operation))
			p.crash()
		}
	}
	if !p.hasEnded && p.host.kind == kindNode {
		p.observeDiskCall(operation, path)
	}
	switch {
	case p.hasEnded:
		return fs.ErrClosed // The rest of the step must leave no trace.
	case p.refusesMetadata && operation == vfs.OperationWrite && strings.HasPrefix(filepath.Base(path), wal.MetadataName):
		p.hasSeenIOError = true
		return syscall.EIO
	case operation == p.failingOperation && (p.failingLog == nil || p.failingLog.getDisk(p.host).ownsFile(path)):
		p.sim.trace(p.host, "EIO at: %s %s", operation, path)
		p.failingOperation, p.failingLog = "", nil
		p.recordIOError(path)
		p.host.disk.hasFailedSync = p.host.disk.hasFailedSync || operation == vfs.OperationSync
		return syscall.EIO
	default:
		return nil
	}
}

func (p *process) recordIOError(path string) {
	for _, s := range p.sim.logs[1:] {
		if d := s.getDisk(p.host); path == d.getDirectory() || d.ownsFile(path) {
			p.logsWithIOError[s.id] = true
			return
		}
	}
	p.hasSeenIOError = true
}

// isExplainedByDisk reports whether the process may exit with err.
func (p *process) isExplainedByDisk(err error) bool {
	isStarting := p.shell == nil
	if errors.Is(err, wal.ErrDamaged) && !isStarting && !p.hasSeenIOError {
		return p.nodes[0].isExplainedByDamage(err)
	}
	return p.hasSeenIOError || isNoSpace(err) && isStarting && p.host.disk.isOvercommitted
}

func isNoSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) }
