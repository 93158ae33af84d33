package poller

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

type fakeReservation struct{ isHeld bool }

func (r *fakeReservation) Renew()       { r.isHeld = true }
func (r *fakeReservation) Release()     { r.isHeld = false }
func (r *fakeReservation) IsHeld() bool { return r.isHeld }

// pollFor simulates empty polls of pollTime each, until duration has passed or polling pauses.
func pollFor(s *spinner, duration, pollTime time.Duration) {
	if s.polledAt.Before(s.pausedUntil) {
		s.polledAt = s.pausedUntil
	}
	for end := s.polledAt.Add(duration); s.polledAt.Before(end) && !s.polledAt.Before(s.pausedUntil); {
		s.observePoll(s.polledAt.Add(pollTime))
		s.endWait(s.polledAt)
	}
}

func TestPollingPausesLongerForAsLongAsItLosesTheCPU(t *testing.T) {
	s := spinner{core: new(fakeReservation)}
	for expected := minSpinPause; expected < 4*maxSpinPause; expected *= 2 {
		pollFor(&s, time.Second, 3*time.Millisecond)
		require.Equal(t, "the pause after polls that lost a time slice", s.pausedUntil.Sub(s.polledAt), min(expected, maxSpinPause))
	}
	pollFor(&s, 10*reviewInterval, 10*time.Microsecond)
	pollFor(&s, time.Second, 3*time.Millisecond)
	require.Equal(t, "the pause after a quiet period", s.pausedUntil.Sub(s.polledAt), minSpinPause)
}

func TestPollerSleepsAfterALongWaitOfTheSameKindAndDuringAPause(t *testing.T) {
	s := spinner{core: new(fakeReservation)}
	waitFor := func(kind WaitKind, duration time.Duration) (isPolling bool) {
		isPolling = s.spin(kind)
		s.endWait(s.startedAt.Add(duration))
		return isPolling
	}
	waitFor(WaitForRequest, maxSpin)
	for range 2 {
		require.Equal(t, "polling for a completion after a short wait for one", waitFor(WaitForCompletion, maxSpin/2), true)
		require.Equal(t, "polling for a request after a long wait for one", waitFor(WaitForRequest, maxSpin), false)
	}
	require.Equal(t, "polling in WaitWithoutPolling", s.spin(WaitWithoutPolling), false)
	s.pausedUntil = time.Now().Add(time.Hour)
	require.Equal(t, "polling during a pause", s.spin(WaitForCompletion), false)
}

func TestCoreIsReservedOnlyWhilePollingPays(t *testing.T) {
	s := spinner{core: new(fakeReservation)}
	pollFor(&s, 2*reviewInterval, 10*time.Microsecond)
	require.Equal(t, "the reservation while polling", s.core.IsHeld() && s.getSleepTimeoutMs() > 0, true)
	s.polledAt = s.polledAt.Add(time.Minute)
	s.review(s.polledAt)
	require.Equal(t, "the reservation after a long sleep", s.core.IsHeld() || s.getSleepTimeoutMs() > 0, false)
	pollFor(&s, 2*reviewInterval, 10*time.Microsecond)
	require.Equal(t, "the reservation while polling again", s.core.IsHeld(), true)
	pollFor(&s, time.Second, 3*time.Millisecond)
	require.Equal(t, "the reservation during a pause", s.core.IsHeld(), false)
}
