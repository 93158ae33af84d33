package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// runningProcessKey marks the context of a command whose new process already
// runs from its bundle, so that nothing remains to be done with it.
type runningProcessKey struct{}

// prepareBundle checks, before a change adds a process, that its bundle can be
// written. Once the change is committed, writeBundle writes it, if the context
// names the authority. If that will hold a new certificate, it makes the change revoke
// those of a removed process of the same name.
func prepareBundle(command *cobra.Command, change *topology.Change, role pki.Role, node config.Node) (writeBundle func(*changeReport) error, err error) {
	clientContext, err := loadContext(command)
	if err != nil {
		return nil, err
	}
	issuer, openErr := provision.OpenIssuer(clientContext)
	switch {
	case openErr == nil:
		err = issuer.CheckProcess(role, node)
		// With one root, the caller's own certificate shows that the cluster trusts it.
		if err == nil && issuer.CanSign() && issuer.HasSeveralRoots() {
			if failure := consultCluster(command, issuer); errors.As(failure, new(*topology.RefusalError)) {
				err = failure
			}
		}
		if issuer.CanSign() {
			// This clock, not a witness's, stamped the certificates and will stamp the next one.
			change.Revocation = topology.Revocation{Name: node.Name, IssuedBefore: issuer.GetNextIssueTime(node.Name)}
		}
		writeBundle = func(report *changeReport) error { return writeNewBundle(command, report, role, node) }
	case errors.Is(openErr, provision.ErrNoAuthority):
		err = provision.ValidateBundleName(node.Name)
		writeBundle = func(*changeReport) error {
			printProgress(command, "No bundle was written for %s: %v. If it has none yet, repeat this command with that context.", node.Name, openErr)
			return nil
		}
	default:
		err = openErr
	}
	if err != nil {
		return nil, withExitStatus(exitRefused, fmt.Errorf("refused, and nothing was changed: %w", err))
	}
	return writeBundle, nil
}

func writeNewBundle(command *cobra.Command, report *changeReport, role pki.Role, node config.Node) error {
	// A process that is starting could read the new key with the old certificate.
	isRunning := command.Context().Value(runningProcessKey{}) != nil
	var bundle provision.Bundle
	err := useIssuer(command, func(issuer *provision.Issuer) (err error) { // A rotation may have advanced since prepareBundle.
		issuer.KeepsCertificates, issuer.Revocations = isRunning || report.Epoch == report.PreviousEpoch, report.Configuration.Revocations
		issuer.HasCurrentRevocations = report.Epoch != report.PreviousEpoch
		bundle, err = issuer.AddProcess(role, node, admin.ListWitnessEndpoints(report.Configuration))
		return err
	})
	if err != nil {
		return fmt.Errorf("%s is added, but its bundle was not written; correct the cause and repeat the command: %w", node.Name, err)
	}
	report.Bundle = &bundle
	if isRunning {
		return nil
	}
	return printText(command, func(output io.Writer) { writeBundleInstructions(output, bundle) })
}

func writeBundleTable(output io.Writer, bundles []provision.Bundle) {
	writeTable(output, buildBundleRows(bundles))
}

func buildBundleRows(bundles []provision.Bundle) [][]string {
	rows := [][]string{{"NAME", "ROLE", "SERIAL", "EXPIRES", "BUNDLE"}}
	for _, bundle := range bundles {
		serial, expiry := "-", "-"
		if bundle.Serial != "" {
			serial, expiry = bundle.Serial, bundle.NotAfter.Format(time.DateOnly)
		}
		rows = append(rows, []string{bundle.Name, string(bundle.Role), serial, expiry, bundle.Directory})
	}
	return rows
}

// writeBundleInstructions says what remains to be done with a new bundle.
func writeBundleInstructions(output io.Writer, bundle provision.Bundle) {
	fmt.Fprintf(output, "Wrote the bundle %s\n", bundle.Directory)
	if bundle.SigningRequest != "" {
		fmt.Fprintf(output, "Have your authority sign %s, and save the result beside it as certificate.pem.\n", bundle.SigningRequest)
	}
	if bundle.Role.IsServer() {
		fmt.Fprintf(output, "Copy it to the new host, and there run `sudo epochlog install %[1]s` or `epochlog %[2]s --config %[1]s/config.toml`.\n", bundle.Name, bundle.Role)
	}
}
