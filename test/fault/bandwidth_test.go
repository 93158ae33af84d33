package fault

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// The primary's interface has room for about four of its six copies.
func TestFullInterfaceHoldsStandbysBackUntilARelayTakesOver(t *testing.T) {
	t.Parallel()
	description := newTopology(newSite("main", 3, 2), newSite("east", 4, 1))
	description.Policy.WANCompression, description.Policy.ForbidsAutomaticRelay = false, true
	c := startLoadedCluster(t, description)
	c.Must(c.SetLimits(devcluster.Limits{EgressBytesPerSecond: 4 * recordRate * recordBytes}, "main-1"))
	awaitFinding(c.Cluster, "held_back", "epochlog policy set automatic_relay true")
	c.AwaitStatus("status shows a standby as held back", func(*admin.Status) bool {
		return strings.Contains(c.Run("", "status").Stdout, "HELD BACK (network)")
	})

	c.MustRun("", "policy", "set", "automatic_relay", "true")
	isRelayed := func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool { return member.Relay != "" }) &&
			!slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool {
				return member.Throttle != "" || member.LagRecords == nil || *member.LagRecords > windowRecords
			})
	}
	isHostOverloaded := c.beginOverloadCheck(clustertest.Timeout * 2 / 3)
	status := c.AwaitStatus("a relay feeds the site, and it has caught up", func(status *admin.Status) bool {
		return isRelayed(status) || status.Writable && isHostOverloaded(status)
	})
	if !isRelayed(status) {
		knownbug.AllowFailure(t, "An overloaded cluster can fail to settle on a relay", "no relay", errors.New("no relay feeds a site that has caught up"))
	}
	c.Must(c.SetLimits(devcluster.Limits{}, "main-1"))
}
