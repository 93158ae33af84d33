package replication

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestSenderThatMissesSlotsKeepsItsRate(t *testing.T) {
	const slotCount, slotBytes = 1000, 240 << 10
	var state shippingState
	for slot := range slotCount {
		if state.grantQuota(slotBytes); slot%4 == 3 {
			state.shipped = state.quotaEnd
		}
	}
	if expected := ids.Position(slotCount * slotBytes); state.shipped != expected {
		t.Fatalf("the sender shipped %d bytes, expected %d", state.shipped, expected)
	}
	for range slotCount {
		state.grantQuota(slotBytes)
	}
	if burst := state.quotaEnd - state.shipped; burst > maxFollowingBytes+slotBytes {
		t.Fatalf("a stalled sender may send a burst of %d bytes, expected at most %d", burst, maxFollowingBytes+slotBytes)
	}
}

// The writes are saved in bursts, the catch-up rate is the lowest, and the sender
// misses slots and stops only between batches.
func TestStandbyCatchesUpAtTheLowestRate(t *testing.T) {
	const (
		slotsPerSecond = int(time.Second / shipInterval)
		catchUpBytes   = minCatchUpBytesPerSecond / int64(slotsPerSecond)
		lagSeconds     = 20
		burstBytes     = 1 << 20
		batchBytes     = 48 << 10
	)
	var state shippingState
	saved := ids.Position(lagSeconds * minCatchUpBytesPerSecond)
	for slot := 0; state.shipped < saved; slot++ {
		if slot > (lagSeconds+1)*slotsPerSecond {
			t.Fatalf("the standby lacks %d bytes after %d s, expected none", saved-state.shipped, lagSeconds+1)
		}
		newlySavedBytes := int64(0)
		if slot%5 == 0 {
			newlySavedBytes = burstBytes
		}
		saved += ids.Position(newlySavedBytes)
		for state.grantQuota(newlySavedBytes + catchUpBytes); slot%3 != 0 && state.shipped < state.quotaEnd; {
			state.shipped += ids.Position(max(1, cmp.Or(state.getFrameQuota(), maxShipBytes)/batchBytes) * batchBytes)
		}
	}
}

func TestQuietPeriodLeavesNoQuota(t *testing.T) {
	state := shippingState{shipped: 1 << 30, quotaEnd: math.MaxUint64}
	state.grantQuota(100 << 10)
	require.Equal(t, "the quota of the next frame", state.getFrameQuota(), 100<<10)
}

func TestPacedReaderKeepsItsRateInSmallMessages(t *testing.T) {
	const bytesPerSecond, oversleep = 50 << 20, time.Millisecond
	pace, start := ReadPace{bytesPerSecond: bytesPerSecond}, time.Unix(1, 0)
	messageBytes, sentBytes := pace.LimitMessage(1<<20), 0
	for now, dueAt := start, (time.Time{}); now.Sub(start) < 10*time.Second; now = dueAt.Add(oversleep) {
		sentBytes += messageBytes
		dueAt = pace.ScheduleNext(now, dueAt, messageBytes)
	}
	if excess := sentBytes - 10*bytesPerSecond; messageBytes > 128<<10 || excess < 0 || excess > 4*messageBytes {
		t.Fatalf("messages of %d bytes exceed the rate by %d bytes, expected at most 128 KiB and 0 to 4 messages", messageBytes, excess)
	}
}

// The pace assumes a write rate that a burst has left far behind.
func TestPaceLetsAReaderKeepUpWithABurst(t *testing.T) {
	const pacedRate, writeRate, readRate = 20 << 20, 800 << 20, 1600 << 20
	var pace ReadPace
	now, dueAt, lagBytes := time.Unix(1, 0), time.Time{}, int64(maxFollowingBytes+1)
	for range 10_000 {
		messageBytes := pace.LimitMessage(256 << 10)
		pace.update(now, lagBytes, pacedRate)
		dueAt = pace.ScheduleNext(now, dueAt, messageBytes)
		elapsed := max(dueAt.Sub(now), time.Duration(messageBytes)*time.Second/readRate)
		now, lagBytes = now.Add(elapsed), lagBytes+int64(elapsed.Seconds()*writeRate)-int64(messageBytes)
		if lagBytes > 4*maxFollowingBytes {
			t.Fatalf("the lag is %d bytes, expected at most %d", lagBytes, 4*maxFollowingBytes)
		}
	}
	pace.update(now.Add(time.Minute), 1<<30, pacedRate)
	require.Equal(t, "the rate after the reader's own pause", pace.bytesPerSecond, pacedRate)
}
