package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxPlansPerTick bounds the time that the placer takes from the detector.
	maxPlansPerTick = 256
	// activeMovesPerStep gives the bound on the logs that copy a replica or switch over at one time, from that on the steps in a tick.
	activeMovesPerStep = 16
	// activeMoveTimeout is when a move stops counting against that bound, so that blocked ones do not stop all others.
	activeMoveTimeout = time.Minute
	// replanInterval is the period at which a log that waits is planned again, and a removal or a rebalance is checked for its end.
	replanInterval = 500 * time.Millisecond
)

// placer takes the steps that package placement names, for the leader. Its state only saves work and limits the rate:
// the next leader starts with every log, and finds the same steps in the committed records.
type placer struct {
	// state and clusterEpoch are those under which all logs were last queued.
	state        *state
	clusterEpoch ids.ClusterEpoch
	// requeuedAt is when they were.
	requeuedAt time.Time
	// queue holds the logs to plan, and isQueued indexes it.
	queue    []ids.LogID
	isQueued map[ids.LogID]bool
	// waiting holds the logs that lack their placement, and throttled those of them that wait only for other moves to end.
	waiting, throttled map[ids.LogID]bool
	// activeMoves holds the start of each move.
	activeMoves map[ids.LogID]time.Time
	replannedAt time.Time
	// plannedMoves is what remains of the plan of a rebalance.
	plannedMoves []placement.Move
	// handovers has the record from which each of its moves of a primary started.
	handovers map[placement.Move]*topology.Configuration
}

func newPlacer() *placer {
	return &placer{
		isQueued: map[ids.LogID]bool{}, waiting: map[ids.LogID]bool{}, throttled: map[ids.LogID]bool{}, activeMoves: map[ids.LogID]time.Time{},
		handovers: map[placement.Move]*topology.Configuration{},
	}
}

func (p *placer) queueLogs(logs ...ids.LogID) {
	for _, log := range logs {
		if !p.isQueued[log] && log != ids.DefaultLog {
			p.queue, p.isQueued[log] = append(p.queue, log), true
		}
	}
}

// getMaxStepsPerTick bounds the rate of changes. Each costs every member of its log a flush, which commits would wait behind.
func (c *Core) getMaxStepsPerTick() int { return max(2, len(c.getCluster().Nodes)/3) }

// countFreeMoves returns how many more moves may start.
func (c *Core) countFreeMoves() int {
	return activeMovesPerStep*c.getMaxStepsPerTick() - len(c.leadership.placer.activeMoves)
}

func (c *Core) newPlanner() *placement.Planner {
	return placement.NewPlanner(c.getCluster(), c.listReachableHosts(), c.load)
}

// NewPlanner returns a private planner for the records and the reachable nodes that this witness knows now, or nil if its disk is empty.
func (s *Server) NewPlanner() *placement.Planner {
	return queryCore(s, s.core.capturePlanner)()
}

// PlanLog is NewPlanner().PlanLog at a cost that does not grow with the number of logs.
func (s *Server) PlanLog(configuration *topology.Configuration) placement.Step {
	return queryCore(s, func() placement.Step {
		if s.core.replica == nil {
			return placement.Step{}
		}
		return s.core.newPlanner().PlanLog(configuration)
	})
}

// capturePlanner returns a function that does the slower part of Server.NewPlanner, and may run on any goroutine.
func (c *Core) capturePlanner() func() *placement.Planner {
	if c.replica == nil {
		return func() *placement.Planner { return nil }
	}
	cluster, hosts, buildLoad := c.getCluster(), c.listReachableHosts(), c.replica.captureLoad()
	return func() *placement.Planner { return placement.NewPlanner(cluster, hosts, buildLoad()) }
}

// captureLoad returns a function that builds the load of the logs as they are now, and may run on any goroutine.
func (s *state) captureLoad() func() *placement.Load {
	records := s.listConfigurations()
	sizes := make([]int64, len(records))
	for index, record := range records {
		sizes[index] = s.Logs[record.Log].Bytes
	}
	return func() *placement.Load {
		load := placement.NewLoad(records...)
		for index, record := range records {
			load.SetBytes(record.Log, sizes[index])
		}
		return load
	}
}

func (c *Core) updateLoadBytes() {
	for _, id := range c.replica.resizedLogs {
		if log := c.replica.Logs[id]; log != nil {
			c.load.SetBytes(id, log.Bytes)
		}
	}
	c.replica.resizedLogs = nil
}

// tickPlacer costs nothing for a log that has its placement.
func (c *Core) tickPlacer() {
	p := c.leadership.placer
	// A witness that has just started has heard from no node yet.
	if !c.hasElapsed(c.leadership.since, settleTime) || c.replica.term != c.group.term {
		return
	}
	if p.state != c.replica.state || p.clusterEpoch != c.getCluster().ClusterEpoch {
		p.state, p.clusterEpoch, p.plannedMoves = c.replica.state, c.getCluster().ClusterEpoch, nil
		p.requeuedAt = c.now
		p.queueLogs(slices.Sorted(maps.Keys(c.replica.Logs))...)
	}
	if c.hasElapsed(p.replannedAt, replanInterval) {
		p.replannedAt = c.now
		maps.DeleteFunc(p.activeMoves, func(_ ids.LogID, since time.Time) bool { return c.hasElapsed(since, activeMoveTimeout) })
		p.queueLogs(slices.Sorted(maps.Keys(p.waiting))...)
		c.finishDrain()
		c.planRebalance()
	}
	if freeCount := c.countFreeMoves(); freeCount > 0 && len(p.queue) < maxPlansPerTick {
		p.queueLogs(slices.Sorted(maps.Keys(p.throttled))[:min(len(p.throttled), freeCount, c.getMaxStepsPerTick())]...)
	}
	if len(p.queue) > 0 || len(p.plannedMoves) > 0 {
		c.takeSteps(c.newPlanner())
	}
}

func (c *Core) takeSteps(planner *placement.Planner) {
	p, stepCount := c.leadership.placer, 0
	for planCount := 0; planCount < maxPlansPerTick && stepCount < c.getMaxStepsPerTick(); planCount++ {
		var change topology.Change
		switch {
		case len(p.queue) > 0:
			change = c.planQueuedLog(planner)
		case len(p.plannedMoves) > 0 && c.countFreeMoves() > 0:
			change = c.planNextMove(planner)
		default:
			return
		}
		if change.Kind != "" {
			change.Actor, change.Time = c.options.Self.Name, c.now.UTC()
			c.proposeChanges(change)
			stepCount++
		}
	}
}

// planQueuedLog returns the change that is due for the first log of the queue, or the zero Change.
func (c *Core) planQueuedLog(planner *placement.Planner) topology.Change {
	p := c.leadership.placer
	log := p.queue[0]
	p.queue = p.queue[1:]
	delete(p.isQueued, log)
	delete(p.throttled, log)
	delete(p.waiting, log)
	record := c.replica.findConfiguration(log)
	if record == nil {
		delete(p.activeMoves, log)
		return topology.Change{}
	}
	c.load.SetLog(record) // An earlier step may have been dropped.
	step := planner.PlanLog(record)
	if step.IsSettled() && !placement.IsMoving(record) {
		delete(p.activeMoves, log)
		return topology.Change{}
	}
	if planner.IsStalled(record, &step) {
		delete(p.activeMoves, log)
	}
	_, isActive := p.activeMoves[log]
	if kind := step.Change.Kind; !isActive && (kind == topology.KindAddStandby || kind == topology.KindRequestSwitchover) {
		if c.countFreeMoves() <= 0 {
			p.throttled[log] = true
			return topology.Change{}
		}
		p.activeMoves[log] = c.now
	}
	if step.Next != nil { // Otherwise all steps of this tick would choose the same node.
		c.load.SetLog(step.Next)
	}
	p.waiting[log] = true
	return step.Change
}

// planNextMove returns the change that starts the next move of the rebalance, or the zero Change. The next plan has any that is lost.
func (c *Core) planNextMove(planner *placement.Planner) topology.Change {
	p := c.leadership.placer
	move := p.plannedMoves[0]
	p.plannedMoves = p.plannedMoves[1:]
	record := c.replica.findConfiguration(move.Log)
	if record == nil {
		return topology.Change{}
	}
	change, isDue := planner.PlanMove(record, move)
	if !isDue {
		return topology.Change{}
	}
	p.activeMoves[move.Log], p.waiting[move.Log] = c.now, true
	if move.IsPrimary {
		p.handovers[move] = record
	}
	return change
}

// checkOtherLogs refuses change, which gave next, if it takes a node from a log that cannot do without it.
// The intent cannot be withdrawn, so a removal that can never end must not start.
func (c *Core) checkOtherLogs(next *topology.View, change *topology.Change) error {
	if change.Log != ids.DefaultLog || change.Kind != topology.KindRemoveStandby && change.Kind != topology.KindSetMember {
		return nil
	}
	eligibleCount := next.CountEligibleNodes()
	if eligibleCount >= c.getCluster().CountEligibleNodes() {
		return nil
	}
	siteCount, isReachable := len(topology.Placement{}.CountEligibleBySite(next.CountNodesBySite())), c.isHostReachable(change.Name)
	for _, log := range slices.Sorted(maps.Keys(c.replica.Logs))[1:] {
		if err := c.replica.findConfiguration(log).CheckNodeMayGo(change.Name, eligibleCount, siteCount, isReachable); err != nil {
			return err
		}
	}
	return nil
}

// finishDrain lets one leaving node go that no other log names. Its intent is a cluster epoch, so no change
// that is in flight can add it to a log. Only the adoption of a lost epoch can.
func (c *Core) finishDrain() {
	if c.replica.Halt != nil || c.replica.hasHaltedLog() || c.isSurveying() {
		return
	}
	for _, member := range c.getConfiguration().Members {
		if member.IsDraining && len(c.replica.listLogsOf(member.Name)) == 1 {
			change := c.newOwnChange(topology.KindFinishDrain)
			change.Name = member.Name
			c.proposeChanges(change)
			return
		}
	}
}

// planRebalance plans again once the moves of the last plan have ended or stalled, and ends the rebalance if that finds none.
func (c *Core) planRebalance() {
	p := c.leadership.placer
	if !c.getCluster().IsRebalancing {
		clear(p.handovers)
		return
	}
	if len(p.plannedMoves) > 0 || len(p.activeMoves) > 0 || len(p.queue) > len(p.waiting) {
		return
	}
	records, planner := c.replica.listConfigurations(), c.newPlanner()
	isAwaited := func(record *topology.Configuration) bool {
		return placement.IsMoving(record) && !planner.IsStalled(record, new(planner.PlanLog(record)))
	}
	if slices.ContainsFunc(records, isAwaited) {
		return
	}
	if p.plannedMoves = slices.DeleteFunc(planner.PlanRebalance(records), c.wasHandoverCanceled); len(p.plannedMoves) == 0 && c.hasProbedEveryNode() {
		c.proposeChanges(c.newOwnChange(topology.KindFinishRebalance))
	}
}

// wasHandoverCanceled reports whether the primary has canceled move in this rebalance, as it does for a target that could not lead.
func (c *Core) wasHandoverCanceled(move placement.Move) bool {
	started, current := c.leadership.placer.handovers[move], c.replica.findConfiguration(move.Log)
	return started != nil && current.Term == started.Term && current.Epoch >= started.Epoch+2
}

// hasProbedEveryNode is false while a node that was just added may have yet to answer its first probe.
func (c *Core) hasProbedEveryNode() bool {
	return len(c.listReachableHosts()) >= len(c.getCluster().Nodes) || c.hasElapsed(c.leadership.placer.requeuedAt, 3*standbyProbeInterval)
}
