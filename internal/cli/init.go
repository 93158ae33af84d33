package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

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
	// NeedsBootstrap is true if the bundles have no data.
	NeedsBootstrap bool `json:"needs_bootstrap,omitempty"`
	// Archive is the archive that the log default continues, if any, and Logs has those of the other logs.
	Archive *archiveReport   `json:"archive,omitempty"`
	Logs    []*archiveReport `json:"logs,omitempty"`
}

func newInitCommand() *cobra.Command {
	var directory, rootsPath string
	var source restoreFlags
	var hasEmptyVolumes bool
	command := &cobra.Command{
		Use:   "init TOPOLOGY.toml",
		Short: "Create a cluster: its authority, and a bundle for each process",
		Long: `Create a cluster from a topology file. The output directory gets a certificate
authority, an admin's context.toml, and one bundle for each node and witness, to
be copied to its host. Nothing is ever overwritten.

Keep the output directory private and backed up: its authority can issue any
certificate, and 'standby add' and 'cert' need it.

With --from-archive, the new cluster continues every log of one that lost every node.
Records that were saved after the archive's end are lost, and their offsets are used again.`,
		Example: "  epochlog init topology.toml --output cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report := initReport{Warnings: []string{}, NeedsBootstrap: hasEmptyVolumes}
			cluster, err := createCluster(command, arguments[0], directory, rootsPath, &source, &report)
			if err != nil {
				return err
			}
			report.Cluster, report.Bundles = cluster.Genesis.ClusterID, cluster.Bundles
			report.Context = cluster.Bundles[len(cluster.Bundles)-1].Path
			findings := slices.Concat(admin.CheckWitnessPlacement(cluster.Genesis), admin.CheckCopyCount(cluster.Genesis),
				admin.CheckSiteLoss(cluster.Genesis), admin.CheckSiteRecovery(cluster.Genesis))
			if vfs.IsMemoryBacked(directory) {
				findings = append(findings, admin.Finding{Message: directory + " is in memory, so a reboot erases the certificate " +
					"authority and every data directory that stays in it; move it to a disk"})
			}
			report.Warnings = slices.Concat(report.Warnings, cluster.Warnings, listShortWindows(&cluster.Genesis.Policy))
			for _, finding := range findings {
				report.Warnings = append(report.Warnings, finding.Message)
			}
			for _, warning := range report.Warnings {
				printProgress(command, "warning: %s", warning)
			}
			return printReport(command, report, report.writeText)
		},
	}
	command.Flags().StringVarP(&directory, "output", "o", filepath.Dir(config.DefaultContextPath), "`directory` to write")
	command.Flags().StringVar(&rootsPath, "external-authority", "", "trust the root certificates in this PEM `file`, and write signing requests for that authority")
	command.Flags().BoolVar(&hasEmptyVolumes, "empty-volumes", false, "put no data in the bundles, and start the cluster with 'bootstrap'")
	source.addTo(command.Flags())
	command.MarkFlagsMutuallyExclusive("empty-volumes", "from-archive")
	addJSONFlag(command)
	return command
}

func createCluster(command *cobra.Command, topologyPath, directory, rootsPath string,
	source *restoreFlags, report *initReport,
) (*provision.Cluster, error) {
	description, err := config.LoadTopology(topologyPath)
	if err = cmp.Or(err, source.validate()); err != nil {
		return nil, err
	}
	description.HasEmptyVolumes = report.NeedsBootstrap
	var rootsPEM []byte
	if rootsPath != "" {
		if rootsPEM, err = os.ReadFile(rootsPath); err != nil {
			return nil, err
		}
	}
	var cluster *provision.Cluster
	if len(source.urls) == 0 {
		cluster, err = provision.InitWithAuthority(description, directory, rootsPEM)
	} else {
		cluster, err = source.restoreCluster(command.Context(), description, directory, rootsPEM, report)
	}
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
	if r.Archive != nil {
		r.Archive.writeText(output)
		fmt.Fprintf(output, "The next record gets offset %d.\n", r.Archive.EndOffset)
	}
	if writeRestoredLogs(output, r.Logs); r.Archive != nil || len(r.Logs) > 0 {
		fmt.Fprint(output, "Conditional appends that name an offset instead of a cursor are refused until 'epochlog trust-offsets'.\n\n")
	}
	writeBundleTable(output, r.Bundles)
	fmt.Fprintln(output)
	if r.Bundles[0].SigningRequest != "" {
		fmt.Fprintln(output, "First have your authority sign each tls/request.csr, and save the result beside it as certificate.pem.")
	}
	nextCommand := "status"
	if r.NeedsBootstrap {
		nextCommand = "bootstrap"
	}
	fmt.Fprintf(output, `Copy the bundle of each node and witness to its host, and there run one of:
  sudo epochlog install NAME                (as a systemd service)
  epochlog ROLE --config NAME/config.toml
Then, here:
  epochlog %s --context %s
`, nextCommand, quoteShellWord(r.Context))
}

var plainShellWord = regexp.MustCompile(`^[\w./-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// listShortWindows warns of a value such as "3m" that may have been meant as months.
func listShortWindows(policy *topology.Policy) (warnings []string) {
	windows := map[string]time.Duration{"archive_age": policy.Archive.Age, "recovery_window": policy.Archive.RecoveryWindow}
	for _, key := range slices.Sorted(maps.Keys(windows)) {
		if window := windows[key]; window > 0 && window <= 3*time.Hour && window%time.Minute == 0 {
			warnings = append(warnings, fmt.Sprintf("%s is only %d minutes, after which the archive deletes; for months, write days, such as 90d",
				key, window/time.Minute))
		}
	}
	return warnings
}
