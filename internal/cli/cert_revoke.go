package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// presenterTimeout is how long a revocation waits for a process to show its certificate.
const presenterTimeout = 2 * time.Second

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
		if name := findPresenter(command.Context(), client, revocation.Serial); name != "" {
			return withExitStatus(exitRefused, fmt.Errorf("%s still uses that certificate, and would be cut off; run `epochlog cert renew %[1]s` and install the bundle first", name))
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

// findPresenter returns the name of a reachable member or witness that presents the certificate
// with the given serial number, or "".
func findPresenter(ctx context.Context, client *admin.Client, serial string) string {
	if serial == "" {
		return ""
	}
	configuration, err := client.GetConfiguration(ctx)
	if err != nil {
		return "" // Submitting the change reports it.
	}
	ctx, cancel := context.WithTimeout(ctx, presenterTimeout)
	defer cancel()
	client.GetHTTPClient().CloseIdleConnections() // They keep the certificate of their handshake.
	endpoints := slices.Concat(admin.ListNodeEndpoints(configuration), admin.ListWitnessEndpoints(configuration))
	names := make([]string, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			if server, err := identifyServer(ctx, client.GetHTTPClient(), endpoint.Address); err == nil && server.Serial == serial {
				names[index] = server.Name
			}
		})
	}
	requests.Wait()
	return cmp.Or(names...)
}

func identifyServer(ctx context.Context, client *http.Client, address string) (pki.Identity, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/livez", nil)
	if err != nil {
		return pki.Identity{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return pki.Identity{}, err
	}
	defer response.Body.Close()
	return pki.IdentifyPeer(response.TLS)
}
