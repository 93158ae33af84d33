package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

// storeTimeout ends a command whose store does not answer.
const storeTimeout = 30 * time.Second

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Inspect the archive, release its hold, purge a deleted log, or create a key"}
	command.AddCommand(newArchiveListCommand(), newArchiveShowCommand(), newArchiveReleaseCommand(), newArchivePurgeCommand(), newArchiveKeyCommand())
	return command
}

// archiveFlags select an archive that a command reads without a cluster.
type archiveFlags struct {
	url, cluster, settingsPath string
	logID                      uint64
	// isForBackups is true if the command also reads the archive of a running cluster.
	isForBackups bool
}

func (f *archiveFlags) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&f.cluster, "archive-cluster", "", "`ID` of the cluster, if the URL has the archives of several")
	addArchiveSettingsFlag(flags, &f.settingsPath)
}

func addArchiveSettingsFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "archive-settings", "", "`file` with the S3 endpoint and credentials (default: the AWS_ environment variables), and key_files")
}

func (f *archiveFlags) addLogIDTo(flags *pflag.FlagSet) {
	flags.Uint64Var(&f.logID, "archive-log-id", 0, "`ID` of the log, as 'archive list' prints it; needed for a deleted log or a reused name")
}

func (f *archiveFlags) validate() error {
	if f.url == "" && (f.cluster != "" || f.settingsPath != "" && !f.isForBackups || f.logID != 0) {
		return newUsageError("--archive-cluster, --archive-log-id and --archive-settings need an archive's URL")
	}
	if _, err := os.Stat(f.settingsPath); f.settingsPath != "" && err != nil {
		return err
	}
	return nil
}

func (f *archiveFlags) getStoreOptions() archive.StoreOptions {
	return archive.StoreOptions{SettingsPath: f.settingsPath, Timeout: storeTimeout}
}

func (f *archiveFlags) openStore() (archive.Store, error) {
	if err := f.validate(); err != nil {
		return nil, err
	}
	return archive.OpenStore(f.url, f.getStoreOptions())
}

func (f *archiveFlags) openSnapshot(command *cobra.Command) (*archive.Snapshot, error) {
	if err := f.validate(); err != nil {
		return nil, err
	}
	selector := archive.Selector{Cluster: ids.ClusterID(f.cluster), Name: getLogName(command), ID: ids.LogID(f.logID)}
	return archive.OpenSnapshot(command.Context(), f.url, f.getStoreOptions(), selector)
}

// archiveReport says which log an archive has.
type archiveReport struct {
	Cluster     ids.ClusterID    `json:"cluster"`
	Log         string           `json:"log"`
	LogID       ids.LogID        `json:"log_id"`
	IsDeleted   bool             `json:"deleted,omitempty"`
	LogKind     topology.LogKind `json:"log_kind"`
	FirstOffset ids.Offset       `json:"first_offset"`
	EndOffset   ids.Offset       `json:"end_offset"`
	EndTime     time.Time        `json:"end_time,omitzero"`
	// Ranges holds the parts of those offsets that can be read, and Cold those in cold storage.
	Ranges []topology.OffsetRange `json:"ranges"`
	Cold   []topology.OffsetRange `json:"cold,omitempty"`
	// Missing holds the offsets that the archive should have, whose objects are lost or damaged.
	Missing []topology.OffsetRange `json:"missing,omitempty"`
	// Omissions describes the log that the clusters it was restored from saved afterwards.
	Omissions []string `json:"omissions,omitempty"`
	// OtherClusters describes the other clusters at the URL that were considered.
	OtherClusters []string `json:"other_clusters,omitempty"`
}

// describeSnapshot gives as FirstOffset the start of the last range, from which a restore reaches the end.
func describeSnapshot(ctx context.Context, snapshot *archive.Snapshot) (*archiveReport, error) {
	readable, cold, err := snapshot.ListRanges(ctx)
	if err != nil {
		return nil, err
	}
	claim, err := snapshot.ReadClaim(ctx) // An expiry is recorded before its deletions, so this must follow the listing.
	if err != nil {
		return nil, err
	}
	missing, trimOffset := claim.GetRanges().Subtract(ids.NewSuffix(snapshot.Last.End)).Subtract(readable).Subtract(cold).SelectRecords(), snapshot.Branch.TrimOffset
	listVisible := func(set ids.RangeSet) []topology.OffsetRange {
		ranges := slices.DeleteFunc(admin.ListOffsetRanges(set), func(part topology.OffsetRange) bool { return part.End <= trimOffset })
		if len(ranges) > 0 {
			ranges[0].First = max(ranges[0].First, trimOffset)
		}
		return ranges
	}
	report := &archiveReport{
		Log: snapshot.Entry.Name, LogID: snapshot.Entry.Log, IsDeleted: snapshot.Entry.IsDeleted,
		Cluster: snapshot.GetCluster(), LogKind: snapshot.Branch.Kind, Ranges: listVisible(readable), Cold: listVisible(cold), Missing: listVisible(missing), Omissions: snapshot.ListOmissions(),
		FirstOffset: snapshot.Last.End.Offset, EndOffset: snapshot.Last.End.Offset, EndTime: snapshot.GetEndTime(),
	}
	if last := len(report.Ranges) - 1; last >= 0 && report.Ranges[last].End == report.EndOffset {
		report.FirstOffset = report.Ranges[last].First
	}
	for _, other := range snapshot.Others {
		report.OtherClusters = append(report.OtherClusters, other.Describe())
	}
	return report, nil
}

func (r *archiveReport) writeText(output io.Writer) {
	if r.LogID != ids.DefaultLog {
		fmt.Fprintf(output, "This is %s.\n", archive.CatalogEntry{Log: r.LogID, Name: r.Log, IsDeleted: r.IsDeleted}.FormatLog())
	}
	if r.EndTime.IsZero() {
		fmt.Fprintf(output, "Cluster %s has archived no record of the log %s.\n", sanitizeText(string(r.Cluster)), r.Log)
		return
	}
	fmt.Fprintf(output, "The archive of cluster %s starts at offset %d and ends at offset %d, as of %s.\nIt lacks any record that was saved after that.\n",
		sanitizeText(string(r.Cluster)), r.FirstOffset, r.EndOffset, r.EndTime.Format(time.RFC3339))
	if earlier := slices.DeleteFunc(slices.Clone(r.Ranges), func(part topology.OffsetRange) bool { return part.First >= r.FirstOffset }); len(earlier) > 0 {
		fmt.Fprintf(output, "Before a gap it also has %s. Nothing can be restored across a gap.\n", topology.FormatRanges(earlier))
	}
	if len(r.Cold) > 0 {
		fmt.Fprintf(output, "It has %s in cold storage, where they must be restored before a read.\n", topology.FormatRanges(r.Cold))
	}
	if len(r.Missing) > 0 {
		fmt.Fprintf(output, "WARNING: the objects of %s are lost or damaged.\n", topology.FormatRanges(r.Missing))
	}
	for _, omission := range r.Omissions {
		fmt.Fprintf(output, "WARNING: %s.\n", sanitizeText(omission))
	}
	for _, other := range r.OtherClusters {
		fmt.Fprintf(output, "Also at this URL: cluster %s.\n", sanitizeText(other))
	}
}

func newArchiveShowCommand() *cobra.Command {
	var source archiveFlags
	command := &cobra.Command{
		Use:   "show URL",
		Short: "Say where the archive of a log starts and ends, without a cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source.url = arguments[0]
			snapshot, err := source.openSnapshot(command)
			if err != nil {
				return err
			}
			report, err := describeSnapshot(command.Context(), snapshot)
			if err != nil {
				return err
			}
			return printReport(command, report, report.writeText)
		},
	}
	source.addTo(command.Flags())
	source.addLogIDTo(command.Flags())
	addJSONFlag(command)
	return command
}

func newArchiveReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "Stop holding the saved log for an archive that cannot take it",
		Long: `Let the nodes release the log that is saved now, although it is not archived. Use it
when the store is down or full, and the archive's hold is filling the disks, or to
accept the loss of objects that no node can upload again.

The plan names the log that is given up, and any later loss is reported. What the nodes
still have when the store returns is uploaded. The rest is recorded as a gap, across
which nothing can be restored: take a new base backup.`,
		Args: cobra.NoArgs,
	}
	return defineChange(command, func([]string) (change topology.Change, err error) {
		err = runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			status, err := client.GetStatus(command.Context())
			if err == nil {
				change, err = status.MakeArchiveRelease()
			}
			return err
		})(command, nil)
		return change, err
	})
}

func describeArchive(status *admin.ArchiveStatus) string {
	text := sanitizeText(status.URL)
	if status.EndOffset != nil {
		text += fmt.Sprintf(", offsets %d to %d, %s behind, %s held", *status.FirstOffset, *status.EndOffset,
			admin.FormatSeconds(*status.LagSeconds), units.FormatBytes(*status.HeldBytes))
	}
	if status.EndOffset != nil && !status.IsComplete {
		text += ", incomplete"
	}
	if status.Uploader != "" {
		text += ", uploaded by " + status.Uploader
	}
	return text
}

func writeArchiveCheck(output io.Writer, check *admin.ArchiveVerification) {
	if check == nil {
		return
	}
	for _, gap := range check.Gaps {
		fmt.Fprintf(output, "The archive has a recorded gap between offsets %d and %d.\n", gap.First, gap.End)
	}
	for _, problem := range check.Problems {
		state := "is damaged"
		if problem.IsCold {
			state = "was NOT CHECKED"
		}
		fmt.Fprintf(output, "The archive %s between offsets %d and %d: %s\n", state, problem.First, problem.End, sanitizeText(problem.Reason))
	}
	if check.IsHoldPending {
		fmt.Fprintf(output, "WARNING: %s could not have a hold of that log committed, so the nodes may release their copies; "+
			"run 'epochlog check', and then verify again.\n", check.Node)
	}
	if check.Error != "" {
		fmt.Fprintf(output, "The archive was NOT CHECKED: %s\n", sanitizeText(check.Error))
	} else if len(check.Problems) == 0 {
		fmt.Fprintf(output, "The archive is intact from offset %d to %d; %s read %s.\n", check.First, check.End, check.Node, units.FormatBytes(check.ReadBytes))
	}
}
