package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func newArchiveKeyCommand() *cobra.Command {
	create := &cobra.Command{
		Use:   "create FILE",
		Short: "Write a new encryption key, and print its ID",
		Long: `Write a new key for the policy key archive_key, and print its ID. It never
overwrites a file. Nothing that the key encrypts can be restored without it.`,
		Example: "  epochlog archive key create archive-2027.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, content := archive.GenerateKey()
			if err := createKeyFile(arguments[0], content); errors.Is(err, fs.ErrExist) {
				return withExitStatus(exitRefused, fmt.Errorf("%s exists, and a key is never overwritten", arguments[0]))
			} else if err != nil {
				return err
			}
			printProgress(command, "Keep a copy of %s away from the cluster. List it in key_files of every archive.toml, and then set archive_key to this ID.", arguments[0])
			return printKeyID(command, key)
		},
	}
	show := &cobra.Command{
		Use:   "show FILE",
		Short: "Check a key's file, and print its ID",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := archive.ReadKey(arguments[0])
			if err != nil {
				return err
			}
			return printKeyID(command, key)
		},
	}
	addJSONFlag(create)
	addJSONFlag(show)
	command := &cobra.Command{Use: "key", Short: "Create or check an encryption key"}
	command.AddCommand(create, show)
	return command
}

func printKeyID(command *cobra.Command, key archive.Key) error {
	return printReport(command, map[string]topology.ArchiveKeyID{"id": key.GetID()}, func(output io.Writer) { fmt.Fprintln(output, key.GetID()) })
}

func createKeyFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}
