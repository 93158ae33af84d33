package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/setup"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

// setupFlags are the flags of `postgres setup` and `postgres doctor`.
type setupFlags struct {
	dsn, passwordPath, patroniPath string
	clientAddresses                []string
	database                       topology.Database
}

func (f *setupFlags) addTo(command *cobra.Command) {
	hideDSNInUsageErrors(command)
	flags := command.Flags()
	flags.StringVar(&f.dsn, "dsn", "", "libpq connection `string` of a superuser, for one server; PGHOST, ~/.pgpass and the like also apply")
	addDatabaseFlags(flags, &f.database)
	flags.Lookup("host").Usage += " (default: those that are attached, or that of --dsn)"
	flags.StringVar(&f.passwordPath, "password-file", "", "`file` with the password of the role of --user")
	flags.StringSliceVar(&f.clientAddresses, "client-address", nil,
		"`networks` from which that role connects, such as 10.1.0.0/24 (default: the address of each data node)")
	flags.StringVar(&f.patroniPath, "patroni-config", "", "configuration `file` of the server's Patroni")
	addJSONFlag(command)
}

func newPostgresSetupCommand() *cobra.Command {
	var flags setupFlags
	var isApplying bool
	timeout := units.Duration(time.Minute)
	command := &cobra.Command{
		Use:   "setup",
		Short: "Print or apply what a running database needs to be protected",
		Long: `Print each setting that a running server lacks, with its correction, in a safe order.

With --apply, it creates the role, appends to pg_hba.conf, runs ALTER SYSTEM, and
attaches the log. It makes commits wait only once the receiver streams, and no
sync-eligible standby of the log fails to log in. It never restarts the server or
edits Patroni's configuration: it prints those steps. Repeating it is safe.
The exit status is then 1 unless commits wait for the log.

Run it for each standby that may be promoted too. For a password, each node needs
the line *:*:replication:ROLE:PASSWORD in its own ~/.pgpass.`,
		Example: `  epochlog postgres setup --dsn "host=db1 user=postgres"
  epochlog postgres setup --dsn "host=db1 user=postgres" --host db1,db2 --password-file password --apply`,
	}
	flags.addTo(command)
	command.Flags().BoolVar(&isApplying, "apply", false, "make the corrections instead of printing them")
	command.Flags().Var(&timeout, "timeout", "with --apply, stop waiting for the receiver after this time")
	addYesFlag(command)
	command.RunE = flags.runWithOptions(func(command *cobra.Command, options setup.Options) error {
		if isApplying {
			options.ReceiverTimeout = time.Duration(timeout)
			return applySetup(command, options)
		}
		report, err := setup.Inspect(command.Context(), options)
		if err != nil {
			return err
		}
		return printSetupReport(command, report, true)
	})
	return command
}

func newPostgresDoctorCommand() *cobra.Command {
	var flags setupFlags
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Name each setting that a database lacks",
		Long: `Check a running server, and its Patroni, against the requirements of 'postgres setup'.
It changes nothing, and exits with 1 if one is not met. 'epochlog check' judges the backups.`,
		Example: `  epochlog postgres doctor --dsn "host=db1 user=postgres"`,
	}
	flags.addTo(command)
	command.RunE = flags.runWithOptions(func(command *cobra.Command, options setup.Options) error {
		report, err := setup.Inspect(command.Context(), options)
		if err == nil {
			err = printSetupReport(command, report, false)
		}
		if err == nil && len(report.Findings) > 0 {
			return withExitStatus(exitError, errReported)
		}
		return err
	})
	return command
}

func applySetup(command *cobra.Command, options setup.Options) error {
	attach := func() error {
		change := topology.Change{Kind: topology.KindSetDatabase, Database: &options.Database}
		_, _, err := new(changeFlags).commitChange(command, options.Admin, change)
		return err
	}
	report, err := setup.Apply(command.Context(), options, attach, func(finding setup.Finding) {
		printProgress(command, "Correcting %s: %s", finding.Requirement, sanitizeText(finding.Problem))
	})
	if err == nil {
		err = printSetupReport(command, report, true)
	}
	if err == nil && !report.IsProtected && !report.IsStandby {
		return errors.New("the database is not protected yet; correct the first finding, and repeat the command")
	}
	return err
}

func printSetupReport(command *cobra.Command, report setup.Report, showsAdvice bool) error {
	return printReport(command, report, func(output io.Writer) {
		for _, finding := range report.Findings {
			printHint(command, output, sanitizeText("MISSING "+finding.Requirement+": "+finding.Problem))
			if showsAdvice {
				fmt.Fprintf(output, "  %s\n", hint.AddLogFlag(sanitizeText(finding.Advice), getLogName(command)))
				for _, line := range finding.Lines {
					fmt.Fprintf(output, "    %s\n", sanitizeText(line))
				}
			}
		}
		if report.IsProtected {
			fmt.Fprintln(output, "Commits wait for the log.")
		}
		if len(report.Findings) == 0 {
			fmt.Fprintln(output, "The server meets every requirement.")
		} else if !showsAdvice {
			printHint(command, output, "For the corrections, run `epochlog postgres setup` with the same flags.")
		}
	})
}

// runWithOptions connects to the log and the server.
func (f *setupFlags) runWithOptions(run func(*cobra.Command, setup.Options) error) func(*cobra.Command, []string) error {
	return runWithAdminClient(func(command *cobra.Command, adminClient *admin.Client, _ []string) error {
		ctx, options := command.Context(), setup.Options{Admin: adminClient}
		hosts, err := dsn.Parse(f.dsn)
		switch {
		case err != nil:
			return withExitStatus(exitUsage, err)
		case len(hosts) != 1:
			return newUsageError("--dsn has %d hosts, expected 1; list the others in --host", len(hosts))
		}
		if err := f.readFiles(&options); err != nil {
			return withExitStatus(exitUsage, err)
		}
		if options.Database, err = f.resolveDatabase(command, adminClient, hosts[0]); err != nil {
			return err
		}
		if options.ClientAddresses, err = f.resolveClientAddresses(ctx, adminClient); err != nil {
			return err
		}
		if options.Log, err = openClient(command); err != nil {
			return err
		}
		defer options.Log.Close()
		hosts[0].ApplicationName = command.CommandPath()
		if options.Conn, err = hosts[0].ConnectClient(ctx); err != nil {
			return err
		}
		defer func() { _ = options.Conn.Close(ctx) }()
		return run(command, options)
	})
}

func (f *setupFlags) readFiles(options *setup.Options) (err error) {
	if f.patroniPath != "" {
		if options.PatroniFile, err = os.ReadFile(f.patroniPath); err != nil {
			return fmt.Errorf("--patroni-config: %w", err)
		}
	}
	if f.passwordPath == "" {
		return nil
	}
	content, err := os.ReadFile(f.passwordPath)
	if err != nil {
		return fmt.Errorf("--password-file: %w", errors.Unwrap(err)) // The path may be a misplaced password.
	}
	if options.Password = strings.TrimRight(string(content), "\r\n"); options.Password == "" || strings.ContainsAny(options.Password, "\n\x00") {
		return errors.New("--password-file must hold one line with the password")
	}
	return nil
}

// resolveDatabase refuses to change the settings of a receiver that has streamed, since a wrong one would block all commits.
func (f *setupFlags) resolveDatabase(command *cobra.Command, adminClient *admin.Client, server dsn.Host) (topology.Database, error) {
	if err := normalizeDatabase(command, &f.database); err != nil {
		return f.database, err
	}
	status, err := adminClient.GetStatus(command.Context())
	if err != nil {
		return f.database, err
	}
	database, current := f.database, status.Configuration.Database
	if current != nil {
		keepOmittedSettings(command.Flags(), &database, current, isDefaultLog(getLogName(command)))
	}
	switch {
	case database.Hosts != nil:
	case current != nil:
		database.Hosts = current.Hosts
	case topology.ValidateAddress(server.String()) != nil:
		return database, newUsageError("--dsn names a Unix socket, so --host must give the address at which the nodes reach the server")
	default:
		database.Hosts = []string{server.String()}
	}
	if err := database.Validate(); err != nil {
		return database, withExitStatus(exitUsage, err)
	}
	if current != nil && status.MinSavedOffset > 0 && !database.IsEqual(current) {
		return database, withExitStatus(exitRefused, errors.New(hint.AddLogFlag(
			"the log is attached with other settings than the flags give; omit them, or change them with `epochlog postgres attach`", getLogName(command))))
	}
	return database, nil
}

// resolveClientAddresses lists every data node of the cluster by default, since the log may move to any.
func (f *setupFlags) resolveClientAddresses(ctx context.Context, adminClient *admin.Client) (prefixes []netip.Prefix, _ error) {
	for _, text := range f.clientAddresses {
		prefix, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			prefix = netip.PrefixFrom(address, address.BitLen())
		} else if err != nil {
			return nil, newUsageError("--client-address is %q, expected an IP address or a network such as 10.1.0.0/24", text)
		}
		prefixes = append(prefixes, prefix.Masked())
	}
	if prefixes != nil {
		return prefixes, nil
	}
	cluster, err := adminClient.GetClusterClient().GetConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range cluster.Members {
		host, _, _ := net.SplitHostPort(member.Address) // The witnesses have validated it.
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if err != nil {
			return nil, fmt.Errorf("cannot resolve the address of %s, so pass --client-address: %w", member.Name, err)
		}
		for _, address := range addresses {
			prefixes = append(prefixes, netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))
		}
	}
	slices.SortFunc(prefixes, netip.Prefix.Compare)
	return slices.Compact(prefixes), nil
}
