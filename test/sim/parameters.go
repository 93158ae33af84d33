package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// parameters is what stays the same throughout one run.
type parameters struct {
	// nodeSites and witnessSites hold the site of each first process.
	nodeSites, witnessSites []int
	siteCount               int
	// ineligibleCount is how many of the last nodes are not sync_eligible.
	ineligibleCount int
	policy          topology.Policy
	failureTimeout  time.Duration
	// firstLogCount is how many further logs an operator creates at the start.
	firstLogCount int
	// ownWindows holds the history windows of the last nodes.
	ownWindows []topology.HistoryWindow

	cacheBytes, reserveBytes, diskBytes    int64
	stripeBytes, creditBytes, journalBytes int64
	// isCrowded makes the nodes act as hosts with many active logs.
	isCrowded bool
	// suspendsLogs makes the nodes close the files of each log that is not being written.
	suspendsLogs bool
	// forgedSegmentRate is the share of the segments in transfers whose last batch is replaced.
	forgedSegmentRate                   float64
	stateStorageInterval, scrubInterval time.Duration

	localLatency, remoteLatency time.Duration
	syncLatency, maxWakeupDelay time.Duration
	maxStoreDelay, auditSpacing time.Duration
	windowBytes                 int
	encodesControl              bool
	// ignoresNetworkDelay disables the network scheduler, to show that a check needs it.
	ignoresNetworkDelay bool
	maxClockOffset      time.Duration
	maxDriftPPM         int64

	writerCount, readerCount     int
	consumerCount                int
	appendInterval, readInterval time.Duration
	minRecordBytes               int
	maxRecordBytes               int
	conditionalRate, cancelRate  float64
	// stopsConsumers keeps each consumer from committing until the faults end.
	stopsConsumers bool
	// The load of each log alternates between busyDuration and a pause of idleDuration, unless that is 0.
	busyDuration, idleDuration time.Duration
	// closeRate is the chance that a writer becomes a new producer before a burst.
	closeRate float64
	// writerBufferBytes is the Options.BufferBytes of each writer, or 0 for no limit.
	writerBufferBytes int

	faults, operatorActions []action
	faultGap, operatorGap   time.Duration
	faultsEndAt             time.Duration
	maxFaultDuration        time.Duration
	witnessFaultShare       float64
	milestoneFaultRate      float64
	truncationCrashRate     float64
	// mixesBuilds starts each host with the old or the new build of an upgrade.
	mixesBuilds bool
	// restartsProcesses makes a supervisor restart every process that ends.
	restartsProcesses bool
}

// newReferenceParameters returns three nodes in the main site and three in two
// remote ones, five witnesses and the default policy, without any fault.
func newReferenceParameters() parameters {
	policy := topology.NewPolicy(topology.HistoryWindow{Bytes: 8 << 10})
	policy.SegmentBytes = 4 << 10
	return parameters{
		nodeSites: []int{0, 0, 0, 1, 1, 2}, witnessSites: []int{0, 0, 1, 1, 2}, siteCount: 3, policy: policy, failureTimeout: topology.DefaultFailureTimeout,
		stripeBytes: 16 << 10, journalBytes: 128 << 10, creditBytes: replication.DefaultCreditBytes, cacheBytes: 16 << 10, reserveBytes: 256 << 10, diskBytes: vfs.DefaultMemoryCapacity,
		stateStorageInterval: time.Second, scrubInterval: time.Hour,
		localLatency: 100 * time.Microsecond, remoteLatency: 10 * time.Millisecond,
		syncLatency: 500 * time.Microsecond, maxWakeupDelay: 50 * time.Microsecond, windowBytes: 1 << 20,
		writerCount: 2, readerCount: 1, appendInterval: 30 * time.Millisecond, readInterval: 30 * time.Millisecond, maxRecordBytes: 200,
	}
}

// drawParameters varies everything by seed. Each seed enables only some faults
// (swarm testing), because a run with all of them never stays healthy for long
// enough to reach the states that one of them would.
func drawParameters(seed uint64) parameters {
	p := newReferenceParameters()
	p.drawTopology(deriveStream(seed, "topology"))
	p.drawMachines(deriveStream(seed, "machines"))
	p.drawLoad(deriveStream(seed, "load").random)
	p.drawWideArea(deriveStream(seed, "wide area"))
	p.drawIdlePeriods(deriveStream(seed, "idle periods"))

	p.faults = drawSubset(seed, "faults", faultActions)
	p.operatorActions = drawSubset(seed, "operator actions", operatorActions)
	s := deriveStream(seed, "fault rates")
	p.faultGap = s.drawScale(100*time.Millisecond, 3*time.Second)
	p.operatorGap = s.drawScale(100*time.Millisecond, 3*time.Second)
	p.faultsEndAt = s.drawDuration(4*time.Second, 20*time.Second)
	p.maxFaultDuration = drawElement(s.random, 500*time.Millisecond, 3*time.Second, 8*time.Second)
	p.witnessFaultShare = drawElement(s.random, 0, 0.2, 0.4, 0.8)
	p.milestoneFaultRate = drawElement(s.random, 0, 0.1, 0.4)
	p.restartsProcesses = true
	p.isCrowded = deriveStream(seed, "crowding").drawChance(0.25)
	p.suspendsLogs = p.journalBytes == 64<<10
	if p.isEnabled("bit flip") {
		p.scrubInterval = s.drawScale(100*time.Millisecond, 10*time.Second)
	}
	if p.isEnabled("crash at a file system call") {
		p.truncationCrashRate = 0.5
	}
	return p
}

// drawSubset has a stream for each action, so that a new action changes only the seeds that enable it.
func drawSubset(seed uint64, purpose string, actions []action) []action {
	share := drawElement(deriveStream(seed, purpose).random, 0.1, 0.25, 0.5, 0.9)
	return selectElements(actions, func(candidate action) bool { return deriveStream(seed, purpose+"/"+candidate.name).drawChance(share) })
}

func (p *parameters) isEnabled(fault string) bool {
	return slices.ContainsFunc(p.faults, func(enabled action) bool { return enabled.name == fault })
}

func (p *parameters) drawTopology(s randomStream) {
	random := s.random
	p.siteCount, p.nodeSites, p.witnessSites = 1+random.IntN(3), nil, nil
	p.policy.SyncStandbys = drawElement(random, 0, 1, 1, 1, 2, 2, 2, 2, 2, 3)
	spareCount := drawElement(random, 0, 1, 1, 2, 3)
	p.ineligibleCount = random.IntN(spareCount/2 + 1)
	for index := range p.policy.SyncStandbys + 1 + spareCount {
		site := random.IntN(p.siteCount)
		if index <= p.policy.SyncStandbys && s.drawChance(0.8) {
			site = 0
		}
		p.nodeSites = append(p.nodeSites, site)
	}
	for index := range drawElement(random, 1, 2, 3, 3, 3, 3, 4, 5, 5, 5) {
		p.witnessSites = append(p.witnessSites, (index+1)%p.siteCount)
	}
	p.policy.SyncTimeout = drawElement(random, 200*time.Millisecond, 500*time.Millisecond)
	p.failureTimeout = drawElement(random, 300*time.Millisecond, 300*time.Millisecond, time.Second, 2*time.Second)
	p.policy.SegmentBytes = drawElement[int64](random, 1<<10, 1<<10, 4<<10, 16<<10, 1<<20)
	p.policy.MaxHoldBytes = drawElement[int64](random, 0, 0, 0, 2<<10, 8<<10, 32<<10)
	p.policy.History = drawElement(random, []topology.HistoryWindow{
		{Bytes: 1}, {Bytes: 1}, {Bytes: 4 << 10}, {Bytes: 64 << 10}, {Age: time.Second}, {UntilTrim: true},
	}...)
	for range drawElement(random, 0, 0, 1, 2) {
		p.ownWindows = append(p.ownWindows, drawOwnWindow(random))
	}
}

func drawOwnWindow(random *rand.Rand) topology.HistoryWindow {
	return drawElement(random, []topology.HistoryWindow{{Bytes: 16 << 10}, {Age: 3 * time.Second}, {Age: time.Hour}, {Age: time.Hour}, {UntilTrim: true}}...)
}

// drawWideArea gives a site that has a relay enough standbys to need one.
func (p *parameters) drawWideArea(s randomStream) {
	p.policy.WANCompression, p.policy.SiteRelay = s.drawChance(0.5), s.drawChance(0.3)
	if p.policy.SiteRelay {
		site, count := s.random.IntN(p.siteCount), min(2+s.random.IntN(2), maxNodeHosts-len(p.nodeSites))
		p.nodeSites = slices.Insert(p.nodeSites, len(p.nodeSites)-p.ineligibleCount, slices.Repeat([]int{site}, count)...)
	}
}

func (p *parameters) drawMachines(s randomStream) {
	random := s.random

	p.stripeBytes = drawElement[int64](random, 1, 4<<10, 64<<20)
	p.cacheBytes = drawElement[int64](random, 1, 2000, 64<<10, wal.DefaultCacheBytes)
	p.stateStorageInterval = drawElement(random, 100*time.Millisecond, time.Second, time.Second)
	p.localLatency = s.drawScale(20*time.Microsecond, 2*time.Millisecond)
	p.remoteLatency = s.drawScale(2*time.Millisecond, 25*time.Millisecond)
	p.syncLatency = s.drawScale(100*time.Microsecond, 20*time.Millisecond)
	p.maxWakeupDelay = s.drawScale(10*time.Microsecond, 3*time.Millisecond)
	p.windowBytes = drawElement(random, 2<<10, 1<<20, 1<<20)
	p.journalBytes = drawElement[int64](random, 8<<10, 64<<10, 256<<10)
	p.creditBytes = drawElement[int64](random, 4<<10, 64<<10, replication.DefaultCreditBytes)
	p.encodesControl = s.drawChance(0.03)
	p.maxClockOffset = drawElement(random, 0, time.Second, 3*time.Hour)
	p.maxDriftPPM = drawElement[int64](random, 0, 0, 0, 100, 50_000)
	if s.drawChance(0.1) {
		p.diskBytes = p.reserveBytes + drawElement[int64](random, 48<<10, 96<<10, 256<<10)
	}
}

func (p *parameters) drawLoad(random *rand.Rand) {
	p.writerCount, p.readerCount = 1+random.IntN(3), 1+random.IntN(2)
	p.appendInterval = drawElement(random, 20*time.Millisecond, 60*time.Millisecond, 60*time.Millisecond, 200*time.Millisecond, time.Second)
	p.maxRecordBytes = drawElement(random, 16, 200, 200, 1000)
	p.conditionalRate = drawElement(random, 0, 0.1, 0.9)
	p.cancelRate = drawElement(random, 0, 0.02, 0.2)
	p.closeRate = drawElement(random, 0, 0, 0.02, 0.2)
	p.writerBufferBytes = drawElement(random, 0, 0, 256, 4<<10, 64<<10)
	if random.IntN(40) == 0 {
		// Some thresholds, such as being caught up, are about a mebibyte.
		p.maxRecordBytes, p.policy.SegmentBytes, p.windowBytes = 24<<10, 256<<10, 256<<10
		p.creditBytes = max(p.creditBytes, 1<<20)
		p.reserveBytes, p.diskBytes = 8<<20, drawElement[int64](random, 12<<20, vfs.DefaultMemoryCapacity)
	}
}
