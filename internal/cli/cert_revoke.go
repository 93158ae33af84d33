package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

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
		if revocation.Name != "" {
			revocation.IssuedBefore = findRevocationTime(command, revocation.Name)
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
		return topology.Revocation{Name: arguments[0]}, topology.ValidateName("NAME", arguments[0])
	}
	serial, isValid := topology.NormalizeSerial(serial)
	if !isValid {
		return topology.Revocation{}, fmt.Errorf("--serial is %q, expected a hexadecimal number", serial)
	}
	return topology.Revocation{Serial: serial}, nil
}

// findRevocationTime is later than every listed certificate of name, and so than what a clock that was ahead made it supersede.
func findRevocationTime(command *cobra.Command, name string) time.Time {
	issuer, err := openIssuer(command)
	if err != nil {
		return time.Now()
	}
	if len(issuer.ListBundlesNamed(name)) == 0 {
		printProgress(command, "Warning: `epochlog cert list` has no bundle named %s; check the spelling.", name)
	}
	// A listed certificate from the future would give each revocation the same time, which counts as a repetition.
	return issuer.GetNextIssueTime(name).Add(rand.N(time.Millisecond))
}
