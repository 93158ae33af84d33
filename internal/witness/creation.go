package witness

import (
	"errors"

	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// resolveLog returns the log of a request, and binds the request to its ID, so that it never passes to a later log with that name.
// It finishes the request and returns nil if there is no such log, or if it is a repeated deletion.
func (c *Core) resolveLog(pending *submission) *topology.View {
	request := &pending.request
	deleted := c.replica.deleted[request.Change.Log]
	if deleted == nil && request.LogName != "" {
		deleted = c.replica.deletedByRequest[namedRequest{request.Change.Request, request.LogName}]
	}
	if deleted != nil && request.Change.Kind == topology.KindDeleteLog && deleted.CreationRequest != request.Change.Request {
		pending.finish(Result{AlreadyDone: true, Summary: deleted.Entry.Summary}, nil)
		return nil
	}
	current, err := c.ResolveLog(request.LogName, request.Change.Log)
	if err != nil {
		pending.finishUnlessSurveying(err)
		return nil
	}
	request.Change.Log = current.Log
	return current
}

// decideCreation places the log. The leader checks again that its name is free.
func (c *Core) decideCreation(pending *submission) {
	change, group := pending.request.Change, pending.group
	if deleted := c.replica.deletedByRequest[namedRequest{change.Request, change.Name}]; deleted != nil {
		pending.finish(Result{}, topology.Refuse("request ID %q was used for a log %s that has been deleted", change.Request, change.Name))
		return
	}
	if existing := c.FindLog(change.Name); existing != nil && change.Name != topology.DefaultLogName {
		c.finishRepeatedCreation(pending, existing)
		return
	}
	if len(c.replica.Logs)+group.plannedCount+pending.request.PlannedLogCount >= topology.MaxLogCount {
		pending.finish(Result{}, topology.Refuse("a cluster holds at most %d logs besides `default`; delete one first", topology.MaxLogCount-1))
		return
	}
	if err := c.checkLogName(change.Name); err != nil {
		pending.finishUnlessSurveying(err)
		return
	}
	c.load.RemoveLog(change.Log)
	group.placedLogs = append(group.placedLogs, change.Log)
	change, err := placement.NewPlanner(c.getCluster(), c.listReachableHosts(), c.load).Place(&c.getConfiguration().Configuration, change)
	var created *topology.View
	if err == nil {
		created, err = c.applyChange(nil, &change)
	}
	if err != nil {
		pending.finish(Result{}, err)
		return
	}
	if pending.request.DryRun {
		group.plannedCount++
	}
	c.forwardSubmission(pending, change, Result{Current: created, Summary: topology.NewHistoryEntry(nil, created, change).Summary})
}

func (c *Core) finishRepeatedCreation(pending *submission, existing *topology.View) {
	change, log := pending.request.Change, c.replica.Logs[existing.Log]
	result := Result{Previous: existing, Current: existing}
	if entry := log.findRequest(change.Request); entry != nil {
		pending.finishRepeat(result, entry)
		return
	}
	err := existing.CheckRepeatedCreation(change)
	if result.AlreadyDone = errors.Is(err, topology.ErrAlreadyDone) || log.CreationRequest == change.Request; result.AlreadyDone {
		err = nil
	}
	pending.finish(result, err)
}

// releasePlacements takes the logs that a finished call placed and did not create out of the load.
func (c *Core) releasePlacements(group *submissionGroup) {
	for _, log := range group.placedLogs {
		if c.replica.Logs[log] == nil {
			c.load.RemoveLog(log)
		}
	}
}
