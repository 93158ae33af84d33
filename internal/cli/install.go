package cli

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"os/user"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/provision"
)

// The systemd units in packaging/ name the same user and directory.
const (
	serviceUser    = "epochlog"
	stateDirectory = "/var/lib/epochlog"
)

func newInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install BUNDLE",
		Short: "Run the bundle of a node or witness as a systemd service",
		Long: `Check a bundle, copy it to ` + stateDirectory + `/NAME, and enable and start the service
epochlog-node@NAME or epochlog-witness@NAME. Run it as root, on a host that has
the package installed.

If NAME is installed already, only its certificate is replaced, without a restart.
Data is never overwritten.`,
		Example: "  sudo epochlog install east-4",
		Args:    cobra.ExactArgs(1),
		RunE:    installBundle,
	}
	addJSONFlag(command)
	return command
}

func installBundle(command *cobra.Command, arguments []string) error {
	account, err := user.Lookup(serviceUser)
	if err != nil {
		return fmt.Errorf("%w; the epochlog package creates that user", err)
	}
	userID, userError := strconv.Atoi(account.Uid)
	groupID, groupError := strconv.Atoi(account.Gid)
	if err := errors.Join(userError, groupError); err != nil {
		return err
	}
	installed, err := provision.Install(arguments[0], stateDirectory, provision.Owner{UserID: userID, GroupID: groupID})
	if err != nil {
		return classifyProvisionError(err)
	}
	unit := fmt.Sprintf("epochlog-%s@%s", installed.Role, installed.Name)
	// A renewal must not start a service that was stopped for maintenance.
	if installed.Renewed && exec.CommandContext(command.Context(), "systemctl", "is-enabled", "--quiet", unit).Run() == nil {
		return printReport(command, installed, func(output io.Writer) {
			fmt.Fprintf(output, "Replaced the certificate in %s. A running process uses it within a second.\n", installed.Directory)
		})
	}
	systemctl := exec.CommandContext(command.Context(), "systemctl", "enable", "--now", unit)
	systemctl.Stderr = command.ErrOrStderr()
	if err := systemctl.Run(); err != nil {
		return fmt.Errorf("installed %s, but `systemctl enable --now %s` failed: %w", installed.Directory, unit, err)
	}
	return printReport(command, installed, func(output io.Writer) {
		fmt.Fprintf(output, "Installed %s and started %s. Read its log with: journalctl -u %[2]s\n", installed.Directory, unit)
	})
}
