package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/pgdemo"
	"github.com/epochlog/epochlog/internal/units"
)

func newPostgresDemoCommand() *cobra.Command {
	options := pgdemo.Options{Phase: 5 * time.Second}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Lose a database's host under load and find every commit, in a temporary cluster",
		Long: `Start a cluster in three sites, a database under load and a reporting replica in
a remote site. Replace the standby that feeds the replica, and then lose the
database's host. Promote the replica, restore a backup, look for every returned
COMMIT in both, and clean up. The exit status is 1 if one is missing.

It uses the PostgreSQL on PATH, or else the newest packaged one, and no existing
database. Under root, PostgreSQL runs as the user nobody.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Directory, options.Log = cmp.Or(options.Directory, devcluster.GetDiskTemporaryDirectory()), newProgressLog(command)
			report, err := pgdemo.Run(command.Context(), options)
			if err != nil {
				return fmt.Errorf("the demo FAILED: %w", err)
			}
			return printReport(command, report, func(output io.Writer) { writePostgresDemoReport(output, report) })
		},
	}
	addTemporaryDirectoryFlag(command, &options.Directory)
	command.Flags().Var((*units.Duration)(&options.Phase), "phase", "time to let pass after each event")
	addJSONFlag(command)
	return command
}

func writePostgresDemoReport(output io.Writer, report *pgdemo.Report) {
	writeTable(output, [][]string{
		{"Replica", fmt.Sprintf("shows a commit after %s, over a link with a round trip of %d ms", formatLatency(report.Visibility), report.RoundTripMs)},
		{"Replacement", fmt.Sprintf("the replica stayed connected, and was at most %.0f ms behind", report.ReplacementVisibility.MaxMs)},
		{"Failover", fmt.Sprintf("%.0f ms from the loss of the host to a commit on the promoted replica", report.FailoverMs)},
		{"Commits", fmt.Sprintf("%d returned; %d are on the promoted replica, and %d in the restored backup", report.CommitCount, report.PromotedCount, report.RestoredCount)},
		{"Verdict", "PASS: no returned COMMIT was lost"},
	})
}
