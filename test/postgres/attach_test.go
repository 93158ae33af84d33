package postgres

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

var slowMemberPattern = regexp.MustCompile(`WARNING: the (disk|link) of the [a-z ]+ \S+ makes commits take `)

func (s *server) getAddress() string { return fmt.Sprint("127.0.0.1:", s.getPort()) }

// startAttachedPrimary is startPrimary with the receiver in the log's primary.
func (f *fixture) startAttachedPrimary(settings ...string) *server {
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", append(settings, synchronousSetting)...).awaitWritable()
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	f.awaitVerifiedState(primary)
	return primary
}

// awaitCheck waits until `check` has the exit status, and prints text.
func (f *fixture) awaitCheck(expectedStatus int, text string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		result := f.cluster.Run("", "check")
		// A busy machine causes warnings of a slow member, which last for over 30 s and say nothing about the database.
		slowCount := len(slowMemberPattern.FindAllString(result.Stdout, -1))
		isOnlySlow := result.Status == 1 && slowCount > 0 && slowCount == strings.Count(result.Stdout, "WARNING: ")
		if result.Status != expectedStatus && (expectedStatus != 0 || !isOnlySlow) || !strings.Contains(result.Stdout, text) {
			return fmt.Errorf("check gave %v, expected status %d and the text %q", result, expectedStatus, text)
		}
		return nil
	})
}

func (f *fixture) awaitDatabase(description string, isDone func(*admin.DatabaseStatus) bool) {
	f.t.Helper()
	f.cluster.AwaitStatus(description, func(status *admin.Status) bool { return status.Database != nil && isDone(status.Database) })
}

func (f *fixture) scrapeMetrics(node string) string {
	f.t.Helper()
	return f.sendRequest(http.MethodGet, node, "/metrics", "")
}

// sendRequest returns the body of the response, whatever its status.
func (f *fixture) sendRequest(method, process, path, content string) string {
	f.t.Helper()
	clientContext, err := config.LoadContext(f.cluster.GetContextPath())
	require.NoError(f.t, err)
	credentials, err := pki.Load(clientContext.TLS)
	require.NoError(f.t, err)
	url := "https://" + f.cluster.FindProcess(process).Address + path
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, strings.NewReader(content))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := (&transport.Dialer{Credentials: credentials, Cluster: clientContext.Cluster}).NewHTTPClient().Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(body)
}

func (f *fixture) expectMetrics(node string, lines ...string) {
	f.t.Helper()
	body := f.scrapeMetrics(node)
	for _, line := range lines {
		if !strings.Contains(body, "\n"+line+"\n") {
			f.t.Fatalf("the metrics of %s lack %q:\n%s", node, line, body)
		}
	}
}

// newLocalTopology has a spare node, so that `check` has nothing but the database to warn of.
func newLocalTopology() *config.Topology {
	return devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 4, WitnessCount: 3}})
}

// startPasswordFixture returns a database that requires password, and a function that gives it to the named nodes.
func startPasswordFixture(t *testing.T, password string) (f *fixture, primary *server, writePassword func(names ...string)) {
	wrapper := filepath.Join(t.TempDir(), "epochlog")
	require.NoError(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nPGPASSFILE=\"$3.pgpass\" exec '%s' \"$@\"\n", clustertest.GetBinary(t)), 0o700))
	f = &fixture{installation: newInstallation(t), cluster: clustertest.StartWithExecutable(t, newLocalTopology(), wrapper)}
	f.installRestoreCommand(f.cluster.GetContextPath())
	f.initDatabase("primary", smallSegments)
	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"),
		[]byte("host all,replication postgres 127.0.0.1/32 trust\nhost postgres,replication epochlog 127.0.0.1/32 scram-sha-256\n"), 0o600))
	primary = f.startServer("primary", synchronousSetting, "wal_sender_timeout=0").awaitWritable()
	primary.executeLocally(createReceiverRole + " PASSWORD '" + password + "'")
	return f, primary, func(names ...string) {
		for _, name := range names {
			require.NoError(t, os.WriteFile(f.cluster.GetConfigPath(name)+".pgpass", []byte(primary.getAddress()+":replication:epochlog:"+password+"\n"), 0o600))
		}
	}
}

func TestPostgresPlannedHandoverGoesOnlyToANodeThatCanLogIn(t *testing.T) {
	t.Parallel()
	f, primary, writePassword := startPasswordFixture(t, "s3cret")
	status := f.cluster.AwaitHealthy()
	members := status.Configuration.ListMembersInOrder()
	synchronous, spare := members[1].Name, members[3].Name
	writePassword(status.Primary, spare)
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress())
	primary.execute("CREATE TABLE before_drain ()")
	clustertest.WaitUntil(t, func() error {
		if result := f.cluster.Run("", "switchover", "--to", synchronous, "--dry-run"); !strings.Contains(result.Stderr, "cannot log in") {
			return fmt.Errorf("the switchover to %s gave %v, expected a refusal", synchronous, result)
		}
		return nil
	})
	f.cluster.Run("", "drain", status.Primary, "--yes") // It reports a stall if the spare is briefly unfit, and goes on.
	f.awaitDatabase("the spare streams", func(database *admin.DatabaseStatus) bool { return database.Attached && database.Receiver == spare })
	primary.execute("CREATE TABLE after_drain ()")
}

func TestPostgresFailoverEndsAtANodeThatCanLogIn(t *testing.T) {
	t.Parallel()
	f, primary, writePassword := startPasswordFixture(t, "s3cret")
	status := f.cluster.AwaitHealthy()
	members := status.Configuration.ListMembersInOrder()
	writePassword(status.Primary, members[2].Name, members[3].Name)
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress())
	primary.execute("CREATE TABLE before_failover ()")

	f.cluster.Must(f.cluster.Kill(status.Primary))

	f.cluster.AwaitStatus("another primary accepts writes", func(next *admin.Status) bool { return next.Writable && next.Primary != status.Primary })
	var err error
	for deadline := time.Now().Add(5 * time.Second); f.cluster.GetStatus().Primary == members[1].Name && err == nil; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			err = fmt.Errorf("%s has no password, and is still the primary", members[1].Name)
		}
	}
	// A swap before the failover changes the order of succession.
	knownbug.AllowFailure(t, "A failover can appoint a node that cannot take writes", "is still the primary", err)
	writePassword(members[1].Name)
	primary.execute("CREATE TABLE after_failover ()")
}

func TestPostgresAttachedReceiverMovesWithTheLogsPrimary(t *testing.T) {
	t.Parallel()
	const password = "s3cret"
	f, primary, writePassword := startPasswordFixture(t, password)

	for _, arguments := range [][]string{{"--host", "epochlog:" + password + "@db1"}, {"--host", "db1", "--user", "epochlog password=" + password}, {"password=" + password}} {
		if result := f.cluster.Run("", append([]string{"postgres", "attach"}, arguments...)...); result.Status != 2 || strings.Contains(result.Stderr, password) {
			t.Errorf("attach %q: expected a usage error without the password: %v", arguments, result)
		}
	}

	// A host that never answers comes first. Passwords are read without a restart.
	silent := startProxy(t, primary.getAddress())
	silent.setBlocked(true)
	f.cluster.Run("", "postgres", "attach", "--host", silent.address+","+primary.getAddress(), "--timeout", "1ms")
	f.awaitCheck(2, "password authentication failed")
	writePassword(f.cluster.GetStatus().Primary)
	f.awaitCheck(1, "cannot log in to the database")
	f.expectMetrics(f.cluster.GetStatus().Members[1].Name, "epochlog_postgres_login_failed 1")
	writePassword("main-1", "main-2", "main-3", "main-4")
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	primary.takeBackup("backup")

	// A primary that reaches the database and nothing else gives up the slot, even without WAL to append.
	isolated := f.cluster.GetStatus().Primary
	f.cluster.Must(f.cluster.AddPartition(linkemulator.Partition{From: linkemulator.Selector{isolated}}))
	f.awaitDatabase("another node streams", func(database *admin.DatabaseStatus) bool { return database.Attached && database.Receiver != isolated })
	f.cluster.Heal()
	transactions := startLoad(primary, 4)
	transactions.awaitProgress()

	// A frozen primary keeps its connection, and the server's own wal_sender_timeout never frees the slot.
	for _, fault := range []struct{ begin, end func(...string) error }{{f.cluster.Kill, f.cluster.Start}, {f.cluster.Pause, f.cluster.Resume}} {
		failed := f.cluster.AwaitHealthy().Primary
		f.cluster.Must(fault.begin(failed))
		transactions.awaitProgress()
		f.cluster.Must(fault.end(failed))
	}
	f.cluster.AwaitHealthy()
	f.cluster.MustRunWhenReachable("switchover", "--yes")
	transactions.awaitProgress()
	f.awaitDatabase("the receiver runs in the primary", func(database *admin.DatabaseStatus) bool {
		return database.IsEmbedded && database.Receiver == f.cluster.GetStatus().Primary && database.Synchronous != nil && *database.Synchronous
	})

	// A fence lands among pipelined appends, and none after it may be stored.
	bulk := primary.startCommit("SELECT pg_logical_emit_message(false, '', repeat('x', 1000000)), pg_sleep(0.005) FROM generate_series(1, 60)")
	for range 8 {
		f.cluster.MustRun("", "postgres", "fence")
		f.cluster.MustRun("", "postgres", "fence", "--lift")
	}
	require.NoError(t, <-bulk)
	transactions.awaitProgress()
	f.expectStatus(3, "postgres detach", "", "trim", "--yes", fmt.Sprint(f.getSavedOffset()))

	primary.stop(syscall.SIGQUIT)
	transactions.workers.Wait()
	restored := f.startRecovery("backup", "restored", "").awaitWritable()
	expectCommits(restored, transactions.committed...)
	restored.awaitCondition(balancesAgree)
	texts := f.cluster.MustRun("", "history", "--json") + f.cluster.MustRun("", "status", "--json")
	for _, process := range f.cluster.ListProcesses() {
		output, err := os.ReadFile(f.cluster.GetLogPath(process.Name))
		require.NoError(t, err)
		texts += string(output)
	}
	if strings.Contains(texts, password) || !strings.Contains(texts, "attached the database at") {
		t.Errorf("expected the change, and no password, in the history, the status and the logs:\n%s", texts)
	}
}

func TestPostgresStatusShowsWhetherCommitsAreProtected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	primary, first := f.startPrimary()
	f.awaitDatabase("attached", func(database *admin.DatabaseStatus) bool { return database.Attached && *database.AheadBytes == 0 })
	f.awaitCheck(0, "")
	logPrimary := f.cluster.GetStatus().Primary
	f.expectMetrics(logPrimary, "epochlog_postgres_attached 1", "epochlog_postgres_synchronous 1")
	if output := f.cluster.MustRun("", "status"); !strings.Contains(output, primary.getAddress()+" on timeline 1, commits wait for the log") {
		t.Fatalf("status does not show the database:\n%s", output)
	}

	// A spare waits at the log, so it asks the server for the slot only once.
	second := f.startReceiver(primary)
	f.awaitDatabase("a spare", func(database *admin.DatabaseStatus) bool { return database.SpareCount == 1 })
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	if count := strings.Count(primary.readLog(), "is active for PID"); count > 3 {
		t.Errorf("the spare asked for the slot %d times, expected 1", count)
	}
	first.stop(syscall.SIGKILL)
	primary.execute("INSERT INTO commits VALUES (1)")
	second.stop(syscall.SIGKILL)
	f.awaitCheck(2, "no receiver is running")
	f.expectMetrics(logPrimary, "epochlog_postgres_attached 0", "epochlog_postgres_synchronous NaN")

	primary.stop(syscall.SIGQUIT)
	primary = primary.restart("primary", synchronousSetting, "synchronous_commit=local")
	third := f.startReceiver(primary)
	f.awaitCheck(2, "synchronous_commit is local")
	f.expectMetrics(logPrimary, "epochlog_postgres_attached 1", "epochlog_postgres_synchronous 0")

	// The log's primary is a spare like any other, and the log keeps the receiver's reports through a switchover.
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	f.cluster.MustRunWhenReachable("switchover", "--yes")
	f.awaitDatabase("attached, with a spare", func(database *admin.DatabaseStatus) bool { return database.Attached && database.SpareCount == 1 })
	third.stop(syscall.SIGTERM)
	primary.stop(syscall.SIGQUIT)
	primary = primary.restart("primary", synchronousSetting)
	primary.execute("INSERT INTO commits VALUES (2)")
	f.awaitCheck(0, "")

	// WAL that is flushed and not saved shows while the log is frozen.
	status := f.cluster.AwaitHealthy()
	others := []string{status.Members[1].Name, status.Members[2].Name}
	f.cluster.MustRun("", "policy", "set", "failure_timeout", "1m", "--yes", "--wait")
	primary.execute("INSERT INTO commits VALUES (3)")
	f.cluster.Must(f.cluster.Pause(others...))
	commit := primary.startCommit("SELECT pg_logical_emit_message(true, '', repeat('x', 100000))")
	f.awaitDatabase("ahead", func(database *admin.DatabaseStatus) bool { return database.Attached && *database.AheadBytes >= 100000 })
	f.cluster.Must(f.cluster.Resume(others...))
	require.NoError(t, <-commit)
	f.cluster.MustRun("", "postgres", "detach", "--yes")
	f.awaitCheck(2, "no receiver is running")
}

func TestPostgresSmartShutdownOutlastsAStalledLog(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"receive", "attach"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			// failure_timeout is the attached receiver's wal_sender_timeout. A stall of the host must not end the one connection that the server still serves.
			description := devcluster.NewSmallTopology()
			description.FailureTimeout = 4 * time.Second
			f := newFixture(t, description)
			var primary *server
			var receiver *process
			if mode == "attach" {
				primary = f.startAttachedPrimary()
			} else {
				primary, receiver = f.startPrimary()
			}
			primary.takeBackup("backup")
			primary.execute("INSERT INTO commits VALUES (1)")
			status := f.cluster.AwaitHealthy()
			standbyNames := []string{status.Members[1].Name, status.Members[2].Name}
			if mode == "attach" {
				receiver = &process{t: t, command: new(exec.Cmd), logPath: f.cluster.GetLogPath(status.Primary)}
			}
			countFailures := func() int { return strings.Count(receiver.readLog(), "not streaming; retrying") }
			previousCount := countFailures()
			f.cluster.Must(f.cluster.Pause(standbyNames...))
			commit := primary.startCommit("INSERT INTO commits VALUES (2)")
			require.NoError(t, primary.command.Process.Signal(syscall.SIGTERM))
			primary.awaitOutput("received smart shutdown request")
			// The cause is whichever comes first: the timeout of the pending append or of the query for the log's end, or the log's refusal.
			require.WaitUntil(t, clustertest.Timeout, "the receiver ends its stream", func() bool { return countFailures() > previousCount })

			f.cluster.Must(f.cluster.Resume(standbyNames...))
			primary.awaitExit()
			require.NoError(t, <-commit)
			expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 1, 2)
		})
	}
}

// The burst exceeds the primary's append buffers, and arrives in partial TLS records.
func TestPostgresAttachedReceiverHoldsBackABurstForASlowLog(t *testing.T) {
	t.Parallel()
	f := &fixture{installation: newInstallation(t), cluster: clustertest.StartDirect(t, newLocalTopology())}
	f.installRestoreCommand(f.cluster.GetContextPath())
	f.initDatabase("primary")
	f.installCertificate("primary")
	primary := f.startServer("primary", synchronousSetting, "ssl=on").awaitWritable()
	f.cluster.MustRun("", "policy", "set", "wan_compression", "false")
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--sslmode", "require", "--wait")
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	primary.takeBackup("backup")

	f.cluster.Must(f.cluster.SetLimits(devcluster.Limits{FlushDelay: 100 * time.Millisecond}, "main"))
	primary.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 100000000))")
	f.cluster.ResetLimits()
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 1)
	output, err := os.ReadFile(f.cluster.GetLogPath("main-1"))
	require.NoError(t, err)
	if strings.Contains(string(output), "overloaded") {
		t.Errorf("the receiver overran the append buffers:\n%s", output)
	}
}
