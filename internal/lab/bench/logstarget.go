package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

// DefaultLogsClientCount spreads the handles of a run with many logs over a few connections to each node.
const DefaultLogsClientCount = 8

// DefaultLogPrefix starts the names of the logs of a run without Options.LogPrefix.
const DefaultLogPrefix = "bench"

// GetLogName returns the name of the log with the given index.
func GetLogName(prefix string, logIndex int) string {
	return fmt.Sprint(cmp.Or(prefix, DefaultLogPrefix), "-", logIndex+1)
}

// CreateLogs creates those of the first logCount logs that do not exist, and returns how long it took until all were writable.
func CreateLogs(ctx context.Context, cluster *admin.Client, prefix string, logCount int) (time.Duration, error) {
	var request admin.CreateLogsRequest
	for index := range logCount {
		request.Names = append(request.Names, GetLogName(prefix, index))
	}
	start := time.Now()
	created, err := cluster.CreateLogs(ctx, request)
	if err != nil {
		return 0, err
	}
	progress, err := cluster.WaitUntilLogsAreWritable(ctx, created.Logs, nil)
	if !progress.Done {
		return 0, fmt.Errorf("the logs are created, but not writable: %s: %w", progress.Message, cmp.Or(err, admin.ErrRefused))
	}
	return time.Since(start), nil
}

// logsTarget gives each Writer a handle of its own.
type logsTarget struct {
	*LogTarget
	options Options
}

// ForLogs returns the target of a run with Options.ActiveLogs. Its handles use the clients of ShareClients, which must precede it.
func (t *LogTarget) ForLogs(options Options) MultiLogTarget { return &logsTarget{t, options} }

// Connect implements Target.
func (t *logsTarget) Connect(ctx context.Context, index int) (Writer, error) {
	// The writers of one log use different clients, and so do the busiest logs.
	logIndex, rank := t.options.getLogIndex(uint32(index)), index/t.options.ActiveLogs
	return connectWriter(ctx, t.shared[(logIndex+rank)%len(t.shared)].Log(GetLogName(t.options.LogPrefix, logIndex)))
}

// GetSource implements MultiLogTarget.
func (t *logsTarget) GetSource(logIndex int) Source {
	recordBytes := max(t.options.Size.getMaxBytes(), int(t.options.Bursts.Size), 1<<10)
	log := t.root.Log(GetLogName(t.options.LogPrefix, logIndex))
	return &LogTarget{ReadOptions: t.ReadOptions, root: log, firstRangeCount: uint64(rangeBytes / recordBytes)}
}
