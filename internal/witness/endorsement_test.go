package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestIsolatedWitnessIgnoresAWitnessThatWasNeverAdded(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.blockLinks([]string{"w5"}, c.names)
	c.runFor(2 * topology.IsolationTimeout)
	announced := *c.newest
	announced.Epoch += 100
	isolated, sender := c.hosts["w5"].core, wire.Peer{Endpoint: wire.Endpoint{Name: "spare"}, IsWitness: true}
	require.NoError(t, isolated.Step(c.now, sender, &wire.Control{Announce: wire.NewAnnounce(&announced)}))
	require.Equal(t, "the newest epoch that w5 knows", isolated.getNewestKnownEpoch(), c.newest.Epoch)
}

func TestGroupKeySurvivesARestartAndIsReplacedAfterARestore(t *testing.T) {
	c := newHealthyCluster(t, 1)
	commitAndVerify := func(timeout string, isKeyReplaced bool) {
		previous := c.newest
		c.runFor(3 * time.Second)
		c.commitJSON("w1", `{"kind": "set_policy", "key": "sync_timeout", "value": "`+timeout+`"}`)
		c.runFor(time.Second)
		require.Equal(t, "whether the key was replaced", !c.newest.WitnessKey.Equal(previous.WitnessKey), isKeyReplaced)
		for _, name := range c.witnesses {
			require.Equal(t, "whether "+name+" is endorsed", c.newest.AcceptsEndorsement(name, c.hosts[name].core.endorsement.signature), true)
		}
	}
	applyToNames(c.witnesses, c.killHost)
	applyToNames(c.witnesses, c.startHost)
	commitAndVerify("1s", false)
	c.restoreWitnessesFrom("main-1", c.witnesses)
	commitAndVerify("2s", true)
}

func TestEmptyWitnessIgnoresAWitnessThatWasNeverAdded(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.blockLinks([]string{"w5"}, c.names)
	c.restartWithEmptyDisk("w5")
	c.runFor(2 * topology.IsolationTimeout)
	empty, sender := c.hosts["w5"].core, wire.Peer{Endpoint: wire.Endpoint{Name: "spare"}, IsWitness: true}
	require.NoError(t, empty.Step(c.now, sender, &wire.Control{Announce: wire.NewAnnounce(c.newest)}))
	require.Equal(t, "the newest epoch that w5 knows", empty.getNewestKnownEpoch(), 0)
}
