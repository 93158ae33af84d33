package topology

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// FindWitness returns the witness with the given ID, or nil.
func (c *Cluster) FindWitness(id ids.WitnessID) *Witness {
	return findElement(c.Witnesses, func(witness Witness) bool { return witness.ID == id })
}

// CountVoters returns the number of witnesses that are not learners.
func (c *Cluster) CountVoters() int {
	count := 0
	for _, witness := range c.Witnesses {
		if !witness.Learner {
			count++
		}
	}
	return count
}

// GetMajority returns the smallest majority of the voting witnesses.
func (c *Cluster) GetMajority() int { return c.CountVoters()/2 + 1 }

func addWitness(c *View, change Change) error {
	witness := change.Witness
	if c.HasProcess(witness.Name, true) && slices.Contains(c.RemovedWitnesses, witness.Name) {
		return Refuse("%s is being removed; add it again once the removal is complete", witness.Name)
	}
	if existing := c.FindWitnessByName(witness.Name); existing != nil && existing.Site == witness.Site && existing.Address == witness.Address {
		return ErrAlreadyDone
	}
	if err := c.revokeFormerHolder(witness.Name, change); err != nil {
		return err
	}
	witness.Learner = true
	return c.insertWitness(witness)
}

func removeWitness(c *View, change Change) error {
	witness := c.FindWitnessByName(change.Name)
	switch {
	case witness == nil && slices.Contains(c.RemovedWitnesses, change.Name):
		return ErrAlreadyDone
	case witness == nil:
		return Refuse("no witness is named %.80q", change.Name)
	case !witness.Learner && c.CountVoters() == 1:
		return Refuse("%s is the only voting witness; add another first", witness.Name)
	}
	c.Witnesses = slices.DeleteFunc(c.Witnesses, func(other Witness) bool { return other.Name == change.Name })
	c.RemovedWitnesses = slices.DeleteFunc(c.RemovedWitnesses, func(name string) bool { return name == change.Name })
	c.RemovedWitnesses = append(c.RemovedWitnesses[max(0, len(c.RemovedWitnesses)+1-MaxTombstones):], change.Name)
	if change.Time.After(c.WitnessRemovedAt) {
		c.WitnessRemovedAt = change.Time.UTC()
	}
	c.insertPendingWitnesses()
	return nil
}

func promoteWitness(c *View, change Change) error {
	witness := c.FindWitness(change.Witness.ID)
	if witness == nil || !witness.Learner {
		return Refuse("witness ID %d is not a learner", change.Witness.ID)
	}
	witness.Learner = false
	return nil
}

func readmitWitness(c *View, change Change) error {
	witness := c.FindWitness(change.Witness.ID)
	if witness == nil || !witness.Learner && c.CountVoters() == 1 {
		return Refuse("witness ID %d is unknown or the only voting witness", change.Witness.ID)
	}
	witness.ID, witness.Learner = ids.WitnessID(c.allocateID()), true
	return nil
}

// maxLostEpochCount exceeds the number of consecutive epochs that witnesses can plausibly have lost.
const maxLostEpochCount = 10_000_000

// countEpochsToSkip returns the distance from c.Epoch to now in Unix milliseconds. The lost epochs may include skips, and only
// the clock orders this one after those. Ordinary changes do not catch up with it, since they take over a millisecond each.
func (c *Configuration) countEpochsToSkip(now time.Time) ids.Epoch {
	timestamp := ids.Epoch(max(0, now.UnixMilli())) + c.EpochClockOffset
	if timestamp > max(c.Epoch, maxLostEpochCount) {
		return timestamp - c.Epoch
	}
	return maxLostEpochCount + timestamp%maxLostEpochCount // This clock or an earlier one is wrong, but it still makes two skips differ.
}

// skipLostEpochs makes c, which follows previous, outrank every epoch and term that an unreported member may know.
// An override always skips: no survivor notices a rollback of the witnesses if all missed the same epochs.
func (c *Configuration) skipLostEpochs(previous *Configuration, change Change) {
	if !change.Kind.IsOverride() && (len(change.Unreported) == 0 || change.Kind == KindAdopt) {
		return
	}
	count := c.countEpochsToSkip(change.Time)
	for index := range c.Tombstones {
		if c.Tombstones[index].Removed == c.Epoch {
			c.Tombstones[index].Removed += count
		}
	}
	c.SkipEpochs(count)
	// Even the same primary needs a forced term: a lost override can have appointed any member.
	if c.Term == previous.Term {
		c.forceTerm(previous.Term)
		c.ForcedEnd = ids.Point{}
	} else if c.ForcedTerm == previous.ForcedTerm {
		c.forceTerm(0)
	}
	c.Term, c.ForcedTerm = ids.Term(c.Epoch), ids.Term(c.Epoch)
}

// SkipEpochs advances c, a private copy, past count epochs and the one ID that each may have allocated.
func (c *Configuration) SkipEpochs(count ids.Epoch) {
	c.Epoch += count
	c.SkippedEpochCount += count
	c.NextID += uint64(count)
}

// OtherNode stands, in Change.Unreported, for the nodes that are no members of the log.
const OtherNode ids.MemberID = 1<<53 - 1

func keepRecord(*Configuration, Change) error { return nil }

// adoptConfiguration takes an edited record of the current epoch too, such as a renamed one, unless it is that of ids.DefaultLog.
func adoptConfiguration(c *View, change Change) error {
	if change.Evidence == nil || change.Evidence.Configuration == nil {
		return Refuse("no data node returned a configuration newer than epoch %d", c.Epoch)
	}
	adopted := change.Evidence.Configuration.clone()
	isOld := adopted.Epoch < c.Epoch || adopted.Epoch == c.Epoch && !c.IsAdoption && c.Log == ids.DefaultLog
	if adopted.ClusterID != c.ClusterID || adopted.Log != c.Log || isOld {
		return Refuse("epoch %d of cluster %s does not follow epoch %d of cluster %s", adopted.Epoch, adopted.ClusterID, c.Epoch, c.ClusterID)
	}
	if err := adopted.Validate(); err != nil {
		return err
	}
	if c.Log == ids.DefaultLog {
		adopted.keepWitnessesOf(c)
	}
	if continued := adopted.Term; change.Evidence.SkipsEpochs && continued != 0 { // Terms of the skipped epochs must not outrank it.
		adopted.startTerm(adopted.CommitSet)
		adopted.forceTerm(continued)
	}
	*c = *adopted
	return nil
}

// keepWitnessesOf gives c, an adopted epoch, the current witnesses, since they are the Raft group that commits the change.
// Their leader then promotes those that c had added, and removes those that it lacks, one at a time.
func (c *View) keepWitnessesOf(current *View) {
	for _, witness := range current.Witnesses {
		if !c.hasWitnessEndpoint(witness) && !slices.Contains(c.RemovedWitnesses, witness.Name) {
			c.RemovedWitnesses = append(c.RemovedWitnesses, witness.Name)
		}
	}
	c.PendingWitnesses = slices.DeleteFunc(slices.Concat(c.Witnesses, c.PendingWitnesses), current.hasWitnessEndpoint)
	c.Witnesses, c.NextID = current.Witnesses, max(current.NextID, c.NextID)
	c.insertPendingWitnesses()
}

func (c *Cluster) hasWitnessEndpoint(witness Witness) bool {
	existing := c.FindWitnessByName(witness.Name)
	return existing != nil && existing.Address == witness.Address
}

// insertPendingWitnesses adds them as learners, since their Raft logs are not this group's. One
// whose name or address is in use, or that exceeds MaxWitnesses, stays pending while a removal is due.
func (c *View) insertPendingWitnesses() {
	pending := c.PendingWitnesses
	c.PendingWitnesses = nil
	isRemovalDue := slices.ContainsFunc(c.Witnesses, func(witness Witness) bool { return slices.Contains(c.RemovedWitnesses, witness.Name) })
	for _, witness := range pending {
		if witness.Learner = true; c.insertWitness(witness) != nil && isRemovalDue {
			c.PendingWitnesses = append(c.PendingWitnesses, witness)
		}
	}
}

func (c *View) insertWitness(witness Witness) error {
	if err := c.checkNewProcess(witness.Name, witness.Site, witness.Address); err != nil {
		return err
	}
	if len(c.Witnesses) >= MaxWitnesses {
		return Refuse("the cluster already has the maximum of %d witnesses", MaxWitnesses)
	}
	witness.ID = ids.WitnessID(c.allocateID())
	c.Witnesses = append(c.Witnesses, witness)
	c.RemovedWitnesses = slices.DeleteFunc(c.RemovedWitnesses, func(name string) bool { return name == witness.Name })
	return nil
}
