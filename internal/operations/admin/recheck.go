package admin

import (
	"context"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

// recheckPeriod is how long a check collects again the logs that accept no writes. A creation, a deletion and a switchover each
// look like an outage for a moment, and among many logs one of those is nearly always in progress during a rebalance.
const recheckPeriod = 2 * time.Second

// recheckOutages replaces the status of each log that accepts no writes, or whose receiver is connecting, with a later one,
// until that has ended or recheckPeriod has passed.
// The other logs keep their first status, since a later round would find some of them in the next switchover.
func (s *LogStatuses) recheckOutages(ctx context.Context, collect func() (*LogStatuses, error)) {
	hasOutage := func(status *Status) bool {
		return !status.Writable || status.Database != nil && status.Database.isConnecting
	}
	deadline := time.Now().Add(recheckPeriod)
	for delay := pollInterval; slices.ContainsFunc(s.Logs, hasOutage) && time.Now().Before(deadline); delay *= 2 {
		if wait.Sleep(ctx, min(delay, time.Until(deadline))) != nil {
			return
		}
		later, err := collect()
		if err != nil {
			return // The outages stand.
		}
		byID := map[ids.LogID]*Status{}
		for _, status := range later.Logs {
			byID[status.LogID] = status
		}
		for index, status := range s.Logs {
			if hasOutage(status) && byID[status.LogID] != nil {
				s.Logs[index] = byID[status.LogID]
			}
		}
		s.Logs = slices.DeleteFunc(s.Logs, func(status *Status) bool {
			isDeleted := later.isComplete && status.LogID != ids.DefaultLog && byID[status.LogID] == nil
			return hasOutage(status) && isDeleted
		})
	}
}
