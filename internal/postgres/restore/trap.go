package restore

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// RestoreCommandPrefix precedes restore-wal in a restore_command. PostgreSQL takes any status up to 125 for the end of the
// WAL, and without memory or a free PID, the Go runtime or the shell exits with 2 before any code of the command has run.
const RestoreCommandPrefix = "trap 'test $? -le 1 || exit 200' EXIT; "

// checkTrap fails if the server in directory has a restore_command without RestoreCommandPrefix.
// Such a line would work until the day on which its shell cannot fork, and then end a recovery early.
func checkTrap(directory string) error {
	if !datadir.IsRecovering(directory) {
		return nil
	}
	line := findRestoreCommand(directory)
	if line == "" || strings.HasPrefix(removeSpaces(line), removeSpaces(RestoreCommandPrefix)) {
		return nil
	}
	return fmt.Errorf("restore_command lacks the trap, without which PostgreSQL takes a failed start of this command for the end of the WAL; "+
		"write it as restore_command = '%sepochlog postgres restore-wal ...'", strings.ReplaceAll(RestoreCommandPrefix, "'", "''"))
}

// findRestoreCommand returns the line that the server in directory runs, or "" if no server runs or no readable file has it.
// The shell's arguments are exact, whereas the files may have changed since the last reload.
func findRestoreCommand(directory string) string {
	postmasterID, _, _ := strings.Cut(datadir.ReadPostmasterIdentity(directory), "\n")
	if postmasterID == "" {
		return ""
	}
	// The postmaster starts the startup process, which starts the shell. Without a trap, this process may have replaced that shell.
	for shellID := strconv.Itoa(os.Getpid()); shellID != ""; shellID = datadir.FindParent(shellID) {
		if datadir.FindParent(datadir.FindParent(shellID)) == postmasterID {
			arguments := strings.Split(strings.TrimSuffix(datadir.ReadProcessFile(shellID, "cmdline"), "\x00"), "\x00")
			return arguments[len(arguments)-1]
		}
	}
	// The shell is no ancestor of a process that a daemon has started, or that is in another PID namespace.
	settings, _ := datadir.ReadServerConfiguration(directory) // Another container may lack the files outside directory.
	return settings.Find("restore_command").Value
}

func removeSpaces(text string) string { return strings.Join(strings.Fields(text), "") }
