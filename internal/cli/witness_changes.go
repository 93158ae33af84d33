package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func addWitnessFlags(command *cobra.Command) *topology.Witness {
	added := &topology.Witness{}
	command.Flags().StringVar(&added.Site, "site", "", "`name` of the new witness's site")
	command.Flags().StringVar(&added.Address, "address", "", "`HOST:PORT` at which the other processes reach the new witness")
	return added
}

func prepareWitnessAddition(command *cobra.Command, added *topology.Witness) (addition topology.Change, writeBundle func(*changeReport) error, err error) {
	addition = topology.Change{Kind: topology.KindAddWitness, Witness: *added}
	writeBundle, err = prepareBundle(command, &addition, pki.RoleWitness, config.Node{Name: added.Name, Site: added.Site, Address: added.Address})
	return addition, writeBundle, err
}

func newWitnessAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --site SITE --address HOST:PORT",
		Short: "Add a witness",
		Long: `Add a witness. It has no vote until it runs and has caught up, so the majority is
never at risk. If the context names the cluster's authority, this also writes the
witness's bundle. Repeating the command is safe.`,
		Args: cobra.ExactArgs(1),
	}
	added := addWitnessFlags(command)
	requireFlags(command, "site", "address")
	flags := addChangeFlags(command)
	command.RunE = runWithAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		added.Name = arguments[0]
		addition, writeBundle, err := prepareWitnessAddition(command, added)
		if err != nil {
			return err
		}
		return flags.runChange(command, client, addition, writeBundle)
	})
	return command
}

func newWitnessRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a witness",
		Long:  "Remove a witness. The change is refused if the reachable ones would not be a majority.",
		Args:  cobra.ExactArgs(1),
	}
	return defineChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindRemoveWitness, Name: arguments[0]}, nil
	})
}

func newWitnessReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD_NAME NEW_NAME --address HOST:PORT",
		Short: "Add a witness, wait until it votes, then remove another",
		Long: `Add NEW_NAME, by default in the site of OLD_NAME, and write its bundle. Once you have
started it and it votes, remove OLD_NAME. The command waits for that with or
without --wait; if it is interrupted, repeat it.

A witness that only lost its disk needs no replacement: start it, and it catches up.`,
		Example: "  epochlog witness replace witness-5 witness-6 --address 10.3.0.26:7400",
		Args:    cobra.ExactArgs(2),
	}
	added := addWitnessFlags(command)
	requireFlags(command, "address")
	flags := addChangeFlags(command)
	command.RunE = runWithAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		if added.Name = arguments[1]; added.Name == arguments[0] {
			return newUsageError("OLD_NAME and NEW_NAME are both %q, but must differ", added.Name)
		}
		report := &replacementReport{}
		err := replaceWitness(command, client, *flags, arguments[0], added, report)
		if report.Add == nil || !isJSONRequested(command) {
			return err
		}
		return errors.Join(err, printJSON(command, report))
	})
	return command
}

// replacementReport is the --json output of `witness replace`.
type replacementReport struct {
	Add    *changeReport `json:"add"`
	Remove *changeReport `json:"remove,omitempty"`
}

func replaceWitness(command *cobra.Command, client *admin.Client, flags changeFlags, oldName string, added *topology.Witness, report *replacementReport) error {
	configuration, err := client.GetConfiguration(command.Context())
	if err != nil {
		return withExitStatus(exitRefused, err)
	}
	old := configuration.FindWitnessByName(oldName)
	model := cmp.Or(configuration.FindWitnessByName(added.Name), old)
	if model == nil || old == nil && !slices.Contains(configuration.RemovedWitnesses, oldName) {
		return withExitStatus(exitRefused, fmt.Errorf("no witness is named %q", oldName))
	}
	added.Site = cmp.Or(added.Site, model.Site)
	addition, writeBundle, err := prepareWitnessAddition(command, added)
	if err != nil {
		return err
	}

	if old != nil {
		printReplacementPlan(command, configuration, oldName, *added)
	}
	// Ask now, not after a wait of unknown length.
	if old != nil && !flags.dryRun {
		if err := confirmPlan(command); err != nil {
			return err
		}
	}
	flags.wait, flags.isStep = true, true
	if report.Add, err = flags.executeChange(command, client, addition, writeBundle); err != nil {
		if report.Add != nil {
			return fmt.Errorf("%w; %s is not removed until you repeat the command", err, oldName)
		}
		return err
	}
	if flags.dryRun {
		return nil
	}
	flags.wait, flags.ifEpoch = false, 0
	report.Remove, err = flags.executeChange(command, client, topology.Change{Kind: topology.KindRemoveWitness, Name: oldName}, nil)
	if err != nil && !report.Add.AlreadyDone && getExitStatus(err, exitError) == exitRefused { // That status would deny the addition.
		return withExitStatus(exitError, fmt.Errorf("%s was added, but %s is not removed until you repeat the command: %w", added.Name, oldName, err))
	}
	return err
}

func printReplacementPlan(command *cobra.Command, current *topology.View, oldName string, added topology.Witness) {
	printProgress(command, "Plan: add %s in site %s, wait until it votes, then remove %s", added.Name, added.Site, oldName)
	final := *current
	final.Witnesses = append(slices.DeleteFunc(slices.Clone(current.Witnesses), func(witness topology.Witness) bool {
		return witness.Name == oldName || witness.Name == added.Name
	}), added)
	for _, finding := range admin.CheckWitnessPlacement(&final) {
		printProgress(command, "  Note: afterwards, %s", finding.Message)
	}
}
