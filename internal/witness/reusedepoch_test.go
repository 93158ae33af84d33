package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestNoChangeWithoutAPrimaryReusesALostEpoch(t *testing.T) {
	for name, attemptChange := range map[string]func(*cluster) error{
		"pause of failover": func(c *cluster) error {
			_, err := c.submitJSON("w1", `{"kind": "pause_failover", "until": "`+c.now.Add(time.Hour).Format(time.RFC3339)+`"}`)
			return err
		},
		"addition of a witness": func(c *cluster) error {
			_, err := c.submitJSON("w1", `{"kind": "add_witness", "witness": {"name": "w6", "site": "west", "address": "w6:7400"}}`)
			return err
		},
		"readmission of a witness": func(c *cluster) error {
			c.restartWithEmptyDisk("w5")
			c.runFor(5 * time.Second)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := restoreWithoutEast(t, 1)
			lost := c.hosts["east-1"].node.configuration
			applyToNames(mainNodes, c.killHost)
			c.runFor(time.Second)
			if err := attemptChange(c); err != nil {
				require.ErrorContains(t, err, "could undo this change")
			}
			require.Equal(t, "the epoch", c.hosts["w1"].core.GetConfiguration().Epoch, lost.Epoch-1)
			c.startHost("east-1")
			c.waitUntil("the witnesses halt", 3*time.Second, func() bool { return c.hosts["w1"].core.GetStatus().Halted })
			require.Equal(t, "the adopted policy", c.commitJSON("w1", `{"kind": "trust_disks"}`).Policy, lost.Policy)
			applyToNames(mainNodes, c.startHost)
			c.waitUntil("every witness votes", 10*time.Second, c.isHealthy)
		})
	}
}

// newClusterWithReusedEpoch adopts the epoch of west-1, while east-1 is stopped with the next one, which revokes a certificate.
// It returns once east-1 has returned and the witnesses have halted.
func newClusterWithReusedEpoch(t *testing.T) *cluster {
	c := newHealthyCluster(t, 1)
	c.expectsLostEpochs = true
	c.blockLinks(c.witnesses, mainNodes)
	c.runFor(50 * time.Millisecond)
	c.commitChanges(1)
	c.runFor(50 * time.Millisecond)
	c.killHost("west-1")
	lost := c.commitJSON("w1", `{"kind": "revoke", "revocation": {"name": "reports"}}`)
	c.runFor(50 * time.Millisecond)
	applyToNames(append([]string{"east-1"}, c.witnesses...), c.killHost)
	clear(c.blocked)
	c.restoreWitnessesFrom("main-1", c.witnesses)
	c.runFor(3 * time.Second)
	isHalted := func() bool { return c.hosts["w1"].core.GetStatus().Halted }
	c.startHost("west-1")
	c.waitUntil("the witnesses halt for west-1", 3*time.Second, isHalted)
	require.Equal(t, "the epoch of the adoption", c.commitJSON("w1", `{"kind": "trust_disks"}`).Epoch, lost.Epoch)
	c.runFor(time.Second)
	c.startHost("east-1")
	c.waitUntil("the witnesses halt for east-1", 3*time.Second, isHalted)
	return c
}

func TestLostEpochWithTheNumberOfAnAdoptionIsAdoptedToo(t *testing.T) {
	c := newClusterWithReusedEpoch(t)
	expected := c.hosts["east-1"].node.configuration.Revocations
	c.commitJSON("w1", `{"kind": "trust_disks"}`)
	c.runFor(2 * time.Second)
	require.Equal(t, "the revocations on main-1", c.hosts["main-1"].node.configuration.Revocations, expected)
	require.Equal(t, "whether the witnesses halted", c.hosts["w1"].core.GetStatus().Halted, false)
}

func TestLostEpochWithTheNumberOfAnAdoptionCanBeGivenUp(t *testing.T) {
	c := newClusterWithReusedEpoch(t)
	c.killHost("east-1")
	_, err := c.submitJSON("w1", `{"kind": "trust_disks"}`)
	require.ErrorContains(t, err, "no reachable data node has that epoch")
	forced := c.commitJSON("w1", `{"kind": "allow_data_loss"}`)
	c.startHost("east-1")
	c.runFor(2 * time.Second)
	require.Equal(t, "the forced term on east-1", c.hosts["east-1"].node.configuration.ForcedTerm, forced.Term)
	require.Equal(t, "whether the witnesses halted", c.hosts["w1"].core.GetStatus().Halted, false)
}
