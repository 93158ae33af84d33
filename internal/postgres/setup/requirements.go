package setup

import (
	"fmt"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	standbyNamesSetting = "synchronous_standby_names"
	commitLevelSetting  = "synchronous_commit"
	commandLineSource   = "command line"

	// requiredSenderCount covers the stream, a check of the settings, a backup, and the login checks of two standbys of the log.
	requiredSenderCount = 5
	// addedCount is how many walsenders or slots a correction leaves free.
	addedCount = 10
)

// stage orders the requirements. Each stage needs all earlier ones.
type stage int

const (
	// stageSafety precedes any change, which would harm with the wrong log or an edit that is not reloaded.
	stageSafety stage = iota
	// stageServer lets a receiver log in and stream.
	stageServer
	// stageReceiver makes it stream, while commits do not wait for it yet.
	stageReceiver
	// stageCommits makes them wait.
	stageCommits
	// stageFailover lets another server take over.
	stageFailover
)

type requirement struct {
	name                       string
	stage                      stage
	isForPrimary, isForPatroni bool
	// check returns nil if the requirement is met.
	check func(*state) *Finding
}

var requirements = []requirement{
	{name: "log", stage: stageSafety, check: checkLog},
	{name: "pending_reload", stage: stageSafety, isForPrimary: true, check: checkPendingReload},
	{name: "wal_level", stage: stageServer, check: checkWALLevel},
	{name: "max_wal_senders", stage: stageServer, check: checkSenderLimit},
	{name: "max_replication_slots", stage: stageServer, check: checkSlotLimit},
	{name: "listen_addresses", stage: stageServer, check: checkListenAddresses},
	{name: "wal_keep_size", stage: stageServer, check: checkKeptWAL},
	{name: "role", stage: stageServer, isForPrimary: true, check: checkRole},
	{name: "password", stage: stageServer, isForPrimary: true, check: checkPassword},
	{name: "pg_hba", stage: stageServer, check: checkAccessRules},
	{name: "patroni_slots", stage: stageServer, isForPatroni: true, check: checkPatroniSlot},
	{name: "patroni_synchronous_mode", stage: stageServer, isForPatroni: true, check: checkPatroniSynchronousMode},
	{name: "receiver", stage: stageReceiver, isForPrimary: true, check: checkReceiver},
	{name: "slot", stage: stageReceiver, isForPrimary: true, check: checkSlot},
	{name: "node_logins", stage: stageReceiver, isForPrimary: true, check: checkNodeLogins},
	{name: commitLevelSetting, stage: stageCommits, check: checkCommitLevel},
	{name: standbyNamesSetting, stage: stageCommits, isForPrimary: true, check: checkStandbyNames},
	{name: "exceptions", stage: stageCommits, isForPrimary: true, check: checkExceptions},
	{name: "pinned", stage: stageFailover, check: checkPinned},
	{name: "patroni_maximum_lag_on_failover", stage: stageFailover, isForPatroni: true, check: checkPatroniLagLimit},
	{name: "patroni_use_pg_rewind", stage: stageFailover, isForPatroni: true, check: checkPatroniRewind},
	{name: "wal_retrieve_retry_interval", stage: stageFailover, isForPatroni: true, check: checkRetrieveInterval},
	{name: "patroni_pre_promote", stage: stageFailover, isForPatroni: true, check: checkPatroniFence},
	{name: "patroni_restore_command", stage: stageFailover, isForPatroni: true, check: checkPatroniRestoreCommand},
}

func checkLog(s *state) *Finding {
	finding := &Finding{Advice: "Create a log for this database with `epochlog log create NAME`, and pass --log NAME."}
	switch configuration := s.status.Configuration; {
	case s.logSystemID != 0 && s.logSystemID != walformat.SystemID(s.SystemID):
		finding.Problem = fmt.Sprintf("the log holds another database, with the system ID %d instead of %d", s.logSystemID, uint64(s.SystemID))
	case configuration.HasDatabase():
		return nil
	case s.status.MinSavedOffset > 0:
		finding.Problem = "the log holds an application's records"
	case s.Slot != nil && s.Slot.IsActive:
		finding.Problem = fmt.Sprintf("the slot %s is in use, but not by this log", s.options.Database.Slot)
	default:
		return nil
	}
	return finding
}

// checkPendingReload keeps the reload of a correction from applying the operator's own edit, which may block commits or release them.
func checkPendingReload(s *state) *Finding {
	current := s.Settings[standbyNamesSetting]
	correction, isEquivalent := addStandbyName(current.Value, s.options.Database.ApplicationName)
	isCorrection := s.isAttached() && isEquivalent && s.FileStandbyNames == correction // Apply may just have written it.
	if s.FileStandbyNames == current.Value || current.Source == commandLineSource || isCorrection {
		return nil
	}
	return &Finding{
		Problem: fmt.Sprintf("the configuration files set synchronous_standby_names to '%s' instead of '%s', so the next reload may block all commits",
			s.FileStandbyNames, current.Value),
		Advice: "Undo that edit until the log is attached. Or reload the server, if each standby that it requires is connected.",
	}
}

func checkWALLevel(s *state) *Finding {
	if s.getValue("wal_level") != "minimal" {
		return nil
	}
	return s.newRestartFinding("wal_level", "replica", "wal_level is minimal, expected replica or logical")
}

func checkSenderLimit(s *state) *Finding {
	limit, minimum := s.getInteger("max_wal_senders"), s.OtherSenderCount+requiredSenderCount
	if limit >= minimum {
		return nil
	}
	return s.newRestartFinding("max_wal_senders", strconv.Itoa(s.OtherSenderCount+addedCount),
		fmt.Sprintf("max_wal_senders is %d, expected at least %d", limit, minimum))
}

func checkSlotLimit(s *state) *Finding {
	limit := s.getInteger("max_replication_slots")
	if s.Slot != nil || s.SlotCount < limit {
		return nil
	}
	return s.newRestartFinding("max_replication_slots", strconv.Itoa(limit+addedCount),
		fmt.Sprintf("max_replication_slots is %d, and no slot is free", limit))
}

// checkListenAddresses is never automatic, since the operator chooses the networks that reach the server.
func checkListenAddresses(s *state) *Finding {
	isRemote := func(address string) bool {
		address = strings.TrimSpace(address)
		return address != "" && address != "localhost" && !net.ParseIP(address).IsLoopback()
	}
	value := s.getValue("listen_addresses")
	if slices.ContainsFunc(strings.Split(value, ","), isRemote) || value != "" && !s.hasRemoteClient() {
		return nil
	}
	return &Finding{
		Problem: fmt.Sprintf("listen_addresses is %q, which the nodes cannot reach", value),
		Advice:  "Add an address that they can reach, in Patroni as postgresql.listen, and restart the server.",
	}
}

func checkKeptWAL(s *state) *Finding {
	segmentBytes := walformat.LSN(s.getInteger("wal_segment_size"))
	if !restore.IsKeepSizeTooSmall(s.getValue("wal_keep_size"), segmentBytes) {
		return nil
	}
	size := restore.FormatKeepSize(segmentBytes)
	return s.newSettingFinding("wal_keep_size", size,
		fmt.Sprintf("wal_keep_size is %sMB, expected %s, with which a promoted or restored server proves its lineage",
			s.getValue("wal_keep_size"), size))
}

func checkReceiver(s *state) *Finding {
	switch database := s.options.Database; {
	case s.isStreaming():
		return nil
	case s.isAttached():
		return &Finding{
			Problem:     fmt.Sprintf("the receiver streams from %s, which is another server, or has not caught up", s.status.Database.Server),
			Advice:      "Wait, or run this command on the primary that `epochlog status` names.",
			isTransient: true,
		}
	case s.status.Database != nil && database.IsEqual(s.status.Configuration.Database):
		return &Finding{Problem: "the log is attached, but " + s.status.Database.Detail, Advice: s.formatLoginAdvice(), isTransient: true}
	default:
		return &Finding{
			Problem: "the log is not attached", Advice: s.formatLoginAdvice() + " Then run:", Lines: []string{s.formatAttachCommand()},
			needsAttach: true,
		}
	}
}

func (s *state) formatLoginAdvice() string {
	return fmt.Sprintf("Each sync-eligible node must reach %s. For a password, its ~/.pgpass needs mode 0600 and the line "+
		"*:*:replication:%s:PASSWORD.", strings.Join(s.options.Database.Hosts, ", "), s.options.Database.User)
}

func (s *state) formatAttachCommand() string {
	database := s.options.Database
	words := []string{"--host", strings.Join(database.Hosts, ","), "--user", database.User, "--sslmode", database.SSLMode}
	if defaultName := receiver.GetDefaultName(s.status.Configuration.Name); database.Slot != defaultName || database.ApplicationName != defaultName {
		words = append(words, "--slot", database.Slot, "--application-name", database.ApplicationName)
	}
	for _, name := range database.AcceptedNames {
		words = append(words, "--accept-async", name)
	}
	return "epochlog postgres attach" + s.formatLogFlag() + " " + joinShellWords(words...)
}

func (s *state) formatLogFlag() string {
	if name := s.status.Configuration.Name; name != "" {
		return " --log " + name
	}
	return ""
}

// checkSlot leaves the creation to the receiver. A slot without one would retain WAL until the disk is full.
func checkSlot(s *state) *Finding {
	if s.Slot != nil {
		return nil
	}
	return &Finding{
		Problem: fmt.Sprintf("the replication slot %s does not exist", s.options.Database.Slot),
		Advice:  "The receiver creates it when it attaches.", isTransient: true,
	}
}

func checkNodeLogins(s *state) *Finding {
	var problems []string
	for _, finding := range s.status.Findings {
		if finding.Code == "database_login_failed" {
			problems = append(problems, finding.Message)
		}
	}
	if problems == nil {
		return nil
	}
	return &Finding{Problem: strings.Join(problems, "; "), Advice: s.formatLoginAdvice(), isTransient: true}
}

// checkCommitLevel leaves the default of a role or database, which hides the server's value, to checkExceptions.
func checkCommitLevel(s *state) *Finding {
	level := s.Settings[commitLevelSetting]
	err := pgserver.CheckCommitLevel(level.Value)
	if err == nil || slices.Contains([]string{"global", "database", "user", "database user"}, level.Source) {
		return nil
	}
	finding := s.newSettingFinding(commitLevelSetting, "on", err.Error())
	if level.Value == "remote_apply" { // The only correction that weakens what a COMMIT promises.
		finding.Advice = "First make sure that no application expects to read its own commits on a standby. " + finding.Advice
		finding.statements = nil
	} else if members, requiredCount := pgserver.ParseStandbyNames(s.getValue(standbyNamesSetting)); !s.IsStandby && len(members) > 0 &&
		s.SynchronousCount < requiredCount {
		finding.Advice = "First connect the standbys that synchronous_standby_names requires, or all commits block. " + finding.Advice
		finding.statements = nil
	}
	return finding
}

func checkStandbyNames(s *state) *Finding {
	if s.isReceiverRequired() {
		return nil
	}
	current, name := s.getValue(standbyNamesSetting), s.options.Database.ApplicationName
	problem := fmt.Sprintf("synchronous_standby_names is '%s', so commits do not wait for %s", current, name)
	var finding *Finding
	switch value, isEquivalent := addStandbyName(current, name); {
	case !isEquivalent:
		finding = &Finding{Problem: problem, Advice: formatChoiceAdvice(name)}
	case s.HasRemoteApply:
		finding = &Finding{Problem: problem, Advice: "First correct each synchronous_commit that is remote_apply, or those commits block."}
	case s.patroni != nil:
		finding = &Finding{Problem: problem, Advice: "Pin the server, as below."}
	default:
		finding = s.newSettingFinding(standbyNamesSetting, value, problem)
	}
	finding.Advice = s.formatOrderAdvice() + finding.Advice
	return finding
}

func formatChoiceAdvice(name string) string {
	return fmt.Sprintf("PostgreSQL cannot require the receiver and only some of the other standbys. "+
		"Choose those that commits are to wait for, and set synchronous_standby_names to a list such as 'FIRST 2 (%s, replica)'.", name)
}

func (s *state) formatOrderAdvice() string {
	if s.isAttached() {
		return ""
	}
	return "Attach the log first, or all commits block. "
}

// addStandbyName returns a synchronous_standby_names that requires name. isEquivalent is true if it also requires exactly
// the other standbys that current does.
func addStandbyName(current, name string) (value string, isEquivalent bool) {
	members, requiredCount := pgserver.ParseStandbyNames(current)
	if len(members) == 0 {
		return quoteStandbyName(name), true
	} else if len(members) != requiredCount || slices.Contains(members, "*") {
		return quoteStandbyName(name), false
	}
	members = slices.Insert(members, 0, name)
	for index, member := range members {
		members[index] = quoteStandbyName(member)
	}
	return fmt.Sprintf("FIRST %d (%s)", len(members), strings.Join(members, ", ")), true
}

// checkExceptions ends with the receiver's own verdict, which also covers a test COMMIT and the connections with an earlier default.
func checkExceptions(s *state) *Finding {
	switch {
	case len(s.exceptions) > 0:
		return &Finding{
			Problem: wire.DescribeExceptions(s.exceptions),
			Advice:  "Correct each, or accept that a failover can lose those commits, with --accept-async of `epochlog postgres attach`.",
		}
	case s.isStreaming() && s.isReceiverRequired() && !s.isProtected():
		return &Finding{
			Problem: "the receiver's last check found that " + s.status.Database.Detail,
			Advice:  "Correct that, unless it is outdated: the receiver checks again within 10 s.", isTransient: true,
		}
	default:
		return nil
	}
}

func checkPinned(s *state) *Finding {
	if s.isPinned && s.isReceiverRequired() {
		return nil
	}
	names, isEquivalent := s.getValue(standbyNamesSetting), true
	if !s.isReceiverRequired() {
		names, isEquivalent = addStandbyName(names, s.options.Database.ApplicationName)
	}
	finding := &Finding{Problem: "the server's command line does not make commits wait for the log, " +
		"so `epochlog postgres fence` is refused unless the server has been shut down"}
	program, arguments := parseCommandLine(s.CommandLine)
	switch {
	case !isEquivalent: // A command with names would drop the operator's synchronous standbys.
		finding.Advice = formatChoiceAdvice(s.options.Database.ApplicationName) + " Then repeat this command."
	case s.patroni != nil:
		finding.Advice = "On each host, run this as root, make that directory postgresql.bin_dir, and restart Patroni and then the server:"
		finding.Lines = []string{fmt.Sprintf("epochlog postgres wrap%s %s", s.formatLogFlag(), joinShellWords(
			"--bin-dir", path.Dir(program), "--standby-names", names, "/usr/local/lib/epochlog/"+s.options.Database.Slot))}
	default:
		directory := s.getValue("data_directory")
		if index := slices.Index(arguments, "-D") + 1; index > 0 && index < len(arguments) && !path.IsAbs(arguments[index]) {
			arguments[index] = directory
		}
		options := joinShellWords(append(arguments, "-c", "synchronous_commit=on", "-c", standbyNamesSetting+"="+names)...)
		finding.Advice = "Restart the server as below. If a service starts it, add the last two options to the service instead. " +
			"On Debian, put this in pg_ctl.conf, and restart with pg_ctlcluster: " + formatDebianOptions(names)
		// pg_ctl would pass the value of --pgdata to a shell without escaping it.
		finding.Lines = []string{fmt.Sprintf("PGDATA=%s pg_ctl restart --options %s", quoteShellWord(directory), quoteShellWord(options))}
	}
	finding.Advice = s.formatOrderAdvice() + finding.Advice
	return finding
}

// formatDebianOptions returns the line of pg_ctl.conf that pins a server. pg_ctlcluster splits it at each space,
// even in quotes, and pg_ctl joins the values of -o into one shell command.
func formatDebianOptions(standbyNames string) string {
	words := strings.Fields(joinShellWords("--synchronous_commit=on", "--"+standbyNamesSetting+"="+standbyNames))
	return "pg_ctl_options = " + strings.TrimPrefix(quoteLiteral("-o "+strings.Join(words, " -o ")), "E")
}

// parseCommandLine takes postmaster.opts, which has each argument in double quotes, without escapes.
func parseCommandLine(text string) (program string, arguments []string) {
	program, quoted, hasArguments := strings.Cut(strings.TrimSpace(text), ` "`)
	if hasArguments {
		arguments = strings.Split(strings.TrimSuffix(quoted, `"`), `" "`)
	}
	return program, arguments
}

// newSettingFinding returns the correction of a parameter, which depends on what sets it.
func (s *state) newSettingFinding(name, value, problem string) *Finding {
	switch {
	case s.patroni != nil:
		return newPatroniFinding(problem, "postgresql.parameters."+name, value)
	case s.Settings[name].Source == commandLineSource:
		return &Finding{Problem: problem, Advice: fmt.Sprintf("Restart the server with %s=%s on its command line.", name, quoteShellWord(value))}
	default:
		return newSQLFinding(problem, fmt.Sprintf("ALTER SYSTEM SET %s = %s", name, quoteLiteral(value)), reloadStatement)
	}
}

// newRestartFinding is newSettingFinding for a parameter that only a restart changes.
func (s *state) newRestartFinding(name, value, problem string) *Finding {
	if s.Settings[name].IsRestartPending {
		return &Finding{Problem: problem, Advice: "Restart the server, which has a new value pending."}
	}
	finding := s.newSettingFinding(name, value, problem)
	finding.Problem += ", and a change needs a restart"
	return finding
}

func newSQLFinding(problem string, statements ...string) *Finding {
	finding := &Finding{Problem: problem, Advice: "Run in psql:", statements: statements}
	for _, statement := range statements {
		finding.Lines = append(finding.Lines, statement+";")
	}
	return finding
}
