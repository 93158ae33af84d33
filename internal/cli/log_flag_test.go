package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// A command that is missing from package hint would ignore EPOCHLOG_LOG, and its hints would lack --log.
func TestEachCommandConcernsALogOrTheCluster(t *testing.T) {
	clusterCommands := []string{
		"log", "rebalance", "standby add", "standby remove", "failover pause", "failover resume", "witness", "cert", "access", "context",
		"authority", "bootstrap", "archive list", "archive purge", "archive key", "init", "install", "node", "version", "demo", "dev", "faults", "postgres demo",
		"drain", "upgrade",
	}
	var check func(*cobra.Command)
	check = func(command *cobra.Command) {
		name := getCommandName(command)
		isClusterCommand := slices.ContainsFunc(clusterCommands, func(prefix string) bool { return strings.HasPrefix(name+" ", prefix+" ") })
		if command.Flags().Lookup(logFlag) != nil && isClusterCommand == concernsLog(command) {
			t.Errorf("%q must be in exactly one of clusterCommands and the table of package hint", name)
		}
		for _, child := range command.Commands() {
			check(child)
		}
	}
	check(NewRootCommand())
}
