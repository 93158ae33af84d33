package admission

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

const slowFlushTime = 400 * time.Millisecond

type meterFixture struct {
	FlushMeter
	now time.Time
}

func (f *meterFixture) runFlush(byteCount int64, duration time.Duration) {
	ticket := f.StartWrite(f.now, WriteToSegments, byteCount)
	f.now = f.now.Add(duration)
	f.FinishWrite(f.now, ticket, 0)
}

func newSlowFixture(t *testing.T) *meterFixture {
	f := new(meterFixture)
	f.runFlush(100_000, slowFlushTime)
	require.Equal(t, "the fixed time after one slow flush", f.GetFixedFlushTime(), 0)
	f.runFlush(800_000, slowFlushTime)
	require.Equal(t, "the fixed time after a larger one", f.GetFixedFlushTime(), slowFlushTime)
	return f
}

func TestFlushTimeThatGrowsWithItsBytesIsNotFixed(t *testing.T) {
	f := new(meterFixture)
	f.runFlush(1000, 1500*time.Millisecond) // A stall.
	for _, byteCount := range []int64{250_000, 500_000, 410_000, 610_000, 1_400_000, 300_000} {
		f.runFlush(byteCount, time.Duration(byteCount)*time.Microsecond)
		require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 0)
	}
}

func TestSmallFlushBehindOtherBytesIsNotFixed(t *testing.T) {
	for _, otherKind := range []WriteKind{WriteInBackground, WriteToSegments} {
		f := new(meterFixture)
		f.runFlush(400_000, slowFlushTime)
		other := f.StartWrite(f.now, otherKind, 399_000)
		f.runFlush(1000, slowFlushTime)
		f.FinishWrite(f.now, other, 0)
		require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 0)
	}
}

func TestSmallFlushThatTakesLateBytesAlongIsNotFixed(t *testing.T) {
	f := new(meterFixture)
	f.runFlush(400_000, slowFlushTime)
	ticket := f.StartWrite(f.now, WriteToSegments, 1000)
	f.FinishWrite(f.now.Add(slowFlushTime), ticket, 399_000)
	require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 0)
}

func TestFixedFlushTimeEndsWhenLargerFlushesTakeLonger(t *testing.T) {
	f := newSlowFixture(t)
	f.runFlush(2_400_000, 3*slowFlushTime)
	require.Equal(t, "the fixed time after one outlier", f.GetFixedFlushTime(), slowFlushTime)
	f.runFlush(1_600_000, 2*slowFlushTime)
	require.Equal(t, "the fixed time after two", f.GetFixedFlushTime(), 0)
}

func TestFlushesOfOneAndTwoSyncsAreFixed(t *testing.T) {
	f := new(meterFixture)
	f.runFlush(100_000, slowFlushTime)
	f.runFlush(500_000, 2*slowFlushTime)
	f.runFlush(800_000, slowFlushTime)
	for range 4 {
		f.runFlush(700_000, 2*slowFlushTime)
		require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 2*slowFlushTime)
	}
}

func TestFixedFlushTimeEndsWithAFastFlush(t *testing.T) {
	f := newSlowFixture(t)
	f.runFlush(800_000, time.Millisecond)
	require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 0)
}

func TestFixedFlushTimeIncludesTheWaitForASharedJournal(t *testing.T) {
	f := new(meterFixture)
	first := f.StartWrite(f.now, WriteToJournal, 1000)
	second, third := f.StartWrite(f.now.Add(slowFlushTime/2), WriteToJournal, 1000), f.StartWrite(f.now.Add(slowFlushTime/2), WriteToJournal, 1000)
	f.FinishWrite(f.now.Add(slowFlushTime), first, 0)
	fourth := f.StartWrite(f.now.Add(slowFlushTime), WriteToJournal, 5000)
	for _, joined := range []WriteTicket{second, third, fourth} {
		f.FinishWrite(f.now.Add(2*slowFlushTime), joined, 0)
	}
	require.Equal(t, "the fixed time", f.GetFixedFlushTime(), slowFlushTime*3/2)
}

func TestFixedFlushTimeRisesIfLongerFlushesAreEqualToo(t *testing.T) {
	f := newSlowFixture(t)
	for _, byteCount := range []int64{1_200_000, 3_000_000, 2_000_000} {
		f.runFlush(byteCount, 2*slowFlushTime)
	}
	require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 2*slowFlushTime)
}

func TestDiskWithIrregularFlushesHasNoFixedTime(t *testing.T) {
	f := new(meterFixture)
	for _, irregularTime := range []time.Duration{slowFlushTime / 4, slowFlushTime * 3 / 2} {
		f.runFlush(40_000, slowFlushTime)
		f.runFlush(300_000, irregularTime)
	}
	f.runFlush(40_000, slowFlushTime)
	f.runFlush(800_000, slowFlushTime)
	require.Equal(t, "the fixed time", f.GetFixedFlushTime(), 0)
	for range irregularDuration / slowFlushTime {
		f.runFlush(800_000, slowFlushTime)
	}
	require.Equal(t, "the fixed time once they are regular", f.GetFixedFlushTime(), slowFlushTime)
}
