package cli

import (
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
}

func newInitCommand() *cobra.Command {
	var directory, rootsPath string
	command := &cobra.Command{
		Use:   "init TOPOLOGY.toml",
		Short: "Create a cluster: its authority, and a bundle for each process",
		Long: `Create a cluster from a topology file. The output directory gets a certificate
authority, an admin's context.toml, and one bundle for each node and witness, to
be copied to its host. Nothing is ever overwritten.

Keep the output directory private and backed up: its authority can issue any
certificate, and 'standby add' and 'cert' need it.`,
		Example: "  epochlog init topology.toml --output cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := createCluster(arguments[0], directory, rootsPath)
			if err != nil {
				return err
			}
			report := initReport{Cluster: cluster.Genesis.Cluster, Context: cluster.Bundles[len(cluster.Bundles)-1].Path, Bundles: cluster.Bundles, Warnings: []string{}}
			findings := slices.Concat(admin.CheckWitnessPlacement(cluster.Genesis), admin.CheckCopyCount(cluster.Genesis))
			if vfs.IsMemoryBacked(directory) {
				findings = append(findings, admin.Finding{Message: directory + " is in memory, so a reboot erases the certificate " +
					"authority and every data directory that stays in it; move it to a disk"})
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
	addJSONFlag(command)
	return command
}

func createCluster(topologyPath, directory, rootsPath string) (*provision.Cluster, error) {
	description, err := config.LoadTopology(topologyPath)
	if err != nil {
		return nil, err
	}
	var rootsPEM []byte
	if rootsPath != "" {
		if rootsPEM, err = os.ReadFile(rootsPath); err != nil {
			return nil, err
		}
	}
	cluster, err := provision.InitWithAuthority(description, directory, rootsPEM)
	if err != nil {
		return nil, classifyProvisionError(fmt.Errorf("cannot create a cluster from %s: %w", topologyPath, err))
	}
	return cluster, nil
}

func classifyProvisionError(err error) error {
	if _, isRefusal := errors.AsType[*topology.RefusalError](err); isRefusal {
		return withExitStatus(exitRefused, err)
	}
	return err
}

func (r *initReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "Created cluster %s.\n\n", r.Cluster)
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
