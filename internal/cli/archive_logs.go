package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

type archivedLogList struct {
	Logs []archivedLog `json:"logs"`
}

type archivedLog struct {
	Cluster ids.ClusterID `json:"cluster"`
	// Name is empty if the store has lost it.
	Name      string           `json:"name"`
	ID        ids.LogID        `json:"id"`
	IsDeleted bool             `json:"deleted"`
	Kind      topology.LogKind `json:"log_kind"`
	EndOffset ids.Offset       `json:"end_offset"`
	// EndTime is zero if the log has no segment.
	EndTime time.Time `json:"end_time,omitzero"`
}

func describeArchivedLog(s *archive.Snapshot) archivedLog {
	return archivedLog{s.GetCluster(), s.Entry.Name, s.Entry.Log, s.Entry.IsDeleted, s.Branch.Kind, s.Last.End.Offset, s.GetEndTime()}
}

func formatEndTime(endTime time.Time) string {
	if endTime.IsZero() {
		return "no segment"
	}
	return endTime.Format(time.RFC3339)
}

func (l *archivedLogList) writeText(output io.Writer) {
	rows := [][]string{{"CLUSTER", "LOG", "ID", "KIND", "END OFFSET", "AS OF"}}
	for _, log := range l.Logs {
		name := cmp.Or(log.Name, "(name lost)")
		if log.IsDeleted {
			name += " (deleted)"
		}
		rows = append(rows, []string{
			string(log.Cluster), name, fmt.Sprint(log.ID), string(log.Kind), fmt.Sprint(log.EndOffset), formatEndTime(log.EndTime),
		})
	}
	writeTable(output, rows)
}

func newArchiveListCommand() *cobra.Command {
	var source archiveFlags
	command := &cobra.Command{
		Use:   "list URL",
		Short: "List the logs in an archive, deleted ones included, without a cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source.url = arguments[0]
			store, err := source.openStore()
			if err != nil {
				return err
			}
			clusters, err := archive.ListClusters(command.Context(), store, ids.ClusterID(source.cluster))
			if err != nil {
				return fmt.Errorf("open the archive at %s: %w", source.url, err)
			}
			list := archivedLogList{Logs: []archivedLog{}}
			for _, cluster := range clusters {
				for _, snapshot := range cluster.Logs {
					if !snapshot.IsPurged() {
						list.Logs = append(list.Logs, describeArchivedLog(snapshot))
					}
				}
			}
			slices.SortStableFunc(list.Logs, func(left, right archivedLog) int {
				return cmp.Or(cmp.Compare(left.Cluster, right.Cluster), strings.Compare(left.Name, right.Name),
					left.EndTime.Compare(right.EndTime))
			})
			return printReport(command, list, list.writeText)
		},
	}
	source.addTo(command.Flags())
	addJSONFlag(command)
	return command
}

type purgeReport struct {
	Log         archivedLog `json:"log"`
	ObjectCount int         `json:"object_count"`
	ByteCount   int64       `json:"bytes"`
}

func newArchivePurgeCommand() *cobra.Command {
	var source archiveFlags
	command := &cobra.Command{
		Use:   "purge URL --archive-log-id ID",
		Short: "Delete the objects of a deleted log, without a cluster",
		Long: `Delete the archived records of a log that was deleted. It shows what is lost, and asks first.

It refuses a log whose deletion the archive has no record of, and one whose objects a
restored cluster has yet to copy. It needs permission to delete, and can be repeated.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if source.url = arguments[0]; source.logID == 0 {
				return newUsageError("--archive-log-id is required; 'epochlog archive list URL' prints the IDs")
			}
			store, err := source.openStore()
			if err != nil {
				return err
			}
			purge, err := archive.PlanPurge(command.Context(), store, ids.ClusterID(source.cluster), ids.LogID(source.logID))
			if err != nil {
				return withExitStatus(exitRefused, fmt.Errorf("nothing was deleted from %s: %w", source.url, err))
			}
			subject := fmt.Sprintf("%d objects (%s) of %s",
				purge.ObjectCount, units.FormatBytes(purge.ByteCount), purge.Snapshot.Entry.FormatLog())
			if purge.ObjectCount > 0 {
				printProgress(command, "This deletes %s, and cannot be undone. Cluster %s.", subject, purge.Snapshot.Describe())
				if err := confirmPlan(command); err != nil {
					return err
				}
			}
			if err := purge.Execute(command.Context()); err != nil {
				return fmt.Errorf("some objects remain, so repeat the command: %w", err)
			}
			report := purgeReport{describeArchivedLog(purge.Snapshot), purge.ObjectCount, purge.ByteCount}
			return printReport(command, report, func(output io.Writer) { fmt.Fprintf(output, "Deleted %s.\n", subject) })
		},
	}
	source.addTo(command.Flags())
	source.addLogIDTo(command.Flags())
	addYesFlag(command)
	addJSONFlag(command)
	return command
}
