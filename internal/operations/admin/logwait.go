package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// pollLogs calls assess with each result of list, until it is done or abandoned. When ctx ends it returns the last progress with an error.
func pollLogs(ctx context.Context, list func(context.Context, string) (*LogList, error), pattern string,
	report func(Progress), assess func(*LogList) Progress,
) (Progress, error) {
	progress := newPending("the list of logs")
	for {
		startedAt := time.Now()
		switch logs, err := list(ctx, pattern); {
		case ctx.Err() != nil:
		case err != nil:
			progress = newPending("the list of logs: %v", err)
		case !logs.WitnessMajority:
			progress = newPending("a majority of the witnesses")
		default:
			progress = assess(logs)
		}
		if progress.Done || progress.Abandoned {
			return progress, nil
		}
		if report != nil {
			report(progress)
		}
		// A list of thousands of logs costs every process, so it takes at most half of their time.
		if err := wait.Sleep(ctx, max(pollInterval, time.Since(startedAt))); err != nil {
			return progress, err
		}
	}
}

// newPendingLogs returns the progress of a wait for logs, of which the first is explained by reason.
func newPendingLogs(logs []LogSummary, goal, reason string) Progress {
	names := make([]string, len(logs))
	for index, log := range logs {
		names[index] = log.Name
	}
	if reason != "" && len(logs) > 1 {
		reason = "; " + names[0] + ": " + reason
	} else if reason != "" {
		reason = ": " + reason
	}
	return newPending("%s %s%s", describeLogs(names), goal, reason)
}

func filterLogs(list *LogList, isSelected func(LogSummary) bool) []LogSummary {
	return slices.DeleteFunc(slices.Clone(list.Logs), func(log LogSummary) bool { return !isSelected(log) })
}

// WaitUntilLogsAreWritable is WaitForChange for a result of CreateLogs.
func (c *Client) WaitUntilLogsAreWritable(ctx context.Context, created []LogCreation, report func(Progress)) (Progress, error) {
	pattern := "*"
	if len(created) == 1 {
		pattern = created[0].Name
	}
	// Each log counts once it has been writable, since with thousands of them one may always be in a switchover.
	pending := map[ids.LogID]string{}
	for _, log := range created {
		pending[log.ID] = log.Name
	}
	return pollLogs(ctx, c.ListLogs, pattern, report, func(list *LogList) Progress {
		var waiting []LogSummary
		for _, log := range list.Logs {
			if log.Writable {
				delete(pending, log.ID)
			} else if pending[log.ID] != "" {
				waiting = append(waiting, log)
			}
		}
		switch {
		case len(pending) == 0 && len(created) == 1:
			return newDone("%s accepts writes", created[0].Name)
		case len(pending) == 0:
			return newDone("the %d logs accept writes", len(created))
		case len(waiting) > 0:
			return newPendingLogs(waiting, "to accept writes", waiting[0].Reason)
		}
		for id, name := range pending {
			if _, err := c.ForLogID(name, id).LocateLog(ctx); IsUnknownLog(err) {
				return newAbandoned("%v", err)
			}
		}
		return newPending("the witnesses' leader to list the new logs")
	})
}

// waitForLogs is the part of WaitForChange that no single log's status shows. It returns previous if there is none.
func (c *Client) waitForLogs(ctx context.Context, change topology.Change, committed *topology.View,
	previous Progress, report func(Progress),
) (Progress, error) {
	switch {
	case getJoiningName(change) != "" && c.isDefaultLog():
		return pollLogs(ctx, c.ListLogs, "*", report, func(list *LogList) Progress { return assessJoins(list, getJoiningName(change), previous) })
	case change.Kind == topology.KindSetMember && change.Key == "sync_eligible":
		return pollLogs(ctx, c.ListLogRecords, "*", report, func(list *LogList) Progress {
			return assessHandovers(list, c.LearnConfiguration(committed).FindNode(change.Name), previous)
		})
	case change.Kind == topology.KindSetPlacement:
		return pollLogs(ctx, c.ListLogRecords, c.logName, report, func(list *LogList) Progress { return assessPlacement(list, committed) })
	case change.Kind == topology.KindRebalance && change.Value != topology.CancelRebalance:
		return pollLogs(ctx, c.ListLogRecords, "*", report, func(list *LogList) Progress { return assessMoves(list, previous) })
	}
	return previous, nil
}

// getJoiningName returns the member that change adds or resyncs, or nothing.
func getJoiningName(change topology.Change) string {
	switch change.Kind {
	case topology.KindAddStandby:
		return change.Member.Name
	case topology.KindResyncStandby:
		return change.Name
	default:
		return ""
	}
}

// assessHandovers follows a change of sync_eligible of node, which may be nil. left is the result for `default`.
func assessHandovers(list *LogList, node *topology.Node, left Progress) Progress {
	if node == nil || node.SyncEligible {
		return left
	}
	waiting := filterLogs(list, func(log LogSummary) bool {
		return log.Primary == node.Name || slices.Contains(log.Synchronous, node.Name)
	})
	if len(waiting) > 0 {
		return newPendingLogs(waiting, "to replace "+node.Name+" in the commit set", waiting[0].Move)
	}
	return left
}

// assessJoins follows the join of a node to `default`, whose result is joined.
func assessJoins(list *LogList, node string, joined Progress) Progress {
	replicaCount := 0
	waiting := filterLogs(list, func(log LogSummary) bool {
		if log.ID == ids.DefaultLog || !slices.Contains(log.Replicas, node) {
			return slices.Contains(log.MissingNodes, node)
		}
		replicaCount++
		replica := log.Reports[node]
		return replica == nil || !replica.Readable || !replica.Complete && !joined.skipsHistory || slices.Contains(log.Joining, node)
	})
	switch {
	case len(waiting) > 0:
		return newPendingLogs(waiting, "to be copied to "+node, cmp.Or(waiting[0].Reason, waiting[0].Move))
	case replicaCount > 0:
		return newDone("%s, also of %d other logs", joined.Message, replicaCount)
	default:
		return joined
	}
}

func assessPlacement(list *LogList, committed *topology.View) Progress {
	logs := filterLogs(list, func(log LogSummary) bool { return log.ID == committed.Log })
	switch {
	case len(logs) == 0:
		return newAbandoned("the log %s was deleted", committed.Name)
	case logs[0].Epoch < committed.Epoch:
		return newPending("the witnesses' leader to apply epoch %d", committed.Epoch)
	case logs[0].Placement != committed.Placement.String() || logs[0].HomeSite != committed.Placement.HomeSite:
		return newAbandoned("a later change replaced the placement; see 'epochlog history --log %s'", committed.Name)
	case logs[0].Move != "":
		return newPending("the replicas to move: %s", logs[0].Move)
	case len(logs[0].Joining) > 0:
		return newPending("%s to join", formatNames(logs[0].Joining))
	}
	return newDone("the replicas are on %s, and %s is the primary", formatNames(logs[0].Replicas), logs[0].Primary)
}

// assessMoves follows the end of a rebalance, whose result is ended.
func assessMoves(list *LogList, ended Progress) Progress {
	if moving := filterLogs(list, func(log LogSummary) bool { return log.Move != "" }); len(moving) > 0 {
		return newPendingLogs(moving, "to move", moving[0].Move)
	}
	return ended
}

// minExplanationInterval is the least time between two lists of all logs that only explain a wait.
const minExplanationInterval = time.Second

// logListCache repeats ListLogRecords for at most a tenth of the time, since it costs the witnesses' leader for every log.
type logListCache struct {
	client    *Client
	list      *LogList
	err       error
	expiresAt time.Time
}

func (c *logListCache) getList(ctx context.Context) (*LogList, error) {
	if startedAt := time.Now(); !startedAt.Before(c.expiresAt) {
		c.list, c.err = c.client.ListLogRecords(ctx, "*")
		c.expiresAt = time.Now().Add(max(minExplanationInterval, 9*time.Since(startedAt)))
	}
	return c.list, c.err
}

// explainWait replaces the message of a pending change of the cluster by the logs that it waits for, if there are any.
func (c *logListCache) explainWait(ctx context.Context, change topology.Change, status *Status, progress Progress) Progress {
	member := status.Configuration.FindMemberByName(change.Name)
	isDraining := change.Kind == topology.KindRemoveStandby && member != nil && member.IsDraining
	if !isDraining && change.Kind != topology.KindRebalance {
		return progress
	}
	list, err := c.getList(ctx)
	if err != nil {
		return progress
	}
	if !isDraining {
		return assessMoves(list, progress)
	}
	remaining := filterLogs(list, func(log LogSummary) bool {
		return log.ID != ids.DefaultLog && slices.Contains(log.Replicas, change.Name)
	})
	if len(remaining) == 0 {
		return progress
	}
	if index := slices.IndexFunc(remaining, func(log LogSummary) bool { return log.IsMoveBlocked }); index > 0 {
		remaining[0], remaining[index] = remaining[index], remaining[0]
	}
	return newPendingLogs(remaining, "to leave "+change.Name, remaining[0].Move)
}

// waitForDeletion waits until no reachable node has a replica of the log.
func (c *Client) waitForDeletion(ctx context.Context, report func(Progress)) (Progress, error) {
	return pollLogs(ctx, c.ListLogs, c.logName, report, func(list *LogList) Progress {
		if names := list.unlistedReplicas[c.getLogID()]; len(names) > 0 {
			return newPending("%s to close the log", formatNames(names))
		}
		return newDone("no reachable node serves the log; one that is down deletes its replica when it returns")
	})
}
