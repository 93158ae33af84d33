package sim

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The failover gives both survivors a new role, which one of them cannot store.
func TestMemberThatCannotStoreItsRoleSavesNothingAndIsReplaced(t *testing.T) {
	for name, selectHost := range map[string]func(*scenario) *host{
		"primary":             func(c *scenario) *host { return c.sync1 },
		"synchronous standby": func(c *scenario) *host { return c.sync2 },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useSteadyLoad, func(c *scenario) {
				failing := selectHost(c)
				failing.process.refusesMetadata = true
				c.n1.killProcess()
				c.waitForNewTerm()
				c.n1.startProcess()
				c.waitForWrites()
				isFailing := func(process topology.Process) bool { return c.getMemberHost(process.Member) == failing }
				c.require(!slices.ContainsFunc(c.getNewest().CommitSet, isFailing), "%s has saved an append in a role that it has not stored", failing)
				failing.process.refusesMetadata = false
			})
		})
	}
}
