package replication

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// verificationStepBytes is the log that one DiskVerify reads, unless a segment is longer.
const verificationStepBytes = 16 << 20

// verificationState is the node's progress in reading the log for which it replaces a retiring member.
type verificationState struct {
	isReading bool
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
			n.logger.Warn("cannot verify log for the removal of a member", "first_offset", next.First.Offset, "end_offset", next.End.Offset, "error", err)
		}
	}
	v.isReading = true
	n.startDiskRequest(request)
}
