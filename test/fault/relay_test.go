package fault

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

// awaitRelay waits until one of names feeds the others, and they have caught up
// with log that was saved meanwhile. It returns that relay and its targets.
func (c *loadedCluster) awaitRelay(names ...string) (relay string, targets []string) {
	c.t.Helper()
	c.awaitRecords(windowRecords)
	// Only records that arrive between two statuses with the same relay count.
	var previousRelay string
	var previousOffset, relayedCount int64
	c.AwaitStatus("one of "+strings.Join(names, ", ")+" feeds the others", func(status *admin.Status) bool {
		isRelayed := slices.ContainsFunc(names, func(candidate string) bool {
			relay, targets = candidate, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == candidate })
			return !slices.ContainsFunc(targets, func(name string) bool {
				member := status.FindMember(name)
				return member.Relay != relay || member.LagRecords == nil
			})
		})
		if status.SavedOffset == nil {
			return false // The primary has not answered yet.
		}
		if !isRelayed {
			previousRelay = ""
			return false
		}
		var lagRecords int64
		for _, name := range targets {
			lagRecords = max(lagRecords, int64(*status.FindMember(name).LagRecords))
		}
		receivedOffset := int64(*status.SavedOffset) - lagRecords
		if relay == previousRelay {
			relayedCount += receivedOffset - previousOffset
		}
		previousRelay, previousOffset = relay, receivedOffset
		return relayedCount >= windowRecords/2 && lagRecords <= windowRecords/2
	})
	return relay, targets
}

func TestSiteOutlivesAKilledAndAPausedRelay(t *testing.T) {
	t.Parallel()
	description := newTopology(newSite("main", 3, 2), newSite("east", 4, 1))
	// A candidate for the commit set is fed directly, and a slow machine always has some.
	for index, node := range description.Nodes {
		description.Nodes[index].AsyncOnly = node.Site == "east"
	}
	c := startLoadedCluster(t, stabilizeCommitSet(description))
	east := []string{"east-1", "east-2", "east-3", "east-4"}
	c.MustRun("", "policy", "set", "site_relay", "true")
	c.AwaitStatus("the text of status names a relay", func(*admin.Status) bool {
		return strings.Contains(c.Run("", "status").Stdout, " via east-")
	})
	relay, targets := c.awaitRelay(east...)

	c.Must(c.inject.Kill(relay))
	relay, targets = c.awaitRelay(targets...)
	c.Must(c.inject.Pause(relay))
	c.awaitRelay(targets...)
	c.Must(c.inject.RestoreAll())
	c.awaitRelay(east...)

	c.MustRun("", "policy", "set", "site_relay", "false")
	c.AwaitStatus("every standby is fed directly", func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool { return member.Relay != "" })
	})
	c.awaitRecords(windowRecords)
	c.AwaitHealthy()
	c.MustRun("", "verify")
}
