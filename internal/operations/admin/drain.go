package admin

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// findDrainedBoot returns the Boot of a topology.KindDrainNode. It is empty if Apply needs none to decide the change.
func (c *Client) findDrainedBoot(ctx context.Context, change topology.Change) (ids.BootID, error) {
	if change.Kind != topology.KindDrainNode || change.Value != "" {
		return "", nil
	}
	status, err := c.collectStatusWithin(ctx, slowReplyTimeout, func(status *Status) bool {
		member := status.FindMember(change.Name)
		return member != nil && member.node != nil
	})
	if err != nil {
		return "", ErrStatusTimeout
	}
	switch member := status.FindMember(change.Name); {
	case member == nil && status.FindWitness(change.Name) != nil:
		return "", topology.Refuse("%s is a witness, and needs no drain: it hands its leadership over when it stops", change.Name)
	case member == nil:
		return "", nil
	case member.node == nil:
		return "", topology.Refuse("%s does not answer (%s), and only a running node can be drained", member.Name, member.Detail)
	default:
		return member.node.Report.Process.Boot, nil
	}
}

func assessDrain(status *Status, name string, committed *topology.View) Progress {
	member, boot := status.FindMember(name), committed.FindMemberByName(name).DrainedBoot
	if member == nil {
		return newAbandoned("%s was removed", name)
	}
	switch drain := member.Drain; {
	case boot == "" && (drain == nil || drain.IsStopping):
		return newDone("%s may enter commit sets again", name)
	case boot == "":
		return newPending("%s to learn of epoch %d", name, committed.Epoch)
	case member.node == nil:
		return newPending("%s to answer (%s)", name, member.Detail)
	case member.node.Report.Process.Boot != boot:
		return newAbandoned("%s has restarted, which ends its drain", name)
	case status.Configuration.FindMember(member.ID).DrainedBoot != boot:
		return newAbandoned("the drain of %s was canceled; see 'epochlog history'", name)
	case drain == nil:
		return newPending("%s to learn of epoch %d", name, committed.Epoch)
	case drain.RemainingCount == 0:
		return newDone("%s is drained, and may be stopped", name)
	case drain.IsStalled:
		return newAbandoned("%s; the drain goes on once that changes, unless you run 'epochlog drain %s --cancel'",
			describeStall(name, drain), name)
	default:
		return newPending("%s to leave %s", name, countCommitSets(drain))
	}
}

func countCommitSets(drain *wire.DrainStatus) string {
	if drain.RemainingCount == 1 {
		return "1 commit set"
	}
	return fmt.Sprintf("%d commit sets", drain.RemainingCount)
}

func describeStall(name string, drain *wire.DrainStatus) string {
	return fmt.Sprintf("%s cannot leave %s, whose writes would wait if it stopped: %s", name, countCommitSets(drain), drain.Reason)
}

// describeDrainedSpare ends the message of a wait for a replacement. It is empty unless a drain keeps a spare out of the commit set.
func describeDrainedSpare(status *Status) string {
	for _, name := range listUsableMembers(status, status.Configuration) {
		if member := status.FindMember(name); member.Drain != nil && !status.Configuration.IsInCommitSet(member.ID) {
			return fmt.Sprintf("; %s is drained, and cannot until it restarts, or you run 'epochlog drain %[1]s --cancel'", name)
		}
	}
	return ""
}

func (l *findingList) diagnoseDrains(status *Status) {
	for index := range status.Members {
		member := &status.Members[index]
		name, cancel := member.Name, "epochlog drain "+member.Name+" --cancel"
		switch drain := member.Drain; {
		case drain == nil:
		case drain.IsStopping:
			l.add(SeverityOK, "node_draining", "", "%s is stopping, and first leaves %s", name, countCommitSets(drain))
		case drain.RemainingCount == 0:
			l.add(SeverityWarning, "node_drained", cancel,
				"%s is drained, and may be stopped; it is no spare standby until it restarts", name)
		case drain.IsStalled:
			l.add(SeverityWarning, "drain_blocked", cancel, "%s", describeStall(name, drain))
		default:
			l.add(SeverityOK, "node_draining", "", "%s is draining, and has yet to leave %s", name, countCommitSets(drain))
		}
	}
}
