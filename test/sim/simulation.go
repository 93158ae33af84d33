// Package sim is a deterministic simulator of a whole cluster. It runs the
// production state machines (replication.Node, witness.Core, wal.Log and
// producer.Producer) on one goroutine, over a seeded network, clocks and disks,
// and checks every promise after every step. docs/internals/simulator.md is its manual.
//
//	the world     scheduler, random, host, network, socket, disk
//	the shells    hostshell, node, diskrequests, link, witness
//	each log      log, replica
//	the users     writer, reader, consumer, operator
//	the faults    parameters, plan, faults, faultmodel
//	the checks    savedlog, check_node, check_epochs, check_calls, progress
package sim

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const clusterID ids.ClusterID = "simulated"

// simulation is one run.
type simulation struct {
	scheduler
	parameters
	network
	tracer

	seed uint64
	// plan is nil in a scenario.
	plan           *faultPlan
	milestoneCount int

	hosts          []*host
	hostsByAddress map[string]*host
	// spare is the node that was last added as a replacement.
	spare         *host
	frameBuffer   []byte
	store         *objectStore
	isLoadEnabled bool
	// skipsQueries stops the linearizable queries, which wake an idle log.
	skipsQueries bool
	// backfillBlockedUntil ends a period in which no member can copy history from another.
	backfillBlockedUntil time.Duration
	isHealed             bool
	// replacesWriterTokens plants an error: each append reaches the primary with the token that it requires.
	replacesWriterTokens bool
	// isReplicationSettled is true while only work on history is left after the faults.
	isReplicationSettled bool

	// logs holds every log that has ever existed, from defaultLog on.
	logs       []*logSimulation
	defaultLog *logSimulation
	calls      []*call
	operations map[ids.RequestID]*operation

	// What the fault model depends on.
	witnessRemovalEpoch ids.Epoch
	hasSmallDisk        bool
	// hasLostVoterMajority is set when a demotion leaves no majority of the voters with intact disks.
	hasLostVoterMajority bool
}

func newSimulation(seed uint64, output tracer) *simulation {
	output.counts = map[string]int{}
	s := &simulation{
		scheduler:      scheduler{randomStream: deriveStream(seed, "script")},
		seed:           seed,
		network:        network{cutCounts: map[route]int{}, linkFaults: map[*host]linkFault{}},
		tracer:         output,
		hostsByAddress: map[string]*host{},
		operations:     map[ids.RequestID]*operation{},
	}
	s.defaultLog = s.addLog(ids.DefaultLog)
	return s
}

// runSeed runs the plan that the seed draws.
func (s *simulation) runSeed() { s.runPlan(drawPlan(s.seed, drawParameters(s.seed))) }

// catchViolation calls run, and returns the check that it failed, if any.
func (s *simulation) catchViolation(run func()) (failure *violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *violation:
			failure = cause
		default:
			failure = &violation{checkNoPanic, s.now, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		if failure != nil {
			s.trace(nil, "%v", failure)
			return // A mutex may still be held.
		}
		for _, h := range s.hosts {
			if h.isRunning() {
				h.process.markEnded()
			}
			h.releaseProcess()
		}
	}()
	run()
	return nil
}

func (s *simulation) startCluster(chosen parameters) {
	s.parameters = chosen
	s.traceParameters()
	s.startStore()
	s.hasSmallDisk = s.diskBytes != vfs.DefaultMemoryCapacity
	var members []topology.Member
	var witnesses []topology.Witness
	for index, site := range s.nodeSites {
		added := s.addHost(kindNode, fmt.Sprintf("n%d", index+1), site)
		members = append(members, added.describeMember(index < len(s.nodeSites)-s.ineligibleCount))
		if indexFromEnd := len(s.nodeSites) - 1 - index; indexFromEnd < len(s.ownWindows) {
			members[index].History = &s.ownWindows[indexFromEnd]
		}
	}
	for index, site := range s.witnessSites {
		witnesses = append(witnesses, s.addHost(kindWitness, fmt.Sprintf("w%d", index+1), site).describeWitness())
	}
	genesis, err := topology.NewGenesis(clusterID, members, witnesses, s.policy)
	if err != nil {
		panic(err)
	}
	genesis.FailureTimeout = s.failureTimeout
	if s.mixesBuilds {
		genesis.ActiveVersion = oldBuild.Newest
	}
	s.defaultLog.recordFirstEpoch(genesis)
	for _, h := range s.listHosts(kindWitness) {
		h.bootstrapWitness()
	}
	for _, h := range s.hosts {
		s.schedule(h.streams.wakeups.drawDuration(0, 20*time.Millisecond), h.startProcess)
	}
	s.isLoadEnabled = true
	s.defaultLog.startLoad()
	s.runWithStream(deriveStream(s.seed, "first logs"), s.createFirstLogs)
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for s.events[0].at <= end {
		if next := s.popEvent(); next.process != nil {
			next.process.runStep(next.run)
		} else {
			s.runWithStream(next.stream, next.run)
		}
	}
	s.now = end
}
