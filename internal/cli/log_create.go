package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newLogCreateCommand() *cobra.Command {
	var request admin.CreateLogsRequest
	var settings []string
	command := &cobra.Command{
		Use:   "create NAME...",
		Short: "Create logs",
		Long: `Create logs, and wait until they accept writes. A name has 1 to 63 lowercase letters,
digits, '.', '_' or '-', and starts with a letter or digit. If one name is refused, no log is created.

A log starts with the policy of the log 'default'. Without --replicas it gets
sync_standbys + 2 replicas, in its home site where that has the nodes, so that it goes on
after the loss of any one node, and one in each other site. With sync_sites = 2 they are
spread so that it goes on after the loss of any one site.

Repeating the command is safe. It is refused if a flag differs from the log's setting;
'log place' and 'policy set' change those. Without --wait it waits for 15 seconds, and
then names the logs that are not writable yet and exits with 4.`,
		Example: `  epochlog log create orders billing
  epochlog log create lab-{1..100} --replicas main=4,east=1 --set history_age=7d`,
		Args: cobra.MinimumNArgs(1),
	}
	addPlacementFlags(command, &request.Replicas, &request.HomeSite, "auto", "chosen by load")
	command.Flags().StringArrayVar(&settings, "set", nil, "a setting of the policy, as `KEY=VALUE`; it can be repeated")
	flags := addChangeFlags(command)
	command.Flags().Lookup("if-epoch").Hidden = true
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, names []string) error {
		if flags.ifEpoch != 0 {
			return newUsageError("--if-epoch does not apply to a new log, which has no epoch")
		}
		if flags.ifLogID != 0 {
			return newUsageError("--if-log-id does not apply to a new log, which has no ID")
		}
		_, placementErr := topology.ParseReplicas(request.Replicas)
		policy, policyErr := parseSettings(settings)
		if err := cmp.Or(admin.ValidateLogNames(names), placementErr, policyErr); err != nil {
			return withExitStatus(exitUsage, err)
		}
		request.Names, request.Policy, request.Reason, request.DryRun = names, policy, flags.reason, flags.dryRun
		return createLogs(command, client, flags, request)
	})
	return command
}

func parseSettings(settings []string) (map[string]string, error) {
	policy := map[string]string{}
	for _, setting := range settings {
		key, value, hasValue := strings.Cut(setting, "=")
		if !hasValue {
			return nil, fmt.Errorf("--set is %.80q, expected KEY=VALUE", setting)
		}
		if _, isRepeated := policy[key]; isRepeated {
			return nil, fmt.Errorf("--set gives the key %.80q twice", key)
		}
		policy[key] = value
	}
	return policy, nil
}

// creationReport is the --json output of `log create`.
type creationReport struct {
	*admin.CreateLogsResponse
	// Progress is set if the command waited.
	Progress *admin.Progress `json:"progress,omitempty"`
}

func createLogs(command *cobra.Command, client *admin.Client, flags *changeFlags, request admin.CreateLogsRequest) error {
	response, err := client.CreateLogs(command.Context(), request)
	if err != nil {
		return classifyChangeError(err)
	}
	report := creationReport{CreateLogsResponse: response}
	if err = printText(command, func(output io.Writer) { writeCreations(output, response) }); err == nil && !request.DryRun {
		ctx, cancel := flags.limitWait(command.Context())
		defer cancel()
		line := newProgressLine(command.ErrOrStderr())
		showProgress := func(progress admin.Progress) { showChangeProgress(line, progress) }
		progress, waitErr := client.WaitUntilLogsAreWritable(ctx, response.Logs, showProgress)
		line.finish()
		report.Progress, err = &progress, reportProgress(command, progress, waitErr, "the logs exist")
	}
	if !isJSONRequested(command) {
		return err
	}
	return errors.Join(err, printJSON(command, report))
}

func writeCreations(output io.Writer, response *admin.CreateLogsResponse) {
	created := "created"
	if response.DryRun {
		created = "would be created"
		fmt.Fprintln(output, "Dry run, nothing changed.")
	}
	rows := [][]string{{"LOG", "RESULT", "PRIMARY", "STANDBYS"}}
	var warnings []string
	namesByWarning := map[string][]string{}
	for _, log := range response.Logs {
		result := created
		if log.AlreadyDone {
			result = "already exists"
		}
		rows = append(rows, []string{log.Name, result, cmp.Or(log.Primary, "-"), formatStandbys(log.LogRecord, nil)})
		if log.Warning != "" && namesByWarning[log.Warning] == nil {
			warnings = append(warnings, log.Warning)
		}
		namesByWarning[log.Warning] = append(namesByWarning[log.Warning], log.Name)
	}
	writeTable(output, rows)
	for _, warning := range warnings {
		fmt.Fprintf(output, "Caution: %s: %s\n", admin.FormatLogNames(namesByWarning[warning]), sanitizeText(warning))
	}
}
