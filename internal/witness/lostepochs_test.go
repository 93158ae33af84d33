package witness

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var mainNodes = []string{"main-1", "main-2", "main-3"}

func applyToNames(names []string, apply func(string)) {
	for _, name := range names {
		apply(name)
	}
}

// saveWitnessImages returns a function that restarts the witnesses from their current disks.
func (c *cluster) saveWitnessImages() (restore func()) {
	names, images := slices.Clone(c.witnesses), map[string]*vfs.Memory{}
	for _, name := range names {
		images[name] = c.hosts[name].disk.Clone(1)
	}
	return func() {
		c.expectsLostEpochs = true
		applyToNames(names, c.killHost)
		for _, name := range names {
			c.hosts[name].disk = images[name]
			c.startHost(name)
		}
	}
}

func (c *cluster) restartWithEmptyDisk(name string) {
	c.killHost(name)
	c.hosts[name].disk = vfs.NewMemory(uint64(c.now.UnixNano()))
	c.startHost(name)
}

func (c *cluster) waiveRestartRule(name string) {
	_, err := c.hosts[name].core.TrustDisks(c.now)
	c.checkWitness(c.hosts[name], err)
}

func (c *cluster) restoreWitnessesFrom(node string, witnesses []string) {
	applyToNames(witnesses, c.restartWithEmptyDisk)
	c.runFor(2 * time.Second)
	for _, name := range witnesses {
		_, err := c.hosts[name].core.RestoreConfiguration(c.now, c.hosts[node].node.configuration, "admin")
		c.checkWitness(c.hosts[name], err)
	}
}

func TestOverrideOutranksTheEpochsThatTheWitnessesLost(t *testing.T) {
	for name, recoverWitnesses := range map[string]func(*cluster){
		"restore": func(c *cluster) { c.restoreWitnessesFrom("east-1", c.witnesses) },
		"waiver": func(c *cluster) {
			applyToNames(c.witnesses[:4], c.restartWithEmptyDisk)
			c.startHost("w5")
			c.runFor(2 * time.Second)
			applyToNames(c.witnesses, c.waiveRestartRule)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newHealthyCluster(t, 1)
			c.expectsLostEpochs = true
			applyToNames([]string{"east-1", "west-1", "w5"}, c.killHost)
			c.commitChanges(20)
			c.runFor(time.Second)
			applyToNames(c.names, c.killHost)
			c.runFor(time.Second)
			applyToNames([]string{"east-1", "west-1"}, c.startHost)
			recoverWitnesses(c)
			c.runFor(3 * time.Second)
			forced := c.commitJSON("w1", `{"kind": "allow_data_loss"}`)
			require.Equal(t, "the forced term", forced.ForcedTerm, ids.Term(forced.Epoch))

			applyToNames(mainNodes, c.startHost)
			c.runFor(3 * time.Second)
			require.Equal(t, "whether the witnesses halted", c.hosts["w1"].core.GetStatus().Halted, false)
			require.Equal(t, "the term on main-1", c.hosts["main-1"].node.configuration.Term, forced.Term)
		})
	}
}

func TestFailoverAfterARestoreIsForcedUnlessThePrimaryHasReported(t *testing.T) {
	for _, hasReported := range []bool{true, false} {
		c := newHealthyCluster(t, 1)
		before := c.newest
		if !hasReported {
			c.killHost("main-1")
		}
		c.restoreWitnessesFrom("main-2", c.witnesses)
		c.runFor(3 * time.Second)
		c.killHost("main-1")
		c.runFor(time.Second)
		require.Equal(t, "whether the term follows the restored epoch", c.newest.Term == ids.Term(before.Epoch+1), hasReported)
		require.Equal(t, "whether the term is forced", c.newest.ForcedTerm == c.newest.Term, !hasReported)
	}
}

func TestAdoptionDoesNotUndoAnOverride(t *testing.T) {
	c := newHealthyCluster(t, 1)
	abandoned := *c.newest
	applyToNames(mainNodes, c.killHost)
	c.runFor(time.Second)
	forced := c.commitJSON("w1", `{"kind": "allow_data_loss"}`)
	abandoned.Epoch = forced.Epoch + 10
	returning := c.hosts["main-1"].node
	returning.configuration, returning.report.Epoch = &abandoned, abandoned.Epoch
	c.startHost("main-1")
	c.runFor(time.Second)
	adopted := c.commitJSON("w1", `{"kind": "trust_disks"}`)
	require.Equal(t, "the primary", adopted.Primary(), forced.Primary())
	require.Equal(t, "the epoch", adopted.Epoch, abandoned.Epoch+1)
}

func TestAdoptionRepeatsTheLostChangesOfWitnesses(t *testing.T) {
	for _, removed := range []string{"w1", "w2", "w5"} {
		c := newHealthyCluster(t, 1)
		restoreImages := c.saveWitnessImages()
		c.commitJSON("w3", `{"kind": "remove_witness", "name": "`+removed+`"}`)
		c.addHost("w6", "west", true)
		c.startHost("w6")
		c.commitJSON("w3", `{"kind": "add_witness", "witness": {"name": "w6", "site": "west", "address": "w6:7400"}}`)
		c.waitUntil("w6 votes", 5*time.Second, c.isHealthy)
		c.runFor(time.Second)
		c.killHost("w6")
		restoreImages()
		c.runFor(3 * time.Second)
		applyToNames(c.witnesses[:5], c.waiveRestartRule)
		c.runFor(3 * time.Second)
		c.commitJSON("w3", `{"kind": "trust_disks"}`)
		c.startHost("w6")
		c.waitUntil("w6 votes in place of "+removed, 10*time.Second, func() bool {
			return !c.newest.HasProcess(removed, true) && c.newest.HasProcess("w6", true) && c.isHealthy()
		})
	}
}

// The commit set has old disks too, so its reports do not show that the lost epochs saved nothing.
func TestFirstTermAfterSkippedEpochsIsForced(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.hosts["east-1"].node.report.Epoch += 10
	c.waitUntil("the witnesses halt", 3*time.Second, func() bool { return c.hosts["w1"].core.GetStatus().Halted })
	applyToNames(append([]string{"east-1"}, mainNodes...), c.killHost)
	applyToNames(mainNodes, c.startHost)
	adopted := c.commitJSON("w1", `{"kind": "allow_data_loss"}`)
	c.waitUntil("a new term begins", 3*time.Second, func() bool { return c.newest.Term > adopted.Term })
	require.Equal(t, "the forced term", c.newest.ForcedTerm, c.newest.Term)
}

// newClusterRestoredTwice leaves w5 stopped, with the log of the first restore.
func newClusterRestoredTwice(t *testing.T, seed uint64) *cluster {
	c := newHealthyCluster(t, seed)
	c.restoreWitnessesFrom("main-1", c.witnesses)
	for range 3 { // Each restart raises the Raft term.
		applyToNames(c.witnesses, c.killHost)
		applyToNames(c.witnesses, c.startHost)
		c.runFor(3 * time.Second)
	}
	c.killHost("w5")
	c.restoreWitnessesFrom("main-1", c.witnesses[:4])
	c.runFor(3 * time.Second)
	return c
}

func TestDiskOfAnEarlierRestoreDoesNotReplaceACommittedEpoch(t *testing.T) {
	c := newClusterRestoredTwice(t, 1)
	expected := c.commitJSON("w1", `{"kind": "set_policy", "key": "sync_timeout", "value": "1s"}`).Epoch
	c.runFor(time.Second)
	applyToNames(c.witnesses[:4], func(name string) { require.NoError(t, c.hosts[name].core.storage.flush()) })
	applyToNames(c.witnesses, c.killHost)
	applyToNames(c.witnesses, c.startHost)
	c.waitUntil("every witness votes", 5*time.Second, c.isHealthy)
	require.Equal(t, "the epoch of w5", c.hosts["w5"].core.GetConfiguration().Epoch, expected)
}

func TestOverrideAfterAnUnnoticedRollbackUsesNoTermAgain(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.addHost("east-2", "east", false)
	c.startHost("east-2")
	c.commitJSON("w1", `{"kind": "add_standby", "member": {"name": "east-2", "site": "east", "address": "east-2:7400"}}`)
	c.runFor(time.Second)
	remoteNodes, restoreImages := []string{"east-1", "east-2", "west-1"}, c.saveWitnessImages()
	applyToNames(remoteNodes, c.killHost)
	c.commitChanges(3)
	c.runFor(time.Second)
	lostEpoch := c.newest.Epoch
	applyToNames(mainNodes, c.killHost)
	restoreImages()
	applyToNames(remoteNodes, c.startHost)
	c.runFor(3 * time.Second)
	if actual := c.commitJSON("w1", `{"kind": "allow_data_loss"}`).Term; actual <= ids.Term(lostEpoch) {
		t.Fatalf("the override began term %d, expected one above the lost epoch %d", actual, lostEpoch)
	}
}

func TestFirstAppointmentAfterAnUpgradeOutranksWhatAnEarlierOverrideLost(t *testing.T) {
	for holder, archiveURL := range map[string]string{"a stopped member": "", "the archive": "file:///archive"} {
		c := newHealthyCluster(t, 1)
		c.expectsLostEpochs = true
		applyToNames(c.witnesses, func(name string) {
			core := c.hosts[name].core
			overridden := *core.getConfiguration() // As 12a52cf left it: no epoch is skipped, and no forced term listed.
			overridden.ForcedTerm, overridden.Policy.Archive.URL = overridden.Term, archiveURL
			core.replica.getDefaultLog().Configuration = &overridden.Configuration
			require.NoError(t, core.storage.replaceImage(core.replica.exportImage()))
		})
		applyToNames(c.names, c.killHost)
		applyToNames(slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return name == "west-1" && archiveURL == "" }), c.startHost)
		c.runFor(5 * time.Second)
		require.Equal(t, "whether the forced term exceeds the lost terms of "+holder, c.newest.ForcedTerm > 10_000_000, true)
	}
}

func TestOverrideAwaitsTheRecordThatAReportHasOvertaken(t *testing.T) {
	c := newHealthyCluster(t, 1)
	restore := c.saveWitnessImages()
	expected := c.commitJSON("w1", `{"kind": "set_policy", "key": "max_record_bytes", "value": "1000"}`).Policy.MaxRecordBytes
	c.runFor(time.Second)
	restore()
	c.waitUntil("the witnesses halt", 10*time.Second, func() bool { return c.hosts["w1"].core.GetStatus().Halted })
	c.recordDelay = 300 * time.Millisecond
	require.Equal(t, "max_record_bytes", c.commitJSON("w1", `{"kind": "allow_data_loss"}`).Policy.MaxRecordBytes, expected)
}
