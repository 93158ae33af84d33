package cli

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

const defaultPostgresPort = "5432"

func newPostgresAttachCommand() *cobra.Command {
	var database topology.Database
	command := &cobra.Command{
		Use:   "attach --host HOST[:PORT],...",
		Short: "Make the log's primary a synchronous standby of a database",
		Long: `Make the log's primary stream a database's physical WAL into the log. The receiver
then moves with every failover of the log, and follows the database's primary among
the hosts. Repeat the command to change a setting: each flag that is omitted then
keeps its current value, and --accept-async '' accepts no exception.

No password is stored in the configuration. Each node reads ~/.pgpass and
~/.postgresql of its own user, or the files that PGPASSFILE and PGSSL* name.
It needs PostgreSQL 15 or later, and a log that holds nothing else. It asks before
it drops a host that may have the database, whose commits then stop.`,
		Example: "  epochlog postgres attach --host db1,db2 --user epochlog",
	}
	hideDSNInUsageErrors(command)
	flags := command.Flags()
	addDatabaseFlags(flags, &database)
	requireFlags(command, "host")
	changeFlags := addChangeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := normalizeDatabase(command, &database); err != nil {
			return err
		}
		if err := database.Validate(); err != nil {
			return withExitStatus(exitUsage, err)
		}
		return runWithAdminClient(func(command *cobra.Command, adminClient *admin.Client, _ []string) error {
			current, err := adminClient.GetConfiguration(command.Context())
			if err != nil {
				return err
			}
			if current.Database != nil {
				keepOmittedSettings(flags, &database, current.Database, isDefaultLog(getLogName(command)))
			}
			if name := database.ApplicationName; current.Database == nil || current.Database.ApplicationName != name {
				if err := cmp.Or(refuseNameOfOtherLog(command, name), refuseNameOfDefaultLog(command, adminClient, name)); err != nil {
					return err
				}
			}
			return changeFlags.runChange(command, adminClient, topology.Change{Kind: topology.KindSetDatabase, Database: &database}, nil)
		})(command, arguments)
	}
	return command
}

func addDatabaseFlags(flags *pflag.FlagSet, database *topology.Database) {
	flags.StringSliceVar(&database.Hosts, "host", nil, "`addresses` of every server that may be the database's primary")
	flags.StringVar(&database.User, "user", "epochlog", "`role` with the REPLICATION attribute")
	flags.StringVar(&database.SSLMode, "sslmode", "prefer", "libpq's `mode`: disable, allow, prefer, require, verify-ca or verify-full")
	addReceiverNameFlags(flags, &database.Slot, &database.ApplicationName)
	addAcceptAsyncFlag(flags, &database.AcceptedNames)
}

// normalizeDatabase completes the values of addDatabaseFlags.
func normalizeDatabase(command *cobra.Command, database *topology.Database) error {
	for index, host := range database.Hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			database.Hosts[index] = net.JoinHostPort(host, defaultPostgresPort)
		}
	}
	if slices.Equal(database.AcceptedNames, []string{""}) {
		database.AcceptedNames = nil
	}
	return resolveReceiverNames(command, "slot", "application-name")
}

// keepOmittedSettings copies from current each setting whose flag is not on the command line.
// hasFreeNames is false for a named log, whose slot and application name follow a change of its name.
func keepOmittedSettings(flags *pflag.FlagSet, next, current *topology.Database, hasFreeNames bool) {
	keepSetting := func(flagName string, setting *string, currentValue string) {
		if !flags.Changed(flagName) {
			*setting = currentValue
		}
	}
	keepSetting("user", &next.User, current.User)
	keepSetting("sslmode", &next.SSLMode, current.SSLMode)
	if hasFreeNames {
		keepSetting("slot", &next.Slot, current.Slot)
		keepSetting("application-name", &next.ApplicationName, current.ApplicationName)
	}
	if !flags.Changed("accept-async") {
		next.AcceptedNames = current.AcceptedNames
	}
}

func newPostgresDetachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "detach",
		Short: "Stop the receiver in the log's primary",
		Long:  `Undo 'postgres attach'. The log keeps its WAL, and the database its replication slot.`,
		Args:  cobra.NoArgs,
	}
	return defineChange(command, func([]string) (topology.Change, error) { return topology.Change{Kind: topology.KindSetDatabase}, nil })
}

// describeDatabase is the text of the Database line of `status`.
func describeDatabase(database *admin.DatabaseStatus) string {
	if !database.Attached {
		return "NOT ATTACHED"
	}
	commits, receiver := "commits wait for the log", "receiver "+database.Receiver
	switch {
	case database.Synchronous == nil:
		commits = "COMMITS MAY NOT WAIT"
	case !*database.Synchronous:
		commits = "COMMITS DO NOT WAIT"
	case len(database.AcceptedExceptions) > 0:
		commits += " except for " + sanitizeText(strings.Join(database.AcceptedExceptions, " and "))
	}
	if database.IsEmbedded {
		receiver = "receiver in " + database.Receiver
	}
	if database.SpareCount > 0 {
		receiver += fmt.Sprintf(" and %d spare", database.SpareCount)
	}
	return fmt.Sprintf("%s on timeline %d, %s, %s ahead, %s", database.Server, database.Timeline, commits, units.FormatBytes(int64(*database.AheadBytes)), receiver)
}

// describeReportingReplica is the text of a Replica line of `status`.
func describeReportingReplica(replica admin.ReportingReplica) string {
	return sanitizeText(fmt.Sprintf("%s at %s has replayed %s, %s and %s behind", replica.Name, replica.Address, replica.ReplayLSN,
		admin.FormatSeconds(replica.LagSeconds), units.FormatBytes(int64(replica.LagBytes))))
}
