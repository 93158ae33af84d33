package fence

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

const (
	wrapperHeader = "#!/bin/sh\n# Written by `epochlog postgres wrap`.\n"
	// serverScript appends the settings, since the last value of a setting on the command line applies.
	serverScript = `exec %[1]s "$@" -c synchronous_standby_names=%[2]s -c synchronous_commit=on
`
	// controlScript is needed because pg_ctl runs the postgres in its real directory. For initdb, -p names another program.
	controlScript = `for argument; do
	case $argument in start | restart) exec %[1]s -p %[2]s "$@" ;; esac
done
exec %[1]s "$@"
`
)

// ErrInvalidWrapper marks a failure of WriteWrapper that has changed nothing.
var ErrInvalidWrapper = errors.New("no wrapper was written")

// WriteWrapper fills outputDirectory with the programs of binaryDirectory, such that each server that they start has
// synchronous_commit and standbyNames on its command line. It replaces an earlier wrapper, and no other file.
func WriteWrapper(binaryDirectory, outputDirectory, standbyNames string) error {
	binaryDirectory, binaryErr := filepath.Abs(binaryDirectory)
	outputDirectory, outputErr := filepath.Abs(outputDirectory)
	if err := errors.Join(binaryErr, outputErr); err != nil {
		return err
	}
	if err := checkWrapperDirectories(binaryDirectory, outputDirectory); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidWrapper, err)
	}
	programs, err := os.ReadDir(binaryDirectory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	server := filepath.Join(outputDirectory, "postgres")
	if err := writeScript(server, serverScript, filepath.Join(binaryDirectory, "postgres"), standbyNames); err != nil {
		return err
	}
	for _, program := range programs {
		source, target := filepath.Join(binaryDirectory, program.Name()), filepath.Join(outputDirectory, program.Name())
		switch program.Name() {
		case "postgres":
		case "postmaster": // PostgreSQL 15 has this alias.
			err = writeLink(target, server)
		case "pg_ctl":
			err = writeScript(target, controlScript, source, server)
		default:
			err = writeLink(target, source)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func checkWrapperDirectories(binaryDirectory, outputDirectory string) error {
	if _, err := os.Stat(filepath.Join(binaryDirectory, "postgres")); err != nil {
		return fmt.Errorf("%s is not the directory of PostgreSQL's programs: %w", binaryDirectory, err)
	} else if isWrapper(binaryDirectory) {
		return fmt.Errorf("%s is a wrapper, expected the directory of PostgreSQL's own programs", binaryDirectory)
	}
	entries, err := os.ReadDir(outputDirectory)
	if len(entries) > 0 && !isWrapper(outputDirectory) {
		return fmt.Errorf("%s has other files, expected an empty directory or an earlier wrapper", outputDirectory)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func isWrapper(directory string) bool {
	content, _ := os.ReadFile(filepath.Join(directory, "postgres")) // A file that cannot be read is no wrapper.
	return strings.HasPrefix(string(content), wrapperHeader)
}

// writeScript quotes both arguments of format. It renames the script into place, since a server may be starting.
func writeScript(path, format, first, second string) error {
	content := wrapperHeader + fmt.Sprintf(format, datadir.ShellQuote(first), datadir.ShellQuote(second))
	if err := os.WriteFile(path+".new", []byte(content), 0o755); err != nil { //nolint:gosec // PostgreSQL's user runs it.
		return err
	}
	return os.Rename(path+".new", path)
}

func writeLink(path, destination string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Symlink(destination, path)
}
