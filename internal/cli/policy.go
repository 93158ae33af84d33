package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show or change the settings of the whole cluster"}
	command.AddCommand(newPolicyShowCommand(), newPolicySetCommand())
	return command
}

func newPolicyShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show",
		Short: "List the settings, in the form that 'policy set' accepts",
		Args:  cobra.NoArgs,
		RunE: runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			configuration, err := client.GetConfiguration(command.Context())
			if err != nil {
				return err
			}
			settings, rows := map[string]string{}, [][]string{{"KEY", "VALUE"}}
			for _, key := range topology.PolicyKeys {
				if value := configuration.FormatPolicyValue(key); value != "" {
					settings[key], rows = value, append(rows, []string{key, value})
				}
			}
			return printReport(command, settings, func(output io.Writer) { writeTable(output, rows) })
		}),
	}
	addJSONFlag(command)
	return command
}

func newPolicySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set KEY VALUE",
		Short: "Change one setting",
		Long: `Change one setting. A change that keeps fewer copies or less log asks first.

  sync_standbys       synchronous standbys that must store each write
  sync_timeout        stall of a synchronous standby after which writes are refused
  failure_timeout     silence after which a witness finds the primary unreachable
  history_bytes       keep this much log
  history_age         keep log for this long
  history_until_trim  keep log until 'trim' (true); each history key replaces the others
  max_hold_bytes      most log to hold for one standby (0: until a disk would fill)
  max_record_bytes    largest record
  segment_bytes       size of a log file, the unit of release
  wan_compression     compress WAL, and the log that goes to other sites (true or false)
  site_relay          always feed each site's asynchronous standbys through one of them (true or false)
  automatic_relay     do so while the network cannot carry every copy (true or false)
  archive_url         s3://BUCKET/PREFIX, file:///DIRECTORY or none
  archive_interval    longest time for which a record waits to be uploaded
  archive_age         keep archived log for this long, or forever
  archive_on_full     when unarchived log fills a disk: refuse (writes) or gap`,
		Example:   "  epochlog policy set history_age 7d",
		Args:      cobra.ExactArgs(2),
		ValidArgs: topology.PolicyKeys,
	}
	return defineHistoryChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindSetPolicy, Key: arguments[0], Value: arguments[1]}, nil
	})
}
