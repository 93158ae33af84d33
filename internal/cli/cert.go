package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/big"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/admin"
	"github.com/epochlog/epochlog/internal/pki"
	"github.com/epochlog/epochlog/internal/provision"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/units"
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{Use: "cert", Short: "Issue, list, renew and revoke certificates"}
	command.AddCommand(newCertIssueCommand(), newCertListCommand(), newCertRenewCommand(), newCertRevokeCommand())
	return command
}

func openIssuer(command *cobra.Command) (*provision.Issuer, error) {
	clientContext, err := loadContext(command)
	if err != nil {
		return nil, err
	}
	return provision.OpenIssuer(clientContext)
}

// defineIssuance completes a command that writes certificates.
func defineIssuance(command *cobra.Command, run func(*provision.Issuer, []string) error) *cobra.Command {
	validity := units.Duration(pki.DefaultValidity)
	command.Flags().Var(&validity, "validity", "lifetime of the certificate")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if time.Duration(validity) < time.Second {
			return newUsageError("--validity is %s, expected at least 1s", validity)
		}
		issuer, err := openIssuer(command)
		if err != nil {
			return err
		}
		issuer.Validity = time.Duration(validity)
		return classifyProvisionError(run(issuer, arguments))
	}
	return command
}

func newCertIssueCommand() *cobra.Command {
	var roleName, directory string
	command := &cobra.Command{
		Use:   "issue --role ROLE NAME",
		Short: "Write a client's certificate and context",
		Long: `Write a client bundle, and print the path of its context file. The bundle is one
directory that works wherever it is copied. Each role includes those below it:

  admin    changes the cluster
  writer   appends
  reader   reads records
  monitor  reads status and metrics`,
		Example: "  epochlog cert issue --role writer orders-service",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&roleName, "role", "", "`role`: admin, writer, reader or monitor")
	command.Flags().StringVarP(&directory, "output", "o", "", "`directory` to write (default: NAME in the cluster directory)")
	requireFlags(command, "role")
	return defineIssuance(command, func(issuer *provision.Issuer, arguments []string) error {
		role, err := pki.ParseRole(roleName)
		if err != nil || role.IsServer() {
			return newUsageError("--role is %q, expected admin, writer, reader or monitor; `standby add` and `witness add` issue the certificates of servers", roleName)
		}
		if err := topology.ValidateName("NAME", arguments[0]); err != nil {
			return withExitStatus(exitUsage, err)
		}
		bundle, err := issuer.AddClient(role, arguments[0], cmp.Or(directory, issuer.GetBundleDirectory(arguments[0])))
		if err != nil {
			return err
		}
		writeBundleInstructions(command.ErrOrStderr(), bundle)
		return printReport(command, bundle, func(output io.Writer) { fmt.Fprintln(output, bundle.Path) })
	})
}

func newCertListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Show the certificates in the cluster directory",
		Long:  "Show the certificates of the bundles in the cluster directory. 'check' warns of those in use that expire soon.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			issuer, err := openIssuer(command)
			if err != nil {
				return err
			}
			bundles, err := issuer.ListBundles()
			if err != nil {
				return err
			}
			return printReport(command, bundles, func(output io.Writer) { writeBundleTable(output, bundles) })
		},
	}
	addJSONFlag(command)
	return command
}

func newCertRenewCommand() *cobra.Command {
	var hosts []string
	command := &cobra.Command{
		Use:   "renew NAME|DIRECTORY...",
		Short: "Replace the keys and certificates of bundles",
		Long: `Give each bundle a new key and certificate, even if the old one has expired or is
revoked. Name a bundle in the cluster directory, or give the path of one.

Then copy the bundle's tls directory over the one on its host. Running processes
and Go clients use it for new connections within a second, and keep their open
ones. The old certificate stays valid until it expires or is revoked.`,
		Example: "  epochlog cert renew main-1 main-2 admin",
		Args:    cobra.MinimumNArgs(1),
	}
	command.Flags().StringSliceVar(&hosts, "host", nil, "add a DNS `name` or IP address to the certificate of a node or witness")
	return defineIssuance(command, func(issuer *provision.Issuer, arguments []string) error {
		renewed := []provision.Bundle{}
		var failures error
		for _, directory := range arguments {
			if !strings.ContainsRune(directory, filepath.Separator) && directory != "." {
				directory = issuer.GetBundleDirectory(directory)
			}
			if bundle, err := issuer.Renew(directory, hosts); err != nil {
				failures = errors.Join(failures, err)
			} else {
				renewed = append(renewed, bundle)
				printProgress(command, "%s: replaced the certificate with serial %s", bundle.Name, bundle.ReplacedSerial)
			}
		}
		if len(renewed) == 0 {
			return failures
		}
		return errors.Join(failures, printReport(command, renewed, func(output io.Writer) { writeBundleTable(output, renewed) }))
	})
}

func newCertRevokeCommand() *cobra.Command {
	var serial string
	command := &cobra.Command{
		Use:   "revoke NAME | --serial SERIAL",
		Short: "Refuse a certificate everywhere, and close its connections",
		Long: `Revoke every certificate issued to NAME so far, or the one with a serial number.
Each node and witness closes the certificate's connections as it learns of the
new epoch. A revocation cannot be undone; 'cert renew' issues a new certificate.

To replace the certificate of a member, or your own, renew it first and then
revoke the old serial number.`,
		Example: "  epochlog cert revoke orders-service --reason 'key leaked'",
		Args:    cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&serial, "serial", "", "hexadecimal serial `number`, as 'cert list' or 'openssl x509 -serial' prints it")
	flags := addChangeFlags(command)
	command.RunE = runWithAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		revocation, err := parseRevocation(arguments, serial)
		if err != nil {
			return withExitStatus(exitUsage, err)
		}
		if err := refuseSelfRevocation(command, revocation); err != nil {
			return err
		}
		return flags.runChange(command, client, topology.Change{Kind: topology.KindRevoke, Revocation: revocation}, nil)
	})
	return command
}

func parseRevocation(arguments []string, serial string) (topology.Revocation, error) {
	if (len(arguments) == 0) == (serial == "") {
		return topology.Revocation{}, errors.New("expected either NAME or --serial")
	}
	if serial == "" {
		// This clock, not a witness's, stamped the certificates and will stamp the next one.
		return topology.Revocation{Name: arguments[0], IssuedBefore: time.Now()}, topology.ValidateName("NAME", arguments[0])
	}
	number, isValid := new(big.Int).SetString(strings.NewReplacer(":", "", "0x", "", "serial=", "").Replace(serial), 16)
	if !isValid || number.Sign() < 0 {
		return topology.Revocation{}, fmt.Errorf("--serial is %q, expected a hexadecimal number", serial)
	}
	return topology.Revocation{Serial: number.Text(16)}, nil
}

func refuseSelfRevocation(command *cobra.Command, revocation topology.Revocation) error {
	clientContext, err := loadContext(command)
	if err != nil {
		return err
	}
	credentials, err := pki.Load(clientContext.TLS)
	if err != nil {
		return err
	}
	if own := credentials.GetIdentity(); own.Name == revocation.Name || own.Serial == revocation.Serial {
		return withExitStatus(exitRefused, fmt.Errorf("this would revoke the certificate that you are using; run `epochlog cert renew %s`, then `epochlog cert revoke --serial %s`", own.Name, own.Serial))
	}
	return nil
}
