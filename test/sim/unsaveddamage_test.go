package sim

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// damageEachCopy flips a bit of data in every file of the log that has it.
func (h *host) damageEachCopy(data []byte) {
	directory := filepath.Join(dataDirectory, "log")
	var names []string
	h.disk.inspect(func() { names, _ = h.disk.memory.List(directory) })
	for _, name := range names {
		path := filepath.Join(directory, name)
		var content []byte
		h.disk.inspect(func() { content, _ = vfs.ReadFile(h.disk.memory, path) })
		if index := bytes.Index(content, data); index >= 0 {
			h.flipBit(path, 8*int64(index))
		}
	}
}

func (d *diskLog) hasDamagedDoublewriteFile() bool {
	return slices.ContainsFunc(d.flips, func(flip bitFlip) bool { return filepath.Base(flip.path) == "doublewrite" })
}

// The other members' logs could be shorter because they have lost saved records.
func TestRecoveryKeepsTheLogBeforeDamageThatNoPeerCanRepair(t *testing.T) {
	runScenario(t, func(p *parameters) {
		useSteadyLoad(p)
		useLargeSegments(p)
		p.policy.SyncTimeout, p.ineligibleCount = time.Minute, 3
		p.writerCount = 6
	}, func(c *scenario) {
		members := []*host{c.n1, c.sync1, c.sync2}
		applyToEach(members[1:], (*host).pauseProcess)
		var flushed []*batch
		for previous := c.n1.getNode().tip; len(flushed) < 4; previous = c.getDisk(c.n1).durable {
			c.waitFor("n1 has flushed more log", func() bool { return c.getDisk(c.n1).durable.depth > previous.depth })
			flushed = append(flushed, c.getDisk(c.n1).durable)
		}
		applyToEach(members, (*host).killProcess)
		c.n1.damageEachCopy(flushed[2].Bytes[:16])
		expected := flushed[1]
		if c.getDisk(c.n1).hasDamagedDoublewriteFile() { // Its checksum covers the earlier batches too.
			expected = c.getNewestTimeline().getTip()
		}
		term := c.getNewest().Term
		applyToEach(members, (*host).startProcess)
		c.waitFor("a new term has begun", func() bool {
			c.confirmUnsavedDamage(func(h *host) bool { return c.getReplica(h).hasUnrepairedFault() }) // Recovery replaces a damaged doublewrite file.
			return c.getNewest().Term > term
		})
		c.waitForWrites()
		c.require(c.getPrimaryHost().getNode().tip.hasPrefix(expected), "the new primary lacks the intact log before %+v", expected.End())
	})
}

// The emptied members copy the log up to the damage, which is beyond the saved offset that the witnesses know.
func TestAppointeeThatAwaitsARepairIsNotReplacedByAnEmptiedMember(t *testing.T) {
	runFilteredScenario(t, func(p *parameters) {
		useSteadyLoad(p)
		useLargeSegments(p)
		forbidRemoteSync(p)
		p.stateStorageInterval = time.Hour
	}, func(c *scenario) {
		applyToEach(c.witnesses, (*host).killProcess)
		c.runFor(200 * time.Millisecond)
		c.waitForWrites()
		damaged := c.getNewestTimeline().getTip()
		c.waitForWrites()
		c.waitForWrites()
		saved := c.getNewestTimeline().getTip()
		c.waitForCatchUp(c.n4)
		applyToEach(c.listHosts(kindNode), (*host).killProcess)
		c.sync1.damageEachCopy(damaged.Bytes[:16])
		isLastFlushDamaged := c.getDisk(c.sync1).hasDamagedDoublewriteFile()
		applyToEach([]*host{c.n1, c.sync2}, (*host).wipeDisk)
		heal := c.partitionHosts([]*host{c.sync1}, []*host{c.n4})
		applyToEach(append([]*host{c.n1, c.sync1, c.sync2, c.n4}, c.witnesses...), (*host).startProcess)
		c.require(!isLastFlushDamaged || c.sync1.getNode().tip.hasPrefix(c.getNewestTimeline().getTip()), "recovery has cut off a saved last flush")
		previousTerm := c.getNewest().Term
		c.waitFor("n2 finds its damage", func() bool { return c.sync1.getNode().getStatus().Report.DamageEnd > 0 })
		c.waitForTermDespiteDamage(previousTerm)
		term := c.getNewest().Term
		c.require(c.getPrimaryHost() == c.sync1, "%s is the primary, expected %s", c.getPrimaryHost(), c.sync1)
		c.runFor(2 * time.Second)
		c.n4.killProcess()
		c.runFor(2 * time.Second)
		c.requireTerm(term)
		heal()
		c.n4.startProcess()
		c.waitForWrites()
		c.require(c.getPrimaryHost().getNode().tip.hasPrefix(saved), "the primary lacks the saved log before %+v", saved.End())
	}, func(failure *violation) *violation {
		if failure != nil && strings.Contains(failure.Error(), "saved last flush") {
			knownbug.AllowFailure(t, "Damage to the last flush on every commit-set disk loses it", "recovery has cut off", failure)
			return nil
		}
		return allowDamageAfterEveryPeer(t, failure)
	})
}

func TestDamagedLogIsNotCutBesideOlderCopiesOfTheOtherDisks(t *testing.T) {
	runFilteredScenario(t, func(p *parameters) {
		useSteadyLoad(p)
		useLargeSegments(p)
		forbidRemoteSync(p)
	}, func(c *scenario) {
		rolledBack := []*host{c.n1, c.sync2}
		applyToEach(c.witnesses, (*host).killProcess)
		c.runFor(200 * time.Millisecond)
		applyToEach(rolledBack, (*host).saveImage)
		c.waitForWrites()
		damaged := c.getNewestTimeline().getTip()
		c.waitForWrites()
		c.waitForWrites()
		saved, term := c.getNewestTimeline().getTip(), c.getNewest().Term
		c.waitFor("n4 has flushed the saved log", func() bool { return c.getDisk(c.n4).durable.hasPrefix(saved) })
		applyToEach(c.listHosts(kindNode), (*host).killProcess)
		c.sync1.damageEachCopy(damaged.Bytes[:16])
		applyToEach(rolledBack, func(h *host) { h.restoreImage(0) })
		applyToEach(append([]*host{c.n1, c.sync1, c.sync2}, c.witnesses...), (*host).startProcess)
		c.runFor(5 * time.Second)
		c.requireTerm(term)
		c.n4.startProcess()
		c.waitForTermDespiteDamage(term)
		c.waitForWrites()
		c.require(c.getPrimaryHost().getNode().tip.hasPrefix(saved), "the primary lacks the saved log before %+v", saved.End())
	}, func(failure *violation) *violation { return allowDamageAfterEveryPeer(t, failure) })
}

// waitForTermDespiteDamage waits for a term after previousTerm. Its failure says whether n4 could repair all the damage of sync1.
func (c *scenario) waitForTermDespiteDamage(previousTerm ids.Term) {
	description := "a new term has begun"
	if c.sync1.getNode().getStatus().Report.DamageEnd > c.getDisk(c.n4).durable.getEnd().Position {
		description += ", with damage that ends after the log of n4"
	}
	c.waitFor(description, func() bool { return c.getNewest().Term > previousTerm })
}

func allowDamageAfterEveryPeer(t *testing.T, failure *violation) *violation {
	t.Helper()
	if failure != nil {
		knownbug.AllowFailure(t, "Damage that reaches unsaved log can need an override", "damage that ends after the log of n4", failure)
	}
	return nil
}
