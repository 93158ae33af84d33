package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/postgres/walsender"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newPostgresServeCommand() *cobra.Command {
	var address, site string
	command := &cobra.Command{
		Use:   "serve --listen HOST:PORT",
		Short: "Stream the saved WAL to PostgreSQL replicas",
		Long: `Serve PostgreSQL's physical replication protocol from the log until interrupted.
A hot standby needs only primary_conninfo, and pg_receivewal works too. Clients
must use TLS and present a reader certificate of the cluster.

It sends saved WAL only, and keeps no state. It reads from a standby of --site,
and from another site only while none there can supply the WAL.

Replicas verify the certificate of this command's context, so issue that with
'cert issue --role reader --host NAME'. With the context that 'init' wrote, the
command issues one in memory.`,
		Example: "  epochlog postgres serve --listen :5433 --site east",
		Args:    cobra.NoArgs,
		RunE: runWithAdminClient(func(command *cobra.Command, adminClient *admin.Client, _ []string) error {
			host, _, err := net.SplitHostPort(address)
			if err != nil {
				return newUsageError("--listen is %q, expected HOST:PORT", address)
			}
			if err := topology.ValidateName("--site", site); site != "" && err != nil {
				return withExitStatus(exitUsage, err)
			}
			logger, stopLogger := startLogger(command.ErrOrStderr(), newTextHandler)
			defer stopLogger()
			options := walsender.Options{Admin: adminClient, Site: site, Logger: logger}
			if options.Credentials, err = loadServeCredentials(command, host, options.Logger); err != nil {
				return err
			}
			if options.Log, err = openClient(command); err != nil {
				return err
			}
			defer options.Log.Close()
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", address)
			if err != nil {
				return err
			}
			options.Logger.Info("serving physical replication", "address", listener.Addr().String())
			return walsender.Serve(command.Context(), listener, options)
		}),
	}
	command.Flags().StringVar(&address, "listen", "", "`address` at which replicas connect")
	command.Flags().StringVar(&site, "site", "", "`name` of the site to read from (default: that of the log's primary)")
	requireFlags(command, "listen")
	return command
}

// loadServeCredentials returns the credentials that a server on host presents to replicas.
func loadServeCredentials(command *cobra.Command, host string, logger *slog.Logger) (*pki.Credentials, error) {
	clientContext, err := loadContext(command)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.Load(clientContext.TLS)
	if err != nil {
		return nil, err
	}
	own := credentials.GetIdentity()
	if !own.Role.Permits(pki.RoleReader) {
		return nil, withExitStatus(exitRefused, fmt.Errorf("certificate %s has role %s, expected reader", own.Name, own.Role))
	}
	if credentials.HasHosts() {
		return credentials, nil
	}
	issuer, err := provision.OpenIssuer(clientContext)
	if err != nil || !issuer.CanSign() {
		logger.Warn("the certificate names no host, so replicas that verify this server refuse it; use a bundle from `epochlog cert issue --role reader --host HOST`", "certificate", own.Name)
		return credentials, nil //nolint:nilerr // A client's context has no authority.
	}
	hosts := []string{host}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		hostname, err := os.Hostname()
		if err != nil {
			return nil, err
		}
		hosts = []string{hostname, "localhost", "127.0.0.1", "::1"}
	}
	return issuer.IssueCredentials(pki.Request{
		Role: pki.RoleReader, Name: own.Name, Hosts: hosts, Supersedes: own.Supersedes, Generation: own.Generation,
	})
}
