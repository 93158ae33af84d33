package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
)

// loadClientOptions returns the options of a client for the command's context and log.
func loadClientOptions(command *cobra.Command) (client.Options, error) {
	options, err := client.LoadOptions(findContextPath(command))
	options.Log = getLogName(command)
	return options, err
}

// openClient returns a client for the command's context and log. The caller closes it.
func openClient(command *cobra.Command) (*client.Client, error) {
	options, err := loadClientOptions(command)
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// withOutcomeStatus gives an error of the client package its exit status.
func withOutcomeStatus(err error) error {
	if errors.Is(err, client.ErrUnknown) {
		return withExitStatus(exitUnknown, err)
	}
	for _, refusal := range []error{
		client.ErrRefused, client.ErrReleased, client.ErrOutOfRange, client.ErrLagging,
		client.ErrUnavailable, client.ErrForbidden, client.ErrRemoved, client.ErrUnknownLog, client.ErrLogDeleted,
		client.ErrUnknownConsumer,
	} {
		if errors.Is(err, refusal) {
			return withExitStatus(exitRefused, err)
		}
	}
	return err
}

// getOptionalOffset returns the value of an offset flag, or nil if it is not set.
func getOptionalOffset(command *cobra.Command, name string) *client.Offset {
	if !command.Flags().Changed(name) {
		return nil
	}
	value, _ := command.Flags().GetUint64(name)
	return new(client.Offset(value))
}
