package fence

import (
	"fmt"
	"testing"
	"time"
)

// The walreceiver needs 3 s to connect, and 10 s to receive its segment again. The first one hangs.
func TestWatchdogLetsASlowWALReceiverCatchUp(t *testing.T) {
	var now, startedAt time.Time
	restartCount := 0
	for watchdog := newWALReceiverWatchdog(now); restartCount == 0 || now.Sub(startedAt) < 13*time.Second; now = now.Add(replayPollInterval) {
		title := "walreceiver"
		if age := now.Sub(startedAt); restartCount > 0 && age > 3*time.Second {
			title = fmt.Sprint("walreceiver streaming ", age)
		}
		if watchdog.isStalled(now, 1, title) {
			restartCount, startedAt = restartCount+1, now
		}
		if now.Sub(time.Time{}) > 20*time.Second {
			t.Fatalf("no walreceiver has caught up after 20 s and %d restarts", restartCount)
		}
	}
}
