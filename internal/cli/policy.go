package cli

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show or change the settings of a log"}
	command.AddCommand(newPolicyShowCommand(), newPolicySetCommand())
	return command
}

func newPolicyShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show",
		Short: "List the settings, in the form that 'policy set' accepts",
		Args:  cobra.NoArgs,
		RunE: runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			if isLogPattern(getLogName(command)) {
				return showPolicies(command, client)
			}
			settings, rows, err := readPolicy(command.Context(), client.ForLog(getLogName(command)))
			if err != nil {
				return err
			}
			return printReport(command, settings, func(output io.Writer) { writeTable(output, slices.Insert(rows, 0, []string{"KEY", "VALUE"})) })
		}),
	}
	addJSONFlag(command)
	return command
}

// readPolicy returns the settings by key, and as rows in the order of topology.PolicyKeys.
func readPolicy(ctx context.Context, client *admin.Client) (settings map[string]string, rows [][]string, err error) {
	configuration, err := client.GetConfiguration(ctx)
	if err != nil {
		return nil, nil, err
	}
	settings = map[string]string{}
	for _, key := range topology.PolicyKeys {
		if value := configuration.FormatPolicyValue(key); value != "" {
			settings[key], rows = value, append(rows, []string{key, value})
		}
	}
	return settings, rows, nil
}

func showPolicies(command *cobra.Command, cluster *admin.Client) error {
	logs, err := bindLogs(command, cluster, []string{getLogName(command)}, false)
	if err != nil {
		return err
	}
	type logPolicy struct {
		Name   string            `json:"name"`
		Policy map[string]string `json:"policy"`
		rows   [][]string
	}
	policies := make([]logPolicy, len(logs))
	if err := errors.Join(visitLogs(logs, func(index int, log *admin.Client) (err error) {
		policies[index].Name = log.GetLogName()
		policies[index].Policy, policies[index].rows, err = readPolicy(command.Context(), log)
		return err
	})...); err != nil {
		return err
	}
	return printReport(command, map[string]any{"logs": policies}, func(output io.Writer) {
		rows := [][]string{{"LOG", "KEY", "VALUE"}}
		for _, policy := range policies {
			for _, row := range policy.rows {
				rows = append(rows, append([]string{policy.Name}, row...))
			}
		}
		writeTable(output, rows)
	})
}

func newPolicySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set KEY VALUE",
		Short: "Change one setting",
		Long: `Change one setting of a log. A change that keeps fewer copies or less log asks first.
failure_timeout belongs to the cluster. New logs start with the settings of the log 'default'.

  sync_standbys       synchronous standbys that must store each write
  sync_sites          sites that must store each write; with 2, the loss of a site loses nothing
  sync_timeout        stall of a synchronous standby after which writes are refused
  failure_timeout     silence after which a witness finds the primary unreachable
  history_bytes       keep this much log
  history_age         keep log for this long
  history_until_trim  keep log until 'trim' (true); each history key replaces the others
  max_hold_bytes      most log to hold for one standby (0: until a disk would fill)
  max_write_rate      bytes a second above which writers are slowed, and then refused (0: no limit)
  max_bytes           size of the history window above which appends are refused (0: no limit)
  max_record_bytes    largest record
  segment_bytes       size of a log file, the unit of release
  wan_compression     compress WAL, and the log that goes to other sites (true or false)
  site_relay          always feed each site's asynchronous standbys through one of them (true or false)
  automatic_relay     do so while the network cannot carry every copy (true or false)
  automatic_switchover
                      let a primary that is slow or cut off hand over by itself (true or false)
  archive_url         s3://BUCKET/PREFIX, file:///DIRECTORY or none
  archive_interval    longest time for which a record waits to be uploaded
  archive_age         keep archived log for this long, or forever
  archive_on_full     when unarchived log fills a disk: refuse (writes) or gap
  archive_key         ID of the key that encrypts the archive and the backups, or none
  recovery_window     keep a database restorable to any time in this period, or none; it replaces archive_age`,
		Example:   "  epochlog policy set history_age 7d",
		Args:      cobra.ExactArgs(2),
		ValidArgs: topology.PolicyKeys,
	}
	addArchiveSettingsFlag(command.Flags(), new(string))
	setPolicy := defineHistoryChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindSetPolicy, Key: arguments[0], Value: arguments[1]}, nil
	}).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkArchiveMove(command, arguments); err != nil {
			return err
		}
		return setPolicy(command, arguments)
	}
	return command
}
