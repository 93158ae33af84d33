package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/admin"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/units"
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
			settings := listPolicySettings(configuration.Policy)
			return printReport(command, settings, func(output io.Writer) {
				rows := [][]string{{"KEY", "VALUE"}}
				for _, key := range topology.PolicyKeys {
					if value, found := settings[key]; found {
						rows = append(rows, []string{key, fmt.Sprint(value)})
					}
				}
				writeTable(output, rows)
			})
		}),
	}
	addJSONFlag(command)
	return command
}

// listPolicySettings omits the two history keys that are not in force.
func listPolicySettings(policy topology.Policy) map[string]any {
	settings := map[string]any{
		"sync_standbys":    policy.SyncStandbys,
		"sync_timeout":     units.Duration(policy.SyncTimeout),
		"failure_timeout":  units.Duration(policy.FailureTimeout),
		"max_hold_bytes":   units.Bytes(policy.MaxHoldBytes),
		"max_record_bytes": units.Bytes(policy.MaxRecordBytes),
		"segment_bytes":    units.Bytes(policy.SegmentBytes),
	}
	switch window := policy.History; {
	case window.UntilTrim:
		settings["history_until_trim"] = true
	case window.Age > 0:
		settings["history_age"] = units.Duration(window.Age)
	default:
		settings["history_bytes"] = units.Bytes(window.Bytes)
	}
	return settings
}

func newPolicySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set KEY VALUE",
		Short: "Change one setting",
		Long: `Change one setting. A change that keeps fewer copies or less log asks first.

  sync_standbys       synchronous standbys that must store each write
  sync_timeout        stall after which a synchronous standby is replaced
  failure_timeout     silence after which a witness finds the primary unreachable
  history_bytes       keep this much log
  history_age         keep log for this long
  history_until_trim  keep log until 'trim' (true); each history key replaces the others
  max_hold_bytes      most log to hold for one standby (0: until a disk would fill)
  max_record_bytes    largest record
  segment_bytes       size of a log file, the unit of release`,
		Example:   "  epochlog policy set history_age 7d",
		Args:      cobra.ExactArgs(2),
		ValidArgs: topology.PolicyKeys,
	}
	return defineChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindSetPolicy, Key: arguments[0], Value: arguments[1]}, nil
	})
}
