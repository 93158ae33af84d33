package operator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeededOperator")
	seedCount = flag.Uint64("seeds", 2, "the number of seeds of TestSeededOperator")
	stepCount = flag.Int("steps", 50, "the commands and faults of each seed")
)

const (
	maxNodeCount    = 9
	maxWitnessCount = 5
	// maxFaultSteps is the number of steps for which a fault may last.
	maxFaultSteps = 12
)

// TestSeededOperator issues commands in any order, with no regard for the state of the cluster, between faults and under writes.
// A seed repeats the choices, but not the processes' timing.
func TestSeededOperator(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			o := &operator{cluster: startCluster(t, 3, random.IntN(3)), random: random, undos: map[int][]func(){}, hasImage: map[string]bool{}}
			defer func() { o.logf("checks: %v", o.checkCounts) }()
			stopLoad := o.startLoad(seed)
			o.runSteps(o.drawActions())
			o.recoverFromFaults()
			stopLoad()
			o.appendSegments(1)
		})
	}
}

// operator draws commands and faults.
type operator struct {
	*cluster
	random    *rand.Rand
	stepIndex int
	// undos ends faults, by the index of the step before which that is due.
	undos map[int][]func()
	// hasWitnessFault keeps a majority of the witnesses running, so that each command has an outcome.
	hasWitnessFault bool
	hasImage        map[string]bool
}

// drawActions gives each seed weights of its own, and omits some actions, so that rare combinations occur.
func (o *operator) drawActions() (actions []func()) {
	for _, action := range []struct {
		weight int
		run    func()
	}{
		{5, o.addAnyStandby},
		{5, func() { o.removeStandby(o.drawNode(), o.drawFlag()) }},
		{2, func() { o.resyncStandby(o.drawNode()) }},
		{5, func() { o.setMemberWindow(o.drawNode(), o.drawMemberWindow(), o.drawFlag()) }},
		{1, func() { o.submit("standby", "set", o.drawNode(), "sync_eligible", draw(o, "true", "true", "false")) }},
		{3, func() { o.setPolicyWindow(draw(o, "512KiB", "512KiB", "3MiB", "5s", "1h", "until_trim")) }},
		{3, o.setAnyPolicy},
		{1, func() { o.trimLog(o.random.IntN(o.ledger.getSavedEnd()+1), o.drawFlag()) }},
		{2, func() { o.submit("switchover", "--to", o.drawNode()) }},
		{2, o.setAnyArchive},
		{1, func() { o.releaseArchive() }},
		{1, o.changeWitnesses},
		{5, func() { o.scheduleUndo(o.stopProcesses(o.random.IntN(3) > 0, o.drawNode())) }},
		{1, func() { o.scheduleUndo(o.stopProcesses(true, o.status.listMembers()...)) }},
		{2, func() { o.scheduleUndo(o.isolateNode(o.drawNode())) }},
		{3, o.destroyAnyData},
		{2, func() { o.scheduleUndo(o.limitProcess(o.drawNode(), slowDisk)) }},
		{2, o.fillAnyDisk},
		{3, o.breakStore},
		{1, o.stopAnyWitness},
		{1, func() { time.Sleep(3 * time.Second) }},
	} {
		actions = append(actions, slices.Repeat([]func(){action.run}, action.weight*o.random.IntN(4))...)
	}
	return actions
}

func (o *operator) runSteps(actions []func()) {
	for o.stepIndex = range *stepCount {
		o.runStep(draw(o, actions...))
		if o.random.IntN(40) == 0 {
			o.recoverFromFaults()
		}
		time.Sleep(time.Duration(o.random.IntN(500)) * time.Millisecond)
	}
}

func (o *operator) runStep(action func()) {
	o.undoFaults(o.stepIndex)
	o.checkState()
	action()
	o.checkState()
	if o.stepIndex%4 == 0 {
		o.checkVerdict()
	}
}

func (o *operator) scheduleUndo(undo func()) {
	dueIndex := o.stepIndex + 1 + o.random.IntN(maxFaultSteps)
	o.undos[dueIndex] = append(o.undos[dueIndex], undo)
}

func (o *operator) undoFaults(dueIndex int) {
	for _, undo := range o.undos[dueIndex] {
		undo()
	}
	delete(o.undos, dueIndex)
}

func (o *operator) recoverFromFaults() {
	for delay := range maxFaultSteps + 1 {
		o.undoFaults(o.stepIndex + delay)
	}
	o.checkRecovery()
}

func draw[T any](o *operator, choices ...T) T { return choices[o.random.IntN(len(choices))] }

func (o *operator) drawFlag() lossFlag { return o.random.IntN(5) == 0 }

func (o *operator) drawMemberWindow() string {
	return draw(o, "default", "default", "2MiB", "8MiB", "8s", "1h", "until_trim", "until_trim")
}

func (o *operator) listProcesses(isWitness bool) (names []string) {
	for _, process := range o.ListProcesses() {
		if process.IsWitness == isWitness {
			names = append(names, process.Name)
		}
	}
	return names
}

// drawNode returns a member, or sometimes a node that may have been removed.
func (o *operator) drawNode() string {
	if o.random.IntN(8) == 0 {
		return draw(o, o.listProcesses(false)...)
	}
	return draw(o, slices.Sorted(slices.Values(o.status.listMembers()))...)
}

func (o *operator) addAnyStandby() {
	nodes, site := o.listProcesses(false), draw(o, sites...)
	name := fmt.Sprintf("node-%d", len(nodes)+1)
	if len(nodes) >= maxNodeCount || o.random.IntN(4) == 0 {
		name = draw(o, nodes...)
		site = o.FindProcess(name).Site
	}
	limits := draw(o, devcluster.Limits{}, slowDisk)
	o.addStandby(name, site, o.drawMemberWindow(), limits)
	o.scheduleUndo(func() { o.Must(o.SetLimits(devcluster.Limits{}, name)) })
}

func (o *operator) setAnyPolicy() {
	setting := draw(o,
		[]string{"sync_standbys", "1", "2", "2", "3"}, []string{"max_hold_bytes", "0", "1MiB", "4MiB"}, []string{"archive_age", "forever", "5s"},
		[]string{"archive_on_full", "refuse", "gap"}, []string{"site_relay", "true", "false"}, []string{"wan_compression", "true", "false"},
		[]string{"segment_bytes", strconv.Itoa(segmentBytes/2>>10) + "KiB", strconv.Itoa(segmentBytes>>10) + "KiB"})
	o.setPolicy(setting[0], draw(o, setting[1:]...))
}

func (o *operator) setAnyArchive() {
	if o.store == nil {
		o.setArchive(o.newStore(), keepHistory)
	} else if o.random.IntN(2) == 0 {
		o.setArchive(draw(o, nil, o.newStore()), o.drawFlag())
	}
}

func (o *operator) breakStore() {
	switch objects := o.listArchivedObjects(); {
	case o.store == nil:
		o.setAnyArchive()
	case len(objects) == 0: // Until it has an archive, an empty mount point is as good as the store.
	case o.random.IntN(4) == 0:
		o.deleteObject(draw(o, objects...))
	default:
		o.scheduleUndo(o.failStore(o.random.IntN(2) == 0))
	}
}

func (o *operator) destroyAnyData() {
	name := o.drawNode()
	o.scheduleUndo(o.stopProcesses(true, name))
	switch files, kind := o.listSegmentFiles(name), o.random.IntN(4); {
	case o.hasImage[name]:
		o.hasImage[name] = !o.destroyData(name, "returns to an old image", o.RestoreImage)
	case kind == 0:
		o.Must(o.SaveImage(name))
		o.hasImage[name] = true
	case kind == 1 && len(files) > 2:
		file := draw(o, files[:len(files)-2]...)
		o.destroyData(name, fmt.Sprint("loses its segment at offset ", file.offset), func(...string) error { return os.Remove(file.path) })
	default:
		o.wipeDisk(name)
	}
	if o.random.IntN(2) == 0 {
		o.scheduleUndo(o.limitProcess(name, slowDisk))
		o.Must(o.Start(name))
	}
}

// fillAnyDisk leaves space for a few segments, or only the reserve, or nothing.
func (o *operator) fillAnyDisk() {
	name := o.drawNode()
	freeBytes := draw[int64](o, reserveBytes+16*segmentBytes, reserveBytes+4*segmentBytes, reserveBytes/2, 1)
	o.scheduleUndo(o.limitProcess(name, devcluster.Limits{DiskCapacityBytes: o.MeasureDisk(name) + freeBytes}))
}

// listVoters returns nil unless every witness votes.
func (o *operator) listVoters() (names []string) {
	for _, witness := range o.status.Witnesses {
		if !witness.Voting {
			return nil
		}
		names = append(names, witness.Name)
	}
	slices.Sort(names)
	return names
}

func (o *operator) stopAnyWitness() {
	voters := o.listVoters()
	if o.hasWitnessFault || len(voters) < 3 {
		return
	}
	name, isKill := draw(o, voters...), o.random.IntN(3) > 0
	undo := o.stopProcesses(isKill, name)
	if isKill && o.random.IntN(2) == 0 {
		o.Must(o.Wipe(name))
	}
	o.hasWitnessFault = true
	o.scheduleUndo(func() {
		undo()
		o.hasWitnessFault = false
	})
}

func (o *operator) changeWitnesses() {
	name, count := fmt.Sprintf("witness-%d", len(o.listProcesses(true))+1), len(o.status.Witnesses)
	switch existing := draw(o, o.status.Witnesses...).Name; {
	case count > 3 && (count >= maxWitnessCount || o.random.IntN(2) == 0):
		o.submit("witness", "remove", existing)
	case o.random.IntN(2) == 0:
		o.addWitness(name, draw(o, sites...))
	default:
		o.replaceWitness(existing, name)
	}
	o.Run("", "context", "refresh")
}
