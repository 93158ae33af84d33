package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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

// useIssuer is openIssuer for a command that writes bundles.
func useIssuer(command *cobra.Command, use func(*provision.Issuer) error) error {
	clientContext, err := loadContext(command)
	if err != nil {
		return err
	}
	return provision.UseIssuer(command.Context(), clientContext, use)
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
		return useIssuer(command, func(issuer *provision.Issuer) error {
			issuer.Validity = time.Duration(validity)
			if err := consultCluster(command, issuer); errors.As(err, new(*topology.RefusalError)) {
				return classifyProvisionError(err)
			} else if err != nil {
				printProgress(command, "warning: %v; if the name was revoked since its last certificate, repeat `epochlog cert renew` when the cluster answers", err)
			}
			return classifyProvisionError(run(issuer, arguments))
		})
	}
	return command
}

func newTemporaryRequest() pki.Request {
	return pki.Request{Role: pki.RoleMonitor, Name: "issuer-" + strings.ToLower(rand.Text()), Validity: units.Day}
}

// consultCluster sets issuer.Revocations, and returns an error if they may be incomplete. That is a *topology.RefusalError if the
// cluster does not accept the issuer's certificates. It uses a temporary one if it can, because the caller's own may be expired or revoked.
func consultCluster(command *cobra.Command, issuer *provision.Issuer) error {
	clientContext, err := loadContext(command)
	if err != nil {
		return err
	}
	var credentials *pki.Credentials
	if issuer.CanSign() {
		credentials, err = issuer.IssueCredentials(newTemporaryRequest())
	} else {
		credentials, err = pki.Load(clientContext.TLS)
	}
	if err != nil {
		return err
	}
	client := admin.NewClientWithCredentials(clientContext, credentials)
	defer client.Close()
	status, err := client.GetStatus(command.Context())
	// A few failures may be what this command is to repair, unless a move to an external authority is under way.
	// In a rotation they are processes that lack the new files, which `authority rotate` lists or skips.
	names, answerCount := admin.ListDistrustful(status, err)
	isMoving := issuer.HasSeveralRoots() && issuer.GetRotationStep() == provision.RotationNone
	if issuer.CanSign() && (len(names) > answerCount || len(names) > 0 && isMoving) {
		slices.Sort(names)
		return issuer.RefuseAuthority("the TLS handshake with a new certificate failed at " + strings.Join(names, ", "))
	}
	if err != nil {
		return errors.New("no process of the cluster reported its revocations")
	}
	issuer.Cluster = &status.Configuration.Cluster
	if issuer.Revocations, issuer.HasCurrentRevocations = status.Configuration.Revocations, status.WitnessMajority; !status.WitnessMajority {
		return errors.New("no witness majority confirmed the revocations")
	}
	return nil
}

func newCertIssueCommand() *cobra.Command {
	var roleName, directory string
	var hosts []string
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
	command.Flags().StringSliceVar(&hosts, "host", nil, "DNS `name` or IP address at which replicas reach a 'postgres serve' that uses this bundle")
	requireFlags(command, "role")
	return defineIssuance(command, func(issuer *provision.Issuer, arguments []string) error {
		role, err := pki.ParseRole(roleName)
		if err != nil || role.IsServer() {
			return newUsageError("--role is %q, expected admin, writer, reader or monitor; `standby add` and `witness add` issue the certificates of servers", roleName)
		}
		if len(hosts) > 0 && role != pki.RoleReader {
			return newUsageError("--role is %s, but --host is only for the reader certificate of `postgres serve`", role)
		}
		if err := topology.ValidateName("NAME", arguments[0]); err != nil {
			return withExitStatus(exitUsage, err)
		}
		bundle, err := issuer.AddClient(role, arguments[0], cmp.Or(directory, issuer.GetBundleDirectory(arguments[0])), hosts...)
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
		Short: "Show the certificates that were issued",
		Long: `Show the latest certificate of each bundle, in the cluster directory or written elsewhere.
EXPIRES includes its issuers. REVOKED is ? (null) if no witness majority answers.

With --in-use, show what the hosts really have: the certificate of each process,
and the last one that the servers have seen from each client's name on each host.
'check' warns before one of those expires.`,
		Args: cobra.NoArgs,
	}
	isInUse := command.Flags().Bool("in-use", false, "ask the servers which certificates they have seen")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isInUse {
			return runWithClusterClient(listCertificatesInUse)(command, arguments)
		}
		return listCertificates(command, arguments)
	}
	addJSONFlag(command)
	return command
}

type listedCertificate struct {
	provision.Bundle
	// Revoked is nil if unknown.
	Revoked *bool `json:"revoked"`
}

func listCertificates(command *cobra.Command, _ []string) error {
	issuer, err := openIssuer(command)
	if err != nil {
		return err
	}
	var isCurrent bool
	// The list is needed most when the cluster or the caller's own certificate does not work.
	err = runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		status, err := client.GetStatus(command.Context())
		if err == nil {
			issuer.Revocations, isCurrent = status.Configuration.Revocations, status.WitnessMajority
		}
		return err
	})(command, nil)
	if err != nil {
		printProgress(command, "warning: the revocations are unknown: %v", err)
	}
	bundles, err := issuer.ListBundles()
	if err != nil {
		return err
	}
	listed, rows := make([]listedCertificate, len(bundles)), buildBundleRows(bundles)
	rows[0] = append(rows[0], "REVOKED")
	for index, bundle := range bundles {
		text := "?"
		if listed[index].Bundle = bundle; bundle.IsRevoked() || isCurrent {
			listed[index].Revoked, text = new(bundle.IsRevoked()), strconv.FormatBool(bundle.IsRevoked())
		}
		rows[index+1] = append(rows[index+1], text)
	}
	return printReport(command, listed, func(output io.Writer) { writeTable(output, rows) })
}

func newCertRenewCommand() *cobra.Command {
	var hosts []string
	command := &cobra.Command{
		Use:   "renew --all | NAME|DIRECTORY...",
		Short: "Replace the keys and certificates of bundles",
		Long: `Give each bundle a new key and certificate, even if the old one has expired or is
revoked. Give a name from 'cert list', or the path of a bundle. After a revocation
by name, the cluster must answer, or the context must list that revocation.
With an external authority, this writes a new key and signing request, and only
in place of a revoked certificate.
--all omits the bundles that are revoked, or whose process has left the cluster.

Then copy the bundle's tls directory over the one on its host. Running processes
and Go clients use it for new connections within a second, and keep their open
ones. The old certificate stays valid until it expires or is revoked.`,
		Example: "  epochlog cert renew main-1 main-2 admin",
	}
	isAll := command.Flags().Bool("all", false, "renew every bundle that is still where it was written")
	command.Flags().StringSliceVar(&hosts, "host", nil, "add a DNS `name` or IP address to the certificate of a node, a witness or 'postgres serve'")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if *isAll == (len(arguments) > 0) || *isAll && len(hosts) > 0 {
			return newUsageError("expected the names or directories of bundles, or else --all without --host")
		}
		return nil
	}
	return defineIssuance(command, func(issuer *provision.Issuer, arguments []string) error {
		var failures error
		var directories []string
		if *isAll {
			directories, failures = listCurrentBundles(command, issuer)
		}
		for _, argument := range arguments {
			if strings.ContainsRune(argument, filepath.Separator) || argument == "." {
				directories = append(directories, argument)
				continue
			}
			found, err := issuer.FindBundleDirectories(argument)
			directories, failures = append(directories, found...), errors.Join(failures, err)
		}
		renewed, err := renewBundles(command, issuer, directories, hosts)
		if len(renewed) == 0 {
			return errors.Join(failures, err)
		}
		return errors.Join(failures, err, printReport(command, renewed, func(output io.Writer) { writeBundleTable(output, renewed) }))
	})
}

// listCurrentBundles needs the current revocations, because a renewal ends one.
func listCurrentBundles(command *cobra.Command, issuer *provision.Issuer) ([]string, error) {
	if !issuer.HasCurrentRevocations {
		return nil, topology.Refuse("no witness majority says which bundles are revoked; name those to renew in `epochlog cert renew`")
	}
	directories, omitted, err := issuer.ListCurrentBundles()
	if err != nil {
		return nil, err
	}
	for _, reason := range omitted {
		printProgress(command, "omitted: %s", reason)
	}
	return directories, nil
}

func renewBundles(command *cobra.Command, issuer *provision.Issuer, directories, hosts []string) (renewed []provision.Bundle, failures error) {
	for _, directory := range directories {
		if bundle, err := issuer.Renew(directory, hosts); err != nil {
			failures = errors.Join(failures, err)
		} else if bundle.SigningRequest != "" {
			renewed = append(renewed, bundle)
			writeBundleInstructions(command.ErrOrStderr(), bundle)
		} else {
			renewed = append(renewed, bundle)
			printProgress(command, "%s: replaced the certificate with serial %s", bundle.Name, bundle.ReplacedSerial)
		}
	}
	return renewed, failures
}
