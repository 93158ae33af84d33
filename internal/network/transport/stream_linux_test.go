package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestDelayedAcknowledgementIsNoQueue(t *testing.T) {
	for unackedCount, expected := range []time.Duration{0, 0, 0, 5 * time.Millisecond} {
		require.Equal(t, "queue delay", computeOwnQueueDelay(&unix.TCPInfo{Rtt: 5010, Min_rtt: 10, Unacked: uint32(unackedCount)}), expected)
	}
}
