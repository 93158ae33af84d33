package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
)

// mayBeNameOfOtherLog reports whether the command gives the log `default` an application name of the form that named logs have.
func mayBeNameOfOtherLog(command *cobra.Command, applicationName string) bool {
	return isDefaultLog(getLogName(command)) && strings.HasPrefix(strings.ToLower(applicationName), receiver.GetDefaultName("")+"_")
}

// refuseNameOfOtherLog fails if applicationName is that of a log which the certificate reaches. Each of the two receivers would confirm
// commits after a fence of the other's log. It applies only to a new set-up, so that creating a log never stops a database.
func refuseNameOfOtherLog(command *cobra.Command, applicationName string) error {
	return runWithClusterClient(func(command *cobra.Command, adminClient *admin.Client, _ []string) error {
		list, err := adminClient.ListLogRecords(command.Context(), "*")
		if err != nil {
			return fmt.Errorf("check that no other log has the application name %q: %w", applicationName, err)
		}
		for _, log := range list.Logs {
			if strings.EqualFold(applicationName, receiver.GetDefaultName(log.Name)) {
				return newUsageError("--application-name %q belongs to log %s, and two logs must never share it; pass --log %[2]s, or another name",
					applicationName, log.Name)
			}
		}
		return nil
	})(command, nil)
}
