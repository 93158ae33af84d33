package sim

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// logSimulation is the part of a run that concerns one log: its users, and what the checks know of it.
type logSimulation struct {
	*simulation
	id       ids.LogID
	replicas map[*host]*replica
	// coverageTickCount counts the calls of checkCoverage.
	coverageTickCount int
	// openings holds each nodeShell that has ever run.
	openings map[opening]*nodeShell
	writers  []*writer
	objects  archivedLog

	// What has happened, for the checks.
	batches               map[batchKey]*batch
	timelines             []*timeline
	epochs                []*epoch
	checkedConfigurations map[*topology.View]bool
	takeovers             []*takeover
	lastSavedCall         *call
	ledger                ledger
	writeRate             peakRateMeter
	// areConsumerHoldsVerified is set after the faults, and makes the consumers delete themselves.
	areConsumerHoldsVerified bool

	// What the fault model depends on.
	proposals         [][]topology.Process
	hasLostDisk       bool
	mayHaveSingleCopy bool
	// wasCreatedOnLostDisks is true if faults had replaced the disks of its whole first commit set before that was committed.
	wasCreatedOnLostDisks bool
}

// opening identifies one replica in memory.
type opening struct {
	boot        ids.BootID
	incarnation ids.Incarnation
}

func (s *simulation) addLog(id ids.LogID) *logSimulation {
	added := &logSimulation{
		simulation: s, id: id, replicas: map[*host]*replica{}, openings: map[opening]*nodeShell{}, objects: newArchivedLog(),
		batches: map[batchKey]*batch{}, checkedConfigurations: map[*topology.View]bool{},
	}
	s.logs = append(s.logs, added)
	return added
}

// findLog returns nil if no log has ever had id.
func (s *simulation) findLog(id ids.LogID) *logSimulation {
	for _, candidate := range s.logs {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (s *logSimulation) String() string {
	return fmt.Sprintf("log %s/%d", s.getNewest().GetName(), s.id%1000)
}

func (s *logSimulation) isDeleted() bool { return s.getNewest().IsDeleted }

func (s *simulation) listLiveLogs() []*logSimulation {
	return selectElements(s.logs, func(log *logSimulation) bool { return !log.isDeleted() })
}

// trace is simulation.trace with the name of the log.
func (s *logSimulation) trace(h *host, format string, arguments ...any) {
	if s.output != nil && s.id != ids.DefaultLog {
		format = s.String() + ": " + format
	}
	s.simulation.trace(h, format, arguments...)
}

// getCluster returns the newest configuration of the default log, which has every node and witness.
func (s *simulation) getCluster() *topology.View { return s.defaultLog.getNewest() }

func (s *logSimulation) recordFirstEpoch(first *topology.View) {
	s.epochs = []*epoch{{configuration: first, encoded: encodeConfiguration(first), committedAt: s.now}}
	s.mayHaveSingleCopy = first.Policy.SyncStandbys == 0
	s.startTimeline(0)
}

// findOpening returns nil if entry names no replica that has ever run.
func (s *logSimulation) findOpening(entry topology.Process) *nodeShell {
	return s.openings[opening{entry.Boot, entry.Incarnation}]
}

// deriveLogStream returns a stream that no other log has.
func (s *logSimulation) deriveLogStream(purpose string) randomStream {
	if s.id != ids.DefaultLog {
		purpose = fmt.Sprintf("log %d/%s", s.id, purpose)
	}
	return deriveStream(s.seed, purpose)
}

func (s *logSimulation) startLoad() {
	s.observeDisturbances()
	for index := range s.writerCount {
		s.runWithStream(s.deriveLogStream(fmt.Sprint("writer ", index)), func() { s.addWriter().generateLoad() })
	}
	for index := range s.readerCount {
		s.runWithStream(s.deriveLogStream(fmt.Sprint("reader ", index)), (&reader{sim: s}).run)
	}
	s.runWithStream(s.deriveLogStream("bounds"), s.queryBounds)
	s.startConsumers()
}
