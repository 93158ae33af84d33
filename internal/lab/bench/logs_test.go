package bench

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// memoryLogs sends each connection to the log that route selects.
type memoryLogs struct {
	logs  [BusyLogCount + 1]memoryTarget
	route func(connection int) int
}

func (m *memoryLogs) Connect(ctx context.Context, index int) (Writer, error) {
	return m.logs[m.route(index)].Connect(ctx, index)
}

func (m *memoryLogs) GetSource(logIndex int) Source { return &m.logs[logIndex] }

func runOnMemoryLogs(t *testing.T, target *memoryLogs) *Report {
	t.Helper()
	logCount := len(target.logs)
	report, err := Run(t.Context(), Options{Rate: 100_000, Duration: 50 * time.Millisecond, Connections: logCount, ActiveLogs: logCount}, target)
	require.NoError(t, err)
	require.Equal(t, "whether the logs were read back", report.Verified, true)
	return report
}

func TestRecordInAnotherLogIsAMismatch(t *testing.T) {
	report := runOnMemoryLogs(t, &memoryLogs{route: func(connection int) int { return max(connection, 1) }})
	require.Equal(t, "whether the records of the first log mismatch", report.Mismatched > 0, true)
}

func TestStallOfAQuietLogIsReportedForThatLog(t *testing.T) {
	const stall = 200 * time.Millisecond
	target := &memoryLogs{route: func(connection int) int { return connection }}
	target.logs[BusyLogCount].misbehave = func(m *memoryTarget, data []byte) (uint64, error) {
		time.Sleep(stall)
		return m.store(data), nil
	}
	report := runOnMemoryLogs(t, target)
	require.Equal(t, "mismatches", report.Mismatched, 0)
	require.Equal(t, "the quiet logs' longest latency", report.Logs.Quiet.MaxMs, report.Logs.LongestWaitsMs[BusyLogCount])
	require.Equal(t, "whether it includes the stall", report.Logs.Quiet.MaxMs >= toMilliseconds(stall), true)
}

func TestLogSharesDoNotDependOnTheirConnectionCounts(t *testing.T) {
	cumulative := newShares(Options{Connections: 3, ActiveLogs: 2, LogSkew: 1})
	if actual := cumulative[1] - cumulative[0]; math.Abs(actual-1.0/3) > 1e-9 {
		t.Errorf("the second of two logs has a share of %g, expected 1/3", actual)
	}
}
