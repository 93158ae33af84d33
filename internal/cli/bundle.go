package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/admin"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/pki"
	"github.com/epochlog/epochlog/internal/provision"
)

// writeNewBundle writes the bundle of a process that a committed change added,
// if the context names the authority.
func writeNewBundle(command *cobra.Command, report *changeReport, role pki.Role, node config.Node) error {
	clientContext, err := loadContext(command)
	if err != nil {
		return err
	}
	issuer, err := provision.OpenIssuer(clientContext)
	if errors.Is(err, provision.ErrNoAuthority) {
		printProgress(command, "No bundle was written for %s: %v. If it has none yet, repeat this command with that context.", node.Name, err)
		return nil
	}
	var bundle provision.Bundle
	if err == nil {
		issuer.KeepsCertificates = report.Epoch == report.PreviousEpoch
		bundle, err = issuer.AddProcess(role, node, admin.ListWitnessEndpoints(report.Configuration))
	}
	if err != nil {
		return fmt.Errorf("%s is added, but its bundle was not written; correct the cause and repeat the command: %w", node.Name, err)
	}
	report.Bundle = &bundle
	return printText(command, func(output io.Writer) { writeBundleInstructions(output, bundle) })
}
