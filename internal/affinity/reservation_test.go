package affinity

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// startReserver returns the cores of a new goroutine that has tried to reserve one.
func startReserver() (cores []int, release func()) {
	listed, isReleased := make(chan []int), make(chan struct{})
	go func() {
		defer close(listed)
		var reservation Reservation
		defer reservation.Release()
		reservation.acquire()
		listed <- ListCores()
		<-isReleased
	}()
	return <-listed, func() {
		close(isReleased)
		<-listed
	}
}

func useCores(t *testing.T, count int) []int {
	t.Helper()
	all := ListCores()
	if len(all) < count {
		t.Skipf("the test needs %d cores, and has %d", count, len(all))
	}
	AllowReservations()
	require.NoError(t, MoveProcess(all[:count]))
	t.Cleanup(func() { require.NoError(t, MoveProcess(all)) })
	return all[:count]
}

func TestReservedCoresAreExclusiveAndLeaveSomeToShare(t *testing.T) {
	all := useCores(t, minSharedCores+2)
	first, releaseFirst := startReserver()
	second, releaseSecond := startReserver()
	refused, releaseRefused := startReserver()
	shared := ListCores()
	require.Equal(t, "the core counts", []int{len(first), len(second), len(shared)}, []int{1, 1, minSharedCores})
	require.Equal(t, "the cores of all threads", slices.Sorted(slices.Values(slices.Concat(first, second, shared))), all)
	require.Equal(t, "the cores of a third reserver", refused, shared)
	releaseFirst()
	releaseRefused()
	require.Equal(t, "whether the second core is shared", slices.Contains(ListCores(), second[0]), false)
	releaseSecond()
	require.Equal(t, "the cores after every release", ListCores(), all)
}

func TestReleaseKeepsTheCoresThatAnOperatorHasSet(t *testing.T) {
	useCores(t, minSharedCores+1)
	_, release := startReserver()
	chosen := ListCores()
	require.NoError(t, MoveProcess(chosen))
	release()
	require.Equal(t, "the cores", ListCores(), chosen)
}

func TestBusyTimeCountsOnlyTheGivenCores(t *testing.T) {
	const stat = "cpu  1 9 9 9 9\ncpu0 1 2 3 400 5\ncpu1 10 20 30 400 5\ncpu2 100 200 300 400 5\nintr 1 2 3 4\n"
	require.Equal(t, "the busy time", parseBusyTime(stat, newSet(1, 2)), 660*statTick)
}

func TestNoCoreIsHeldBesideABusyProcess(t *testing.T) {
	useCores(t, minSharedCores+1)
	busy := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, busy.Start())
	t.Cleanup(func() { _ = busy.Wait() })
	var reservation Reservation
	defer reservation.Release()
	exclusivity.isExclusive.Store(true)
	reservation.Renew()
	require.Equal(t, "the reservation before the measurement", reservation.IsHeld(), true)
	require.WaitUntil(t, time.Minute, "the core is released", func() bool {
		reservation.Renew()
		return !reservation.IsHeld()
	})
}
