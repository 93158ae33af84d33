package restore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	progressInterval = 5 * time.Second
	// maxProblemLines is how many of the server's last complaints an error quotes.
	maxProblemLines = 6
	// endCheckName is a parameter that only restore-wal reads, from the server's command line. PostgreSQL accepts any name with a dot.
	endCheckName = "epochlog.checks_recovery_end"
	// drillName is another such parameter. It forbids a replay that writes outside the data directory.
	drillName = "epochlog.is_drill"
)

var (
	// controlSettingPattern matches the parameters in the output of pg_controldata.
	controlSettingPattern = regexp.MustCompile(`(?m)^(\w+) setting: +(\w+)$`)
	controlSettingNames   = strings.NewReplacer("xacts", "transactions", "xact", "transaction")
	restoredFilePattern   = regexp.MustCompile(`^LOG:  restored log file "(\w{24})"`)
	lastCommitPattern     = regexp.MustCompile(`^LOG:  last completed transaction was at log time (.*)`)
	// routinePattern matches the lines that explain no failure.
	routinePattern = regexp.MustCompile(`^(LOG|WARNING):  |` + logview.ErrNotFound.Error())
)

// findBinaryDirectory returns the directory of the postgres of a major version: in
// preferredDirectory if that is set, and otherwise on PATH or in the packages of Debian or the PGDG.
func findBinaryDirectory(ctx context.Context, version, preferredDirectory string) (string, error) {
	directories := append(filepath.SplitList(os.Getenv("PATH")), "/usr/lib/postgresql/"+version+"/bin", "/usr/pgsql-"+version+"/bin")
	if preferredDirectory != "" {
		directories = []string{preferredDirectory}
	}
	pattern := regexp.MustCompile(`\(PostgreSQL\) ` + regexp.QuoteMeta(version) + `\D`)
	for _, directory := range directories {
		path := datadir.ResolvePath(filepath.Join(directory, "postgres"))
		if output, err := exec.CommandContext(ctx, path, "--version").Output(); err == nil && pattern.Match(output) {
			return filepath.Dir(path), nil
		}
	}
	return "", fmt.Errorf("the backup needs the program postgres of PostgreSQL %s, which is in none of %s; pass its directory as --bin-directory", version, strings.Join(directories, ", "))
}

// postmaster runs a recovery in a server that nothing can connect to, and that starts nothing else. All
// of its settings are on its command line or in a temporary directory, so it leaves none behind.
type postmaster struct {
	binaryDirectory, dataDirectory string
	// settings holds NAME=VALUE pairs.
	settings []string
	report   func(format string, arguments ...any)
	// segmentBytes is the size of the database's WAL segments.
	segmentBytes walformat.LSN
}

// writeConfiguration returns the settings that make the server use the files that it writes in temporaryDirectory.
func (p *postmaster) writeConfiguration(ctx context.Context, temporaryDirectory string) ([]string, error) {
	// A backup from Debian has no postgresql.conf, and the defaults would lose prepared transactions or commit timestamps.
	command := exec.CommandContext(ctx, filepath.Join(p.binaryDirectory, "pg_controldata"), p.dataDirectory)
	command.Env = append(os.Environ(), "LC_ALL=C")
	control, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("pg_controldata: %w", err)
	}
	var content strings.Builder
	fmt.Fprintln(&content, formatKeptWALSetting(p.segmentBytes))
	for _, match := range controlSettingPattern.FindAllStringSubmatch(string(control), -1) {
		fmt.Fprintf(&content, "%s = %s\n", controlSettingNames.Replace(match[1]), match[2])
	}
	fmt.Fprintf(&content, "include_if_exists %s\n", quoteSetting(filepath.Join(p.dataDirectory, datadir.ConfigurationName)))
	path, accessPath := filepath.Join(temporaryDirectory, datadir.ConfigurationName), filepath.Join(temporaryDirectory, "pg_hba.conf")
	return []string{
		"external_pid_file=" + filepath.Join(temporaryDirectory, "pid"), "config_file=" + path, "hba_file=" + accessPath, "ident_file=/dev/null", `unix_socket_directories="` + temporaryDirectory + `"`,
	}, errors.Join(os.WriteFile(path, []byte(content.String()), 0o600), os.WriteFile(accessPath, []byte("local all all reject\n"), 0o600))
}

func (p *postmaster) listSettings() []string {
	settings := []string{
		"data_directory=" + p.dataDirectory, "listen_addresses=", "unix_socket_group=", "ssl=off", "hot_standby=off", "restart_after_crash=off",
		// A copy must not run the original's jobs and subscriptions, or write to its archive.
		"autovacuum=off", "max_worker_processes=0", "max_logical_replication_workers=0", "archive_command=", "archive_library=", "archive_cleanup_command=", "recovery_end_command=",
		"logging_collector=off", "log_destination=stderr", "log_line_prefix=", "log_min_messages=warning", "log_error_verbosity=default", "lc_messages=C", "timezone=UTC",
		"recovery_target_action=promote", "recovery_target_inclusive=on", targetTimelineName + "=latest", endCheckName + "=on",
		"recovery_min_apply_delay=0",
	}
	if readDirectoryConfiguration(p.dataDirectory).Find("archive_mode").Value == "always" {
		settings = append(settings, "archive_mode=on") // Otherwise pg_wal would keep every restored segment.
	}
	for _, name := range targetNames {
		settings = append(settings, name+"=") // An included file outside the data directory may set one.
	}
	return append(settings, p.settings...)
}

// runRecovery stops the server once its recovery has ended, and returns the time of the last commit that it replayed, if any.
func (p *postmaster) runRecovery(ctx context.Context) (lastCommitTime time.Time, err error) {
	temporaryDirectory, err := os.MkdirTemp("", "epochlog-restore-")
	if err != nil {
		return time.Time{}, err
	}
	defer os.RemoveAll(temporaryDirectory) //nolint:errcheck // It holds nothing of value.
	settings, err := p.writeConfiguration(ctx, temporaryDirectory)
	if err != nil {
		return time.Time{}, err
	}
	serverCtx, stop := context.WithCancel(ctx)
	defer stop()
	command := exec.CommandContext(serverCtx, filepath.Join(p.binaryDirectory, "postgres"), "-D", p.dataDirectory)
	for _, setting := range slices.Concat(settings, p.listSettings()) {
		command.Args = append(command.Args, "-c", setting)
	}
	// SIGINT is a fast shutdown. Pdeathsig follows the thread that started the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT, Setpgid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGINT) }
	output, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return time.Time{}, err
	}
	var problems []string
	isReady, reportedAt := false, time.Now()
	for lines := bufio.NewReader(output); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		line = strings.TrimSpace(line)
		if match := restoredFilePattern.FindStringSubmatch(line); match != nil && time.Since(reportedAt) >= progressInterval {
			p.report("Replaying %s.", match[1])
			reportedAt = time.Now()
		} else if match := lastCommitPattern.FindStringSubmatch(line); match != nil {
			lastCommitTime, _ = ParseTimestamp(match[1], nil) // It is only reported.
		} else if line == "LOG:  database system is ready to accept connections" {
			isReady = true
			stop()
		} else if line != "" && !routinePattern.MatchString(line) || strings.Contains(line, "terminated by") || strings.Contains(line, "configuration") {
			problems = append(problems[max(0, len(problems)+1-maxProblemLines):], line)
		}
	}
	_ = command.Wait() // ProcessState has the result.
	if strings.HasPrefix(datadir.ReadPostmasterIdentity(p.dataDirectory), fmt.Sprintln(command.Process.Pid)) {
		_ = os.Remove(filepath.Join(p.dataDirectory, "postmaster.pid")) // The server was killed. If the file stays, the next restore says so.
	}
	// pg_ctl restart would repeat the command line that this file records.
	if err := datadir.IgnoreNotExist(os.Remove(filepath.Join(p.dataDirectory, datadir.OptionsName))); err != nil || isReady && command.ProcessState.Success() {
		return lastCommitTime, err
	} else if ctx.Err() != nil {
		return lastCommitTime, context.Cause(ctx)
	}
	if slices.Contains(problems, "FATAL:  recovery ended before configured recovery target was reached") {
		problems = append(problems, "The WAL of that timeline lacks the target; a time counts as reached only at a later commit. To replay the whole log, give no target.")
	}
	if !lastCommitTime.IsZero() {
		problems = append(problems, "The last commit that it replayed is of "+lastCommitTime.Format(timestampLayout))
	}
	return lastCommitTime, fmt.Errorf("PostgreSQL's recovery failed (%s):\n  %s", command.ProcessState, strings.Join(problems, "\n  "))
}
