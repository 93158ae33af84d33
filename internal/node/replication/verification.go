package replication

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// verificationStepBytes is the log that one DiskVerify reads, unless a segment is longer.
const verificationStepBytes = 16 << 20

// archiveVerificationSegments is how many archived segments one request reads.
const archiveVerificationSegments = 16

// verificationState is the node's progress in reading the log for which it replaces a retiring member.
type verificationState struct {
	isReading, isReadingArchive bool
	// failedRange is that of the last failure, so that its retries are not logged.
	failedRange ids.Range
}

// reviewVerification runs periodically, and after each successful step.
func (n *Node) reviewVerification(now time.Time) {
	v := &n.verification
	if v.isReading || n.member == nil || n.follower.isDiscarding {
		return
	}
	next, epoch, isFound := n.keeper.FindNextVerification(new(n.describeReplica(now)), verificationStepBytes)
	if !isFound {
		return
	}
	request := &DiskRequest{Kind: DiskVerify}
	request.run = func(disk *Disk) error {
		return disk.Log.VerifyRange(next.First.Position, next.End.Position, request.Throttle)
	}
	request.complete = func(now time.Time, err error) {
		if v.isReading = false; err == nil {
			n.keeper.MarkVerified(next, epoch)
			n.reviewVerification(now)
		} else if next != v.failedRange && !errors.Is(err, wal.ErrReleased) {
			v.failedRange = next
			n.logger.Warn("cannot verify log that another holder is about to give up", "first_offset", next.First.Offset, "end_offset", next.End.Offset, "error", err)
		}
	}
	v.isReading = true
	n.startDiskRequest(request)
}

// reviewArchiveVerification is reviewVerification for archived log. The uploader learns of each damaged object, and stores it again.
func (n *Node) reviewArchiveVerification() {
	v := &n.verification
	from, epoch, isFound := n.keeper.FindNextArchiveVerification()
	if !isFound || v.isReadingArchive || n.member == nil {
		return
	}
	archived := n.archive.GetLog(n.GetConfiguration())
	if archived == nil {
		return
	}
	var check wire.ArchiveCheck
	v.isReadingArchive = true
	n.startDiskRequest(&DiskRequest{
		Kind: DiskArchive,
		run: func(disk *Disk) (err error) {
			segmentCount := 0
			check, err = archived.Verify(disk.Archive.Lifetime, disk.Archive.Source, from, func() bool {
				segmentCount++
				return segmentCount >= archiveVerificationSegments
			})
			return err
		},
		complete: func(_ time.Time, err error) {
			if v.isReadingArchive = false; err == nil && n.keeper.MarkArchiveVerified(&check, epoch) {
				n.reviewArchiveVerification()
			}
		},
	})
}
