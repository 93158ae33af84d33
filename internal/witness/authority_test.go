package witness

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestRemovedWitnessCannotAdmitARestartingOne(t *testing.T) {
	for _, sender := range []string{"w5", "w2"} {
		for _, kind := range []string{"admission", "disk report"} {
			c := newHealthyCluster(t, 1)
			_, err := c.submitRequest("w1", Request{Change: topology.Change{Kind: topology.KindRemoveWitness, Name: "w5"}})
			require.NoError(t, err)
			c.runFor(time.Second)
			c.killHost("w4")
			c.blockLinks([]string{"w4"}, c.witnesses)
			c.startHost("w4")
			c.runFor(2 * topology.IsolationTimeout)

			restarting, source := c.hosts["w4"].core, c.hosts["w2"].core
			nonce, image := restarting.restart.nonce, encodeProto(source.replica.exportImage())
			content := message{Admission: &admission{Nonce: nonce, Image: image}}
			if kind == "disk report" {
				content = message{DiskReport: &diskReport{Nonce: nonce, LastTerm: 1000, Epoch: c.newest.Epoch, Image: image, Witnesses: c.newest.Witnesses[3:]}}
			}
			c.deliverControl(c.hosts[sender], c.hosts["w4"], encodeJSON(&wire.Control{Witness: encodeJSON(content)}))
			if isAdmitted := restarting.group != nil; isAdmitted != (sender == "w2") {
				t.Errorf("after the %s of %s, admitted = %v", kind, sender, isAdmitted)
			}
		}
	}
}

func TestRemovedWitnessLearnsOfItsRemoval(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.blockLinks([]string{"w5"}, c.names)
	_, err := c.submitRequest("w1", Request{Change: topology.Change{Kind: topology.KindRemoveWitness, Name: "w5"}})
	require.NoError(t, err)
	c.runFor(3 * time.Second)
	clear(c.blocked)
	c.waitUntil("w5 knows that it is no member", time.Second, func() bool { return c.hosts["w5"].core.GetStatus().State == StateNotMember })
}

func TestHaltedWitnessesAdoptOnlyTheConfigurationOfAMember(t *testing.T) {
	for sender, isMember := range map[string]bool{"east-1": true, "west-1": false} {
		c := newHealthyCluster(t, 1)
		_, err := c.submitRequest("w1", Request{Change: topology.Change{Kind: topology.KindRemoveStandby, Name: "west-1"}})
		require.NoError(t, err)
		offered := *c.newest
		offered.Epoch += 10
		leader := c.hosts[c.findLeader()]
		c.deliverControl(c.hosts["east-1"], leader, encodeJSON(newPoll(offered.Epoch, wire.Nonce{})))
		c.waitUntil("the witnesses halt", time.Second, func() bool { return leader.core.GetStatus().Halted })

		isAnswered := false
		c.startRequest(leader.Name, Request{Change: topology.Change{Kind: topology.KindTrustDisks}}, func(Result, error) { isAnswered = true })
		c.waitUntil("the override is answered", 2*submitTimeout, func() bool {
			c.deliverControl(c.hosts[sender], leader, encodeJSON(&wire.Control{Announce: wire.NewAnnounce(&offered)}))
			return isAnswered
		})
		require.Equal(t, "adoption of the configuration of "+sender, leader.core.GetConfiguration().Epoch > offered.Epoch, isMember)
	}
}

// w4 and w5 are cut off, with intact disks and the Raft log of the former group.
func TestRestoredWitnessesReplaceTheLogOfOneThatReturns(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.commitChanges(3)
	c.runFor(time.Second)
	wiped := c.witnesses[:3]
	c.blockLinks(wiped, c.witnesses[3:])
	for _, name := range wiped {
		c.killHost(name)
		c.hosts[name].disk = vfs.NewMemory(1)
	}
	for _, name := range append(wiped[:3:3], c.witnesses[3:]...) {
		c.startHost(name)
	}
	c.runFor(2 * time.Second)
	require.Equal(t, "the suggested command", c.hosts["w1"].core.GetStatus().Command, commandTrustDisks)

	foreign := *c.newest
	foreign.ClusterID, foreign.Configuration.Cluster = "other", "other"
	_, err := c.hosts["w1"].core.RestoreConfiguration(c.now, &foreign, "admin")
	if _, isRefusal := errors.AsType[*topology.RefusalError](err); !isRefusal {
		t.Fatalf("restoring another cluster's configuration returned %v, expected a refusal", err)
	}
	for _, name := range wiped {
		wasWaiting, err := c.hosts[name].core.RestoreConfiguration(c.now, c.hosts["main-1"].node.configuration, "admin")
		c.checkWitness(c.hosts[name], err)
		require.Equal(t, "whether "+name+" was waiting", wasWaiting, true)
		c.runFor(TickInterval)
	}
	term := c.newest.Term
	c.waitUntil("the restored witnesses have a leader", 3*time.Second, func() bool { return c.findLeader() != "" })
	c.commitChanges(1)
	clear(c.blocked)
	c.waitUntil("every witness votes", 5*time.Second, c.isHealthy)
	require.Equal(t, "the term", c.newest.Term, term)
}

// A suspended witness handles the refusals of its old dials after it learns of the new term.
func TestRefusalFromBeforeTheTermIsIgnored(t *testing.T) {
	c := newHealthyCluster(t, 1)
	witness, dialedAt := c.hosts["w3"], c.now
	c.killHost("main-1")
	c.runFor(time.Second)
	for _, dialedAt := range []time.Time{dialedAt, c.now} {
		for range refusalsAsProof {
			c.checkWitness(witness, witness.core.HandleRefused(c.now, c.hosts["main-2"].Endpoint, dialedAt))
		}
		require.Equal(t, "whether the new primary is unreachable", witness.core.GetStatus().PrimaryUnreachable != "", dialedAt.Equal(c.now))
	}
}
