package fence

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

// Outside synchronous_mode, these versions of Patroni remove synchronous_standby_names from the
// postgresql.conf of a leader, and leave it on a replica. The second one is the first that does not.
var firstClearingPatroni, firstFixedPatroni = []int{3, 1, 2}, []int{3, 3, 2}

// checkPatroni fails if this process is the pre_promote script of a Patroni that would, right after it,
// let the commits of the replica at conn return without the receiver.
func checkPatroni(ctx context.Context, conn *pgconn.PgConn, receiverName string) error {
	processID, arguments := findPatroni()
	if arguments == nil {
		return nil
	}
	// postgresql.auto.conf overrides Patroni's file. Patroni edits only the recovery parameters in it.
	if backendID, _ := pgserver.FindLocalBackend(conn); backendID != "" {
		entries, _ := datadir.ReadConfigurationFile("/proc/"+backendID+"/cwd/"+datadir.AutoConfigurationName, 0) // Without it, the version decides.
		if entry := entries.Find("synchronous_standby_names"); pgserver.IsStandbyRequired(entry.Value, receiverName) {
			return nil
		}
	}
	command := exec.CommandContext(ctx, arguments[0], append(arguments[1:], "--version")...)
	command.Dir = "/proc/" + processID + "/cwd"
	output, err := command.Output()
	version := make([]int, 3)
	if err == nil {
		_, err = fmt.Sscanf(string(output), "%s %d.%d.%d", new(string), &version[0], &version[1], &version[2])
	}
	if err == nil && (slices.Compare(version, firstClearingPatroni) < 0 || slices.Compare(version, firstFixedPatroni) >= 0) {
		return nil
	}
	found := strings.TrimSpace(string(output))
	if err != nil {
		found = fmt.Sprintf("of unknown version (%v)", err)
	}
	return fmt.Errorf("Patroni 3.1.2 to 3.3.1 clears synchronous_standby_names once it has promoted a replica, and this is %s; "+ //nolint:staticcheck // It starts with a name.
		"run ALTER SYSTEM SET synchronous_standby_names = '%s' on every member, or upgrade Patroni", found, receiverName)
}

// findPatroni returns the nearest ancestor that is Patroni, and its command line up to the program's name.
func findPatroni() (processID string, arguments []string) {
	for processID = strconv.Itoa(os.Getppid()); processID != "" && processID != "0"; processID = datadir.FindParent(processID) {
		arguments = strings.Split(datadir.ReadProcessFile(processID, "cmdline"), "\x00")
		index := slices.IndexFunc(arguments, func(argument string) bool { return strings.TrimSuffix(filepath.Base(argument), ".py") == "patroni" })
		// The name is also an argument of programs such as `sudo -u patroni`.
		if index == 0 || index > 0 && strings.HasPrefix(filepath.Base(arguments[0]), "python") {
			return processID, arguments[:index+1]
		}
	}
	return "", nil
}
