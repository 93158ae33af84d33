package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// maxLogCount bounds the logs of one run, with those that were deleted.
const maxLogCount = 9

// logNames are few, so that requests collide and names are reused.
var logNames = []string{"lab", "orders", "ward"}

// logActions create, delete and move logs.
var logActions = []action{
	{"create log", func(s *logSimulation) { s.createLog(drawElement(s.random, logNames...)) }},
	{"delete log", func(s *logSimulation) { s.submitAnywhere(topology.Change{Kind: topology.KindDeleteLog}) }},
	{"delete and create log", (*logSimulation).recreateLog},
	{"set placement", (*logSimulation).setPlacement},
	{"rebalance", func(s *logSimulation) { s.submitAnywhere(topology.Change{Kind: topology.KindRebalance}) }},
	{"remove node", func(s *logSimulation) { s.defaultLog.changeMember(topology.KindRemoveStandby, s.drawNode()) }},
}

// logFaultActions concern the isolation of the logs on a disk.
var logFaultActions = []action{
	{"I/O error in one log", func(s *logSimulation) {
		if p := s.drawNode().process; p != nil {
			p.failingOperation, p.failingLog = drawElement(s.random, vfs.OperationSync, vfs.OperationWrite, vfs.OperationRename), s
		}
	}},
	{"bit flip in the journal", (*logSimulation).flipJournalBit},
	{"bit flip in the metadata", (*logSimulation).flipMetadataBit},
}

// drawLogs adds further logs to the parameters of a seed.
func (p *parameters) drawLogs(seed uint64) {
	s := deriveStream(seed, "logs")
	p.firstLogCount = 1 + s.random.IntN(len(logNames))
	p.writerCount, p.readerCount = min(p.writerCount, 2), 1
	if p.diskBytes != vfs.DefaultMemoryCapacity {
		p.diskBytes += int64(p.firstLogCount) * (p.diskBytes - p.reserveBytes)
	}
	// Spare nodes let replicas move.
	for count := s.random.IntN(3); count > 0 && len(p.nodeSites) < maxNodeHosts-1; count-- {
		p.nodeSites = slices.Insert(p.nodeSites, len(p.nodeSites)-p.ineligibleCount, s.random.IntN(p.siteCount))
	}
	p.faults = slices.Concat(p.faults, drawSubset(seed, "log faults", logFaultActions))
	selected := selectElements(logActions, func(action) bool { return s.drawChance(0.6) })
	p.operatorActions = slices.Concat(p.operatorActions, selected, selected)
	switch s.random.IntN(4) {
	case 0: // Moves overlap with each other, and with changes of windows.
		moves := selectActions(slices.Concat(logActions, operatorActions), "set placement", "rebalance", "remove node", "add standby", "remove member")
		p.operatorActions, p.operatorGap = slices.Concat(moves, moves, windowActions), s.drawScale(100*time.Millisecond, time.Second)
	case 1: // The witnesses lose disks while logs come and go.
		p.faults = slices.Concat(p.faults, selectActions(faultActions, "old witness disk", "empty witness disk", "total power cut"))
		p.operatorActions = slices.Concat(p.operatorActions, logActions)
	}
}

func selectActions(actions []action, names ...string) []action {
	return selectElements(actions, func(named action) bool { return slices.Contains(names, named.name) })
}

// createFirstLogs repeats its requests until the witnesses have taken them, or the faults end.
func (s *simulation) createFirstLogs() {
	missing := selectElements(logNames[:s.firstLogCount], func(name string) bool {
		return !slices.ContainsFunc(s.logs, func(log *logSimulation) bool { return log.getNewest().Name == name })
	})
	if len(missing) == 0 || s.isHealed {
		return
	}
	s.schedule(s.drawDuration(100*time.Millisecond, time.Second), func() {
		for _, name := range missing {
			s.createLog(name)
		}
		s.createFirstLogs()
	})
}

// drawLog returns the log that an action aims at.
func (s *simulation) drawLog(stream randomStream) *logSimulation {
	return drawElement(stream.random, s.listLiveLogs()...)
}

func (s *simulation) createLog(name string) {
	if len(s.logs) >= maxLogCount {
		return
	}
	change := topology.Change{Kind: topology.KindCreateLog, Name: name, Placement: s.drawPlacement()}
	for _, choices := range [][]topology.Setting{
		{{Key: "sync_standbys", Value: "1"}, {Key: "sync_standbys", Value: "1"}, {Key: "sync_standbys", Value: "2"}},
		{{Key: "history_bytes", Value: "1B"}, {Key: "history_bytes", Value: "16KiB"}, {Key: "history_until_trim", Value: "true"}},
	} {
		if s.drawChance(0.5) {
			change.Settings = append(change.Settings, drawElement(s.random, choices...))
		}
	}
	s.defaultLog.submitAnywhere(change)
}

func (s *logSimulation) recreateLog() {
	if s.id == ids.DefaultLog {
		return
	}
	s.submitAnywhere(topology.Change{Kind: topology.KindDeleteLog})
	s.schedule(s.drawScale(time.Millisecond, 2*time.Second), func() {
		if !s.isHealed {
			s.createLog(s.getNewest().Name)
		}
	})
}

func (s *logSimulation) setPlacement() {
	s.submitAnywhere(topology.Change{Kind: topology.KindSetPlacement, Placement: s.drawPlacement()})
}

// drawPlacement may return one that the witnesses must refuse.
func (s *simulation) drawPlacement() (drawn topology.Placement) {
	nodes := s.getCluster().Nodes
	switch s.random.IntN(5) {
	case 0:
		drawn.IsAll = true
	case 1, 2:
		drawn.Replicas = map[string]int{}
		for _, node := range nodes {
			if s.drawChance(0.7) {
				drawn.Replicas[node.Site]++
			}
		}
	}
	if s.drawChance(0.3) {
		drawn.HomeSite = drawElement(s.random, nodes...).Site
	}
	return drawn
}
