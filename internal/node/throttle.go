package node

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
)

// maxStorePieces bounds the round trips to the disk that one write of the segments takes beside commits.
const maxStorePieces = 4

// scheduleFlush makes a flush that no commit waits for ask for the disk before each of its
// writes, until something does wait for it. Only the committer calls it.
func (r *Replica) scheduleFlush(requests []*replication.DiskRequest) {
	for _, request := range requests {
		switch {
		case request.MayYield:
			r.stopYielding()
			var ctx context.Context
			ctx, r.stopYielding = context.WithCancel(r.lifetime)
			throttle := r.host.bandwidth.NewWriteThrottle(ctx, traffic.ClassStandby)
			request.Throttle, throttle.WaitTime = throttle, &request.YieldTime
		case request.Kind == replication.DiskStore:
			request.Throttle = traffic.StoreThrottle{Limiters: r.host.bandwidth, MinPieceBytes: int(request.ByteCount) / maxStorePieces}
		case request.Kind == replication.DiskPrepareRepair:
			request.Throttle = r.host.bandwidth.NewWriteThrottle(r.lifetime, traffic.ClassMaintenance)
		case request.Kind == replication.DiskVerify:
			request.Throttle = r.host.bandwidth.NewReadThrottle(r.lifetime, traffic.ClassScrub)
		}
	}
	if r.core.IsFlushAwaited() {
		r.stopYielding()
	}
}

// identifyDisk returns the same text to all processes whose directories are on one device of one
// running kernel, also in containers. It returns "" if that is unknown.
func identifyDisk(directory string) string {
	var status syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || syscall.Stat(directory, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d", bytes.TrimSpace(bootID), status.Dev)
}
