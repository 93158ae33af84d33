package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

type initReport struct {
	Cluster  ids.ClusterID      `json:"cluster"`
	Context  string             `json:"context"`
	Bundles  []provision.Bundle `json:"bundles"`
	Warnings []string           `json:"warnings"`
	// Archive is the archive that the cluster continues, if any.
	Archive *archiveReport `json:"archive,omitempty"`
}

func newInitCommand() *cobra.Command {
	var directory, rootsPath string
	var source archiveFlags
	command := &cobra.Command{
		Use:   "init TOPOLOGY.toml",
		Short: "Create a cluster: its authority, and a bundle for each process",
		Long: `Create a cluster from a topology file. The output directory gets a certificate
authority, an admin's context.toml, and one bundle for each node and witness, to
be copied to its host. Nothing is ever overwritten.

Keep the output directory private and backed up: its authority can issue any
certificate, and 'standby add' and 'cert' need it.

With --from-archive, the new cluster continues the log of one that lost every node.
Records that were saved after the archive's end are lost, and their offsets are used again.`,
		Example: "  epochlog init topology.toml --output cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, origin, err := createCluster(command, arguments[0], directory, rootsPath, &source)
			if err != nil {
				return err
			}
			report := initReport{Cluster: cluster.Genesis.ClusterID, Context: cluster.Bundles[len(cluster.Bundles)-1].Path, Bundles: cluster.Bundles, Warnings: []string{}, Archive: origin}
			findings := slices.Concat(admin.CheckWitnessPlacement(cluster.Genesis), admin.CheckCopyCount(cluster.Genesis))
			if vfs.IsMemoryBacked(directory) {
				findings = append(findings, admin.Finding{Message: directory + " is in memory, so a reboot erases the certificate " +
					"authority and every data directory that stays in it; move it to a disk"})
			}
			if origin != nil {
				for _, omission := range origin.Omissions {
					findings = append(findings, admin.Finding{Message: fmt.Sprintf("cluster %s may have been a drill: %s", origin.Cluster, omission)})
				}
			}
			for _, finding := range findings {
				report.Warnings = append(report.Warnings, finding.Message)
				printProgress(command, "warning: %s", finding.Message)
			}
			return printReport(command, report, report.writeText)
		},
	}
	command.Flags().StringVarP(&directory, "output", "o", filepath.Dir(config.DefaultContextPath), "`directory` to write")
	command.Flags().StringVar(&rootsPath, "external-authority", "", "trust the root certificates in this PEM `file`, and write signing requests for that authority")
	command.Flags().StringVar(&source.url, "from-archive", "", "continue the log in the archive at this `URL`")
	source.addTo(command.Flags())
	addJSONFlag(command)
	return command
}

func createCluster(command *cobra.Command, topologyPath, directory, rootsPath string, source *archiveFlags) (cluster *provision.Cluster, origin *archiveReport, err error) {
	description, err := config.LoadTopology(topologyPath)
	if err = cmp.Or(err, source.validate()); err != nil {
		return nil, nil, err
	}
	var rootsPEM []byte
	if rootsPath != "" {
		if rootsPEM, err = os.ReadFile(rootsPath); err != nil {
			return nil, nil, err
		}
	}
	if source.url == "" {
		cluster, err = provision.InitWithAuthority(description, directory, rootsPEM)
	} else if snapshot, openError := source.openSnapshot(command); openError != nil {
		err = openError
	} else if origin, err = describeSnapshot(command.Context(), snapshot); err == nil {
		cluster, err = provision.InitFromArchive(command.Context(), description, directory, rootsPEM, source.url, snapshot)
	}
	if err != nil {
		return nil, nil, classifyProvisionError(fmt.Errorf("cannot create a cluster from %s: %w", topologyPath, err))
	}
	return cluster, origin, nil
}

func classifyProvisionError(err error) error {
	if _, isRefusal := errors.AsType[*topology.RefusalError](err); isRefusal {
		return withExitStatus(exitRefused, err)
	}
	return err
}

func (r *initReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "Created cluster %s.\n\n", r.Cluster)
	if r.Archive != nil {
		r.Archive.writeText(output)
		fmt.Fprintf(output, "The next record gets offset %d.\n", r.Archive.EndOffset)
		fmt.Fprint(output, "Conditional appends that name an offset instead of a cursor are refused until 'epochlog trust-offsets'.\n\n")
	}
	writeBundleTable(output, r.Bundles)
	fmt.Fprintln(output)
	if r.Bundles[0].SigningRequest != "" {
		fmt.Fprintln(output, "First have your authority sign each tls/request.csr, and save the result beside it as certificate.pem.")
	}
	fmt.Fprintf(output, `Copy the bundle of each node and witness to its host, and there run one of:
  sudo epochlog install NAME                (as a systemd service)
  epochlog ROLE --config NAME/config.toml
Then, here:
  epochlog status --context %s
`, quoteShellWord(r.Context))
}

var plainShellWord = regexp.MustCompile(`^[\w./-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
