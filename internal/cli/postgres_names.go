package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
)

// refuseNameOfOtherLog fails if the log `default` would get an application name of the form that named logs have. Such a log may be
// created at any time, and each of the two receivers would confirm commits after a fence of the other's log.
// It applies only to a new set-up, so that an upgrade never stops a database.
func refuseNameOfOtherLog(command *cobra.Command, applicationName string) error {
	prefix := receiver.GetDefaultName("") + "_"
	if !isDefaultLog(getLogName(command)) || !strings.HasPrefix(strings.ToLower(applicationName), prefix) {
		return nil
	}
	return newUsageError("--application-name %q starts with %q, so it belongs to a named log, and two logs must never share it; "+
		"pass --log, or another name", applicationName, prefix)
}

// refuseNameOfDefaultLog fails if an earlier release has attached `default` with the application name of the command's named log.
func refuseNameOfDefaultLog(command *cobra.Command, adminClient *admin.Client, applicationName string) error {
	if isDefaultLog(getLogName(command)) {
		return nil
	}
	other, err := adminClient.GetClusterClient().GetConfiguration(command.Context())
	if err != nil {
		return fmt.Errorf("check that the log default has another application name than %q: %w", applicationName, err)
	} else if other.Database != nil && strings.EqualFold(other.Database.ApplicationName, applicationName) {
		return newUsageError("the log default has the application name %q, and two logs must never share it; "+
			"attach default with another --application-name, or use another log", other.Database.ApplicationName)
	}
	return nil
}
