package postgres

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	pgsetup "github.com/epochlog/epochlog/internal/postgres/setup"
)

// superuserRule admits the tests, and no receiver's role.
const superuserRule = "host all,replication postgres 127.0.0.1/32 trust"

// runSetup runs `postgres setup` or `postgres doctor` for target, and returns its exit status and its report.
func (f *fixture) runSetup(subcommand string, target *server, arguments ...string) (status int, report pgsetup.Report) {
	f.t.Helper()
	result := f.cluster.Run("", append([]string{"postgres", subcommand, "--dsn", target.dsn, "--json"}, arguments...)...)
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil {
		f.t.Fatalf("postgres %s %q printed no report: %v", subcommand, arguments, result)
	}
	return result.Status, report
}

func listRequirements(report pgsetup.Report) string {
	var names []string
	for _, finding := range report.Findings {
		names = append(names, finding.Requirement)
	}
	return strings.Join(names, " ")
}

// expectMissing takes the names of the requirements, separated by spaces.
func (f *fixture) expectMissing(expectedStatus int, expected, subcommand string, target *server, arguments ...string) pgsetup.Report {
	f.t.Helper()
	status, report := f.runSetup(subcommand, target, arguments...)
	if status != expectedStatus || listRequirements(report) != expected {
		f.t.Fatalf("postgres %s %q exited with %d and found %+v, expected %d and %q", subcommand, arguments, status, report, expectedStatus, expected)
	}
	return report
}

// awaitMissing is expectMissing for `postgres doctor`, after a change that takes effect later.
func (f *fixture) awaitMissing(expected string, target *server, arguments ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if status, report := f.runSetup("doctor", target, arguments...); listRequirements(report) != expected || status != min(len(expected), 1) {
			return fmt.Errorf("postgres doctor exited with %d and found %+v, expected %q", status, report, expected)
		}
		return nil
	})
}

func findCorrection(t testing.TB, report pgsetup.Report, requirement string) pgsetup.Finding {
	t.Helper()
	index := slices.IndexFunc(report.Findings, func(finding pgsetup.Finding) bool { return finding.Requirement == requirement })
	if index < 0 {
		t.Fatalf("the report %+v lacks %s", report, requirement)
	}
	return report.Findings[index]
}

// runShell runs a script as PostgreSQL's user, with PostgreSQL's programs and epochlog on PATH.
func (i *installation) runShell(script string, environment ...string) {
	i.t.Helper()
	command := i.newProgram("/bin/sh", "-ec", script)
	command.Env = slices.Concat(command.Env, environment, []string{"PATH=" + i.directory + ":" + i.binaryDirectory + ":" + os.Getenv("PATH")})
	if output, err := command.CombinedOutput(); err != nil {
		i.t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

func TestPostgresSetupProtectsAStockDatabaseWithoutBlockingCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("runs dozens of commands")
	}
	t.Parallel()
	const directory, role, password = "it's a $(directory)", "@Ops.$x-é", `it's "$(µ)"; \ --:`
	wrapper := filepath.Join(t.TempDir(), "epochlog")
	require.NoError(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nPGPASSFILE=\"$3.pgpass\" exec '%s' \"$@\"\n", clustertest.GetBinary(t)), 0o700))
	f := &fixture{installation: newInstallation(t), cluster: clustertest.StartWithExecutable(t, newLocalTopology(), wrapper)}
	f.cluster.CreateLogs("orders")
	f.cluster = f.cluster.ForLog("orders")
	f.initDatabase(directory, smallSegments)
	require.NoError(t, os.WriteFile(f.getPath(directory, "pg_hba.conf"), []byte(superuserRule), 0o600))
	require.NoError(t, os.WriteFile(f.getPath("password"), []byte(password+"\n"), 0o600))
	primary := f.startServer(directory, "log_statement=all").awaitWritable()
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)", "ALTER SYSTEM SET synchronous_commit = local", "SELECT pg_reload_conf()")
	primary.awaitCondition("current_setting('synchronous_commit') = 'local'")
	flags := []string{"--log", "orders", "--user", role, "--password-file", f.getPath("password")}
	const unprotected = "synchronous_commit synchronous_standby_names pinned"

	output := f.cluster.MustRun("", append([]string{"postgres", "setup", "--dsn", primary.dsn}, flags...)...)
	if !strings.Contains(output, "ALTER SYSTEM SET synchronous_standby_names = 'epochlog_orders';") || strings.Contains(output, password) {
		t.Fatalf("postgres setup printed %s", output)
	}
	f.expectMissing(1, "wal_keep_size role password pg_hba receiver slot "+unprotected, "doctor", primary, flags...)

	expectUnprotected := func(id int, firstRequirement string) {
		t.Helper()
		status, report := f.runSetup("setup", primary, append(flags, "--apply", "--timeout", "0")...)
		if status != 1 || report.IsProtected || !strings.HasPrefix(listRequirements(report), firstRequirement) ||
			!strings.HasSuffix(listRequirements(report), unprotected) {
			t.Fatalf("postgres setup --apply exited with %d and found %+v, expected 1, %s and %s", status, report, firstRequirement, unprotected)
		}
		primary.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", id))
	}
	primary.execute("ALTER SYSTEM SET synchronous_standby_names = epochlog_orders") // The reload of any correction would apply it.
	expectUnprotected(0, "pending_reload wal_keep_size")
	primary.execute("ALTER SYSTEM RESET synchronous_standby_names")
	expectUnprotected(1, "receiver") // No node has the password.

	// Only the log's primary has it, so a failover of the log would block all commits.
	writePassword := func(node string) {
		line := "*:*:replication:" + role + ":" + strings.NewReplacer(`\`, `\\`, ":", `\:`).Replace(password)
		require.NoError(t, os.WriteFile(f.cluster.GetConfigPath(node)+".pgpass", []byte(line), 0o600))
	}
	clustertest.WaitUntil(t, func() error {
		writePassword(f.cluster.GetStatus().Primary)
		if _, report := f.runSetup("doctor", primary, flags...); listRequirements(report) != "node_logins "+unprotected {
			return fmt.Errorf("postgres doctor found %+v", report)
		}
		return nil
	})
	expectUnprotected(2, "")

	for _, node := range f.cluster.GetStatus().Members {
		writePassword(node.Name)
	}
	report := f.expectMissing(0, "pinned", "setup", primary, append(flags, "--apply")...)
	require.Equal(t, "is_protected", report.IsProtected, true)
	primary.awaitSynchronousStandbys(1)
	primary.execute("INSERT INTO commits VALUES (3)")
	rules, err := os.ReadFile(f.getPath(directory, "pg_hba.conf"))
	require.NoError(t, err)
	require.Equal(t, "the number of added rules", strings.Count(string(rules), role), 1)
	require.Equal(t, "whether the server's log has the password", strings.Contains(primary.readLog(), "$(µ)"), false)

	// With either change, the next connection of the receiver would fail.
	f.awaitMissing("pinned", primary, "--log", "orders")
	require.NoError(t, os.WriteFile(f.getPath("password"), []byte("another"), 0o600))
	_, refused := f.runSetup("setup", primary, append(flags, "--apply")...)
	require.Equal(t, "whether the password is changed", findCorrection(t, refused, "password").IsAutomatic, false)
	if result := f.cluster.Run("", "postgres", "setup", "--dsn", primary.dsn, "--log", "orders", "--user", "another", "--apply"); result.Status != 3 {
		t.Fatalf("postgres setup --apply for another role: %v, expected a refusal", result)
	}

	t.Cleanup(func() { f.run("pg_ctl", "stop", "--mode=immediate", "--pgdata", directory) })
	f.runShell(findCorrection(t, report, "pinned").Lines[0] + " --log restarted.log --timeout 120")
	f.awaitMissing("", primary, "--log", "orders")
	primary.execute("INSERT INTO commits VALUES (4)")
}

func TestPostgresSetupLeavesRestartsAndTheOperatorsRules(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.conf", "wal_level = minimal\nmax_wal_senders = 0\nmax_replication_slots = 0\n")
	writeRules := func(rules string) {
		require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"), []byte(superuserRule+"\n"+rules), 0o600))
	}
	writeRules("host all all all reject\n")
	// Commits already wait for the receiver, whose role does not exist.
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	const limits, unattached = "wal_level max_wal_senders max_replication_slots ", "receiver slot"
	f.expectMissing(1, limits+"listen_addresses wal_keep_size role password pg_hba "+unattached, "doctor", primary, "--client-address", "10.1.0.0/24")
	report := f.expectMissing(1, limits+"password pg_hba "+unattached, "setup", primary, "--apply")
	for requirement, advice := range map[string]string{"wal_level": "Restart the server", "pg_hba": "before line 2"} {
		if finding := findCorrection(t, report, requirement); finding.IsAutomatic || !strings.Contains(finding.Advice, advice) {
			t.Fatalf("found %+v, expected the advice %q", finding, advice)
		}
	}
	writeRules("host all,replication all 127.0.0.0/8 trust\n")
	primary.stop(syscall.SIGINT)
	primary = primary.restart("primary", synchronousSetting)
	f.expectMissing(0, "", "setup", primary, "--apply")

	primary.takeBackup("standby", "--wal-method=fetch", "--write-recovery-conf")
	standby := f.startServer("standby")
	standby.awaitCondition("pg_is_in_recovery()")
	f.expectMissing(0, "pinned", "setup", standby, "--apply")

	primary.execute("ALTER DATABASE template1 SET synchronous_commit = off")
	f.awaitMissing("exceptions", primary)

	f.initDatabase("other", smallSegments)
	other := f.startServer("other").awaitWritable()
	if status, report := f.runSetup("setup", other, "--apply"); status != 1 || report.Findings[0].Requirement != "log" {
		t.Fatalf("postgres setup --apply for another database exited with %d and found %+v", status, report)
	}
	other.expectValue("SELECT count(*)::text FROM pg_file_settings WHERE sourcefile LIKE '%auto.conf'", "0")
}

func TestPostgresSetupKeepsWhatOtherStandbysNeed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.conf", "synchronous_commit = remote_apply\npassword_encryption = md5\n")
	primary := f.startServer("primary").awaitWritable()
	primary.execute("CREATE ROLE replicator LOGIN REPLICATION PASSWORD 'present'")
	applyWithPassword := func(password, expected string) {
		t.Helper()
		require.NoError(t, os.WriteFile(f.getPath("password"), []byte(password), 0o600))
		f.expectMissing(1, expected, "setup", primary, "--user", "replicator", "--password-file", f.getPath("password"), "--apply")
		primary.expectValue("SELECT (rolpassword = 'md5' || md5('presentreplicator'))::text FROM pg_authid WHERE rolname = 'replicator'", "true")
		primary.expectValue("SHOW synchronous_standby_names", "")
	}
	applyWithPassword("another", "password receiver slot synchronous_commit synchronous_standby_names pinned")
	applyWithPassword("present", "synchronous_commit synchronous_standby_names pinned")

	primary.execute("ALTER DATABASE template1 SET synchronous_commit = 'Remote_Apply'", "ALTER SYSTEM SET synchronous_commit = on", "SELECT pg_reload_conf()")
	f.awaitMissing("synchronous_standby_names exceptions pinned", primary)
	applyWithPassword("present", "synchronous_standby_names exceptions pinned")
}

// stockPatroniTemplate has nothing that a log needs.
const stockPatroniTemplate = `scope: test
name: db1
restapi: {listen: "$api", connect_address: "$api"}
etcd3: {host: "$etcd"}
watchdog: {mode: "off"}
bootstrap:
  initdb: [no-sync, {wal-segsize: "1"}]
  dcs: {ttl: 300, loop_wait: 1, retry_timeout: 120, synchronous_mode: true, postgresql: {parameters: {wal_keep_size: 16MB}}}
postgresql:
  listen: "$address"
  connect_address: "$address"
  data_dir: $directory/db1
  bin_dir: $binaries
  pgpass: $directory/db1.pgpass
  parameters: {unix_socket_directories: "", shared_buffers: 32MB, fsync: "off"}
  pg_hba: ["host all,replication all 127.0.0.1/32 trust"]
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: unused}}
`

func TestPostgresSetupPrintsTheSettingsOfPatroni(t *testing.T) {
	if testing.Short() {
		t.Skip("starts Patroni and etcd")
	}
	t.Parallel()
	r := &patroniRun{fixture: newFixture(t, nil), patroniPath: testenv.FindProgram(t, "patroni")}
	r.cluster.CreateLogs("orders")
	address := reserveAddress(t)
	_, port, _ := net.SplitHostPort(address)
	settings := strings.NewReplacer("$api", reserveAddress(t), "$etcd", r.startEtcd(), "$address", address, "$directory", r.directory,
		"$binaries", r.binaryDirectory).Replace(stockPatroniTemplate)
	require.NoError(t, os.WriteFile(r.getPath("db1.yml"), []byte(settings), 0o644))
	member := &patroniMember{name: "db1", server: &server{installation: r.installation, dsn: "host=127.0.0.1 user=postgres sslmode=disable port=" + port}}
	r.startPatroni(member)
	member.awaitOutput("the leader with the lock")

	const failover = "patroni_maximum_lag_on_failover patroni_use_pg_rewind wal_retrieve_retry_interval "
	const commands = "patroni_pre_promote patroni_restore_command"
	report := r.expectMissing(1, "patroni_slots patroni_synchronous_mode receiver slot synchronous_standby_names pinned "+failover+commands,
		"setup", member.server, "--log", "orders", "--apply")
	for _, finding := range report.Findings {
		switch lines := strings.Join(finding.Lines, "\n"); {
		case strings.HasPrefix(lines, "patronictl"):
			r.runShell(lines, "PATRONICTL_CONFIG_FILE="+r.getPath("db1.yml"), "PAGER=cat")
		case strings.HasPrefix(lines, "postgresql:"):
			settings += strings.TrimPrefix(lines, "postgresql:\n") + "\n"
		}
	}
	require.NoError(t, os.WriteFile(r.getPath("edited.yml"), []byte(settings), 0o644))
	flags := []string{"--log", "orders", "--patroni-config", r.getPath("edited.yml")}
	r.awaitMissing("receiver synchronous_standby_names pinned", member.server, flags...) // Patroni creates the slot.
	report = r.expectMissing(1, "synchronous_standby_names pinned", "setup", member.server, append(flags, "--apply")...)

	r.runShell(strings.Replace(findCorrection(t, report, "pinned").Lines[0], "/usr/local/lib/epochlog", r.directory, 1))
	member.stop(syscall.SIGKILL) // Patroni would start the server while it restarts.
	r.runShell("epochlog_orders/pg_ctl restart --pgdata db1 --log db1.log --timeout 120")
	r.awaitMissing("", member.server, flags...)
	member.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
}
