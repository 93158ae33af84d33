package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// restoreFlags select the archived logs that a new cluster continues.
type restoreFlags struct {
	archive        archiveFlags
	urls           []string
	excludedLogIDs []uint
}

func (f *restoreFlags) addTo(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.urls, "from-archive", nil, "continue the logs in the archive at this `URL`; repeat it if they have several")
	flags.UintSliceVar(&f.excludedLogIDs, "exclude-log-id", nil, "do not restore the logs with these `IDs`, as 'archive list' prints them")
	f.archive.addTo(flags)
}

func (f *restoreFlags) validate() error {
	if len(f.urls) > 0 {
		f.archive.url = f.urls[0]
	} else if len(f.excludedLogIDs) > 0 {
		return newUsageError("--exclude-log-id needs --from-archive")
	}
	return f.archive.validate()
}

// restoreCluster adds the archives and their warnings to report.
func (f *restoreFlags) restoreCluster(ctx context.Context, description *config.Topology, directory string, rootsPEM []byte,
	report *initReport,
) (*provision.Cluster, error) {
	selection := provision.LogSelection{URLs: f.urls, StoreOptions: f.archive.getStoreOptions(), Cluster: ids.ClusterID(f.archive.cluster)}
	for _, id := range f.excludedLogIDs {
		selection.ExcludedLogs = append(selection.ExcludedLogs, ids.LogID(id))
	}
	logs, warnings, err := provision.SelectLogs(ctx, selection)
	if err != nil {
		return nil, err
	}
	report.Warnings = append(report.Warnings, warnings...)
	origins := make([]*archiveReport, len(logs))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(provision.MaxConcurrentLogs)
	for index, log := range logs {
		group.Go(func() (err error) {
			if origins[index], err = describeSnapshot(groupContext, log.Snapshot); err != nil {
				return fmt.Errorf("%s: %w", log.Entry.FormatLog(), err)
			}
			origins[index].Log = log.GetName()
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, origin := range origins {
		report.addOrigin(origin)
	}
	cluster, err := provision.InitFromArchive(ctx, description, directory, rootsPEM, logs)
	if failure, isLogError := errors.AsType[*provision.LogError](err); isLogError && len(logs) > 1 {
		err = fmt.Errorf("%w; to restore the other logs without it, add --exclude-log-id %d", err, failure.Entry.Log)
	}
	if err == nil {
		report.recordHeir(ctx, cluster.Genesis.ClusterID, logs)
	}
	slices.SortFunc(report.Logs, func(left, right *archiveReport) int { return strings.Compare(left.Log, right.Log) })
	return cluster, err
}

// recordHeir only warns, since a restore needs no more than read access.
func (r *initReport) recordHeir(ctx context.Context, heir ids.ClusterID, logs []provision.ArchivedLog) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(provision.MaxConcurrentLogs)
	for _, log := range logs {
		if log.HasSegment() && log.Entry.Log != ids.DefaultLog { // That one is never deleted.
			group.Go(func() error { return cmp.Or(ctx.Err(), log.RecordHeir(ctx, heir)) })
		}
	}
	if err := group.Wait(); err != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("run no `epochlog archive purge` of these logs until the new nodes have started, "+
			"since the restore cannot be recorded in the archive: %v", err))
	}
}

func (r *initReport) addOrigin(origin *archiveReport) {
	var warnings []string
	for _, omission := range origin.Omissions {
		warnings = append(warnings, fmt.Sprintf("cluster %s may have been a drill: %s", origin.Cluster, omission))
	}
	if origin.LogID == ids.DefaultLog {
		r.Archive, r.Warnings = origin, append(r.Warnings, warnings...)
		return
	}
	if len(origin.Missing) > 0 {
		warnings = append(warnings, fmt.Sprintf("the objects of %s are lost or damaged", topology.FormatRanges(origin.Missing)))
	}
	if len(origin.Cold) > 0 {
		warnings = append(warnings, fmt.Sprintf("the objects of %s are in cold storage", topology.FormatRanges(origin.Cold)))
	}
	for _, warning := range warnings {
		r.Warnings = append(r.Warnings, fmt.Sprintf("log %s: %s", origin.Log, warning))
	}
	r.Logs = append(r.Logs, origin)
}

func writeRestoredLogs(output io.Writer, logs []*archiveReport) {
	if len(logs) == 0 {
		return
	}
	rows := [][]string{{"LOG", "ID", "KIND", "FIRST OFFSET", "NEXT OFFSET", "AS OF"}}
	for _, log := range logs {
		rows = append(rows, []string{
			log.Log, fmt.Sprint(log.LogID), string(log.LogKind),
			fmt.Sprint(log.FirstOffset), fmt.Sprint(log.EndOffset), formatEndTime(log.EndTime),
		})
	}
	fmt.Fprintln(output, "These logs are restored, without any record that was saved after the end of their archives:")
	writeTable(output, rows)
	fmt.Fprintln(output, "Grants are not restored: readers and writers reach these logs after 'epochlog access grant'.")
}
