package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const backupListingTimeout = 30 * time.Second

// checkArchiveMove precedes `policy set`, whose arguments it takes, for all of its logs.
func checkArchiveMove(command *cobra.Command, arguments []string) error {
	var next topology.ArchivePolicy
	allowsLoss, _ := command.Flags().GetBool("allow-history-loss") // `policy set` has that flag.
	if arguments[0] != "archive_url" || allowsLoss || next.SetValue(arguments[0], arguments[1]) != nil || next.URL == "" {
		return nil //nolint:nilerr // The change refuses an invalid URL.
	}
	return runWithClusterClient(func(command *cobra.Command, cluster *admin.Client, _ []string) (err error) {
		name := getHintLogName(command)
		logs := []*admin.Client{cluster.ForLog(name)}
		if isLogPattern(name) {
			logs, err = bindLogs(command, cluster, []string{name}, false)
		}
		return errors.Join(append(visitLogs(logs, func(_ int, log *admin.Client) error {
			return checkBackupsFollow(command, log, next)
		}), err)...)
	})(command, arguments)
}

// checkBackupsFollow refuses to move the archive of a database to a store that lacks its backups. The old store
// would have them without the later WAL, and the new one that WAL without them.
func checkBackupsFollow(command *cobra.Command, log *admin.Client, next topology.ArchivePolicy) error {
	view, err := log.GetConfiguration(command.Context())
	if admin.IsUnknownLog(err) {
		return nil // The change explains that.
	} else if err != nil || !holdsWAL(&view.Configuration) || view.Archive.ID == "" || view.Policy.Archive.URL == next.URL {
		return err
	}
	options := archive.StoreOptions{Timeout: backupListingTimeout}
	options.SettingsPath, _ = command.Flags().GetString("archive-settings") // `policy set` has that flag.
	const override = "To give them up, pass --allow-history-loss, and take a backup at once"
	switch directories, err := listUncopiedBackups(command.Context(), &view.Configuration, next.URL, options); {
	case err != nil:
		return withExitStatus(exitRefused, fmt.Errorf("cannot check that %s has the database's backups: %w; "+
			"give this command access to both stores, as with --archive-settings. %s", next.URL, err, override))
	case len(directories) > 0:
		return withExitStatus(exitRefused, fmt.Errorf("%s lacks backups of the database, without which its WAL restores nothing; "+
			"first copy these directories of %s to the same paths there:\n  %s\n%s",
			next.URL, view.Policy.Archive.URL, strings.Join(directories, "\n  "), override))
	}
	return nil
}

func listUncopiedBackups(
	ctx context.Context, configuration *topology.Configuration, nextURL string, options archive.StoreOptions,
) ([]string, error) {
	present, err := archive.OpenStore(configuration.Policy.Archive.URL, options)
	if err != nil {
		return nil, err
	}
	snapshot, err := archive.ReadOwnSnapshot(ctx, present, configuration)
	if err != nil {
		return nil, err
	}
	repository := backup.Repository{Snapshot: snapshot}
	return repository.ListUncopied(ctx, func() (archive.Store, error) { return archive.OpenStore(nextURL, options) })
}
