package restore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// RestoreCommandPrefix precedes restore-wal in a restore_command. PostgreSQL takes any status up to 125 for the end of the
// WAL, and without memory or a free PID, the Go runtime or the shell exits with 2 before any code of the command has run.
const RestoreCommandPrefix = "trap 'test $? -le 1 || exit 200' EXIT; "

// recoveryFileNames are those to which only a server's recovery restores a file.
var recoveryFileNames = []string{"RECOVERYXLOG", "RECOVERYHISTORY"}

// checkTrap fails unless the server that restores a file to path has a restore_command with RestoreCommandPrefix.
// Any other line would work until the day on which its shell cannot fork, and then end a recovery early.
func checkTrap(directory, path string) error {
	postmasterID, _, _ := strings.Cut(datadir.ReadPostmasterIdentity(directory), "\n")
	if postmasterID == "" && slices.Contains(recoveryFileNames, filepath.Base(path)) {
		return fmt.Errorf("a recovery asks for %s, but the working directory %s has no running server, so nothing can be checked; "+
			"run this command in the server's data directory", path, datadir.ResolvePath(directory))
	} else if postmasterID == "" || !datadir.IsRecovering(directory) {
		return nil
	}
	line, err := findRestoreCommand(directory, postmasterID)
	if err != nil {
		return fmt.Errorf("cannot check that restore_command starts with the trap: %w; let this process read the server's configuration, "+
			"or set restore_command in %s or on the server's command line", err, datadir.AutoConfigurationName)
	} else if strings.HasPrefix(removeSpaces(line), removeSpaces(RestoreCommandPrefix)) {
		return nil
	}
	return fmt.Errorf("restore_command lacks the trap, without which PostgreSQL takes a failed start of this command for the end of the WAL; "+
		"write it as restore_command = '%sepochlog postgres restore-wal ...'", strings.ReplaceAll(RestoreCommandPrefix, "'", "''"))
}

// findRestoreCommand returns the line that the server in directory runs.
// The shell's arguments are exact, whereas the files may have changed since the last reload.
func findRestoreCommand(directory, postmasterID string) (string, error) {
	// The postmaster starts the startup process, which starts the shell. Without a trap, this process may have replaced that shell.
	for shellID := strconv.Itoa(os.Getpid()); shellID != ""; shellID = datadir.FindParent(shellID) {
		if datadir.FindParent(datadir.FindParent(shellID)) == postmasterID {
			arguments := strings.Split(strings.TrimSuffix(datadir.ReadProcessFile(shellID, "cmdline"), "\x00"), "\x00")
			return arguments[len(arguments)-1], nil
		}
	}
	// The shell is no ancestor of a process that a daemon has started, or that is in another PID namespace.
	const name = "restore_command"
	settings, err := datadir.ReadServerConfiguration(directory)
	if unread := settings.FindUnreadOverride(name, directory); unread != "" {
		return "", fmt.Errorf("%s may set it, and cannot be read", unread)
	} else if settings.Find(name).Name == "" {
		return "", cmp.Or(err, errors.New("no file that this process sees sets it"))
	}
	return settings.Find(name).Value, nil
}

func removeSpaces(text string) string { return strings.Join(strings.Fields(text), "") }
