package admin

import (
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestCheckAsksAgainWhileTheReceiverConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statuses := &LogStatuses{Logs: []*Status{{Writable: true, Database: &DatabaseStatus{isConnecting: true}}}}
		statuses.recheckOutages(t.Context(), func() (*LogStatuses, error) {
			return &LogStatuses{Logs: []*Status{{Writable: true, Database: &DatabaseStatus{Attached: true}}}}, nil
		})
		require.Equal(t, "attached", statuses.Logs[0].Database.Attached, true)
	})
}
