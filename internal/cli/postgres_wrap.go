package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/postgres/fence"
)

func newPostgresWrapCommand() *cobra.Command {
	var binaryDirectory, standbyNames string
	command := &cobra.Command{
		Use:   "wrap --bin-dir DIRECTORY OUTPUT_DIRECTORY",
		Short: "Write a wrapper that pins a server's synchronous settings, for Patroni",
		Long: `Fill OUTPUT_DIRECTORY with links to PostgreSQL's programs, and with a postgres and
a pg_ctl that put synchronous_standby_names and synchronous_commit on the server's
command line. No file and no ALTER SYSTEM can then change them, which lets
'postgres fence' pass without the server's shutdown.

Run it on every database host, make OUTPUT_DIRECTORY the bin_dir of Patroni, and
restart each server. Repeating the command replaces the wrapper. Each log needs a
wrapper of its own, since it has the name of that log's receiver.`,
		Example: "  epochlog postgres wrap --bin-dir /usr/lib/postgresql/17/bin /usr/local/lib/epochlog/postgres",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			setReceiverNames(command, "standby-names")
			err := fence.WriteWrapper(binaryDirectory, arguments[0], standbyNames)
			if errors.Is(err, fence.ErrInvalidWrapper) {
				return withExitStatus(exitRefused, err)
			} else if err == nil {
				fmt.Fprintf(command.OutOrStdout(),
					"Wrote the wrapper to %s. From the next start of a server, it sets synchronous_standby_names to %s.\n",
					arguments[0], standbyNames)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&binaryDirectory, "bin-dir", "", "`directory` of PostgreSQL's own programs")
	flags.StringVar(&standbyNames, "standby-names", "", "`value` of synchronous_standby_names"+receiverNameDefault)
	requireFlags(command, "bin-dir")
	return command
}
