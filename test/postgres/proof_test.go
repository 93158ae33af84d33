package postgres

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const acceptUnverified = "pass --accept-async 'unverified'\n"

// startUnpinnedServer starts a server that has its synchronous settings in a file, where a reload can change them.
func (f *fixture) startUnpinnedServer(name string) *server {
	f.writeFile(name+"/postgresql.auto.conf", synchronousSetting+"\n")
	return f.startServer(name, keepWALSetting).awaitWritable()
}

// startUnpinnedPrimary is startPrimary for such a server.
func (f *fixture) startUnpinnedPrimary() (*server, *process) {
	f.initDatabase("primary", smallSegments)
	primary := f.startUnpinnedServer("primary")
	receiver := f.startReceiver(primary, "--async-timeout", "1h")
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitVerifiedState(primary)
	return primary, receiver
}

// expectFenceOnlyAfterShutdown takes an unpinned primary that has no exception.
func (f *fixture) expectFenceOnlyAfterShutdown(primary *server) {
	f.t.Helper()
	f.expectStatus(3, "commits: "+primary.getAddress()+" is not pinned", "", "postgres", "fence")
	primary.stop(syscall.SIGINT)
	f.cluster.MustRun("", "postgres", "fence")
}

// startProxiedReceiver returns once a COMMIT has returned through the proxy.
func (f *fixture) startProxiedReceiver(primary *server) (*proxy, *process) {
	link := startProxy(f.t, primary.getAddress())
	receiver := f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitDatabase("synchronous", isSynchronous)
	return link, receiver
}

// refuseConnections leaves the open connections.
func (p *proxy) refuseConnections() { p.target.Store(new("127.0.0.1:0")) }

func (s *server) reloadSettings() {
	s.t.Helper()
	loadedAt := s.getValue("SELECT pg_conf_load_time()::text")
	s.execute("SELECT pg_reload_conf()")
	s.awaitCondition("pg_conf_load_time() > '" + loadedAt + "'")
}

func TestPostgresFenceSeesASettingThatNoCheckHasRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startUnpinnedServer("primary")
	link, receiver := f.startProxiedReceiver(primary)
	f.awaitCheck(1, "a failover would be refused")
	f.expectMetrics(f.cluster.GetStatus().Primary, "epochlog_postgres_pinned 0")
	receiver.stop(syscall.SIGTERM)
	link.setBlocked(true)
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.expectStatus(3, acceptUnverified, "", "postgres", "fence")
}

func TestPostgresFenceStopsAPinnedPrimaryThatIsCutOffAndReconfigured(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	primary.executeLocally("CREATE ROLE loader LOGIN")
	link, receiver := f.startProxiedReceiver(primary)
	receiver.stop(syscall.SIGKILL)
	link.setBlocked(true)

	// The log's primary is lost too, and meanwhile an operator tries to let commits return.
	lostName := f.cluster.GetStatus().Primary
	require.NoError(t, f.cluster.Kill(lostName))
	primary.execute("ALTER SYSTEM SET synchronous_commit = local", "ALTER SYSTEM SET synchronous_standby_names = ''")
	primary.reloadSettings()
	primary.startCommit("ALTER ROLE loader SET synchronous_commit = off")
	primary.awaitCondition(hasWaitingCommit)
	f.cluster.AwaitStatus("another primary", func(status *admin.Status) bool { return status.Writable && status.Primary != lostName })

	f.cluster.MustRun("", "postgres", "fence")
	loader := *primary
	loader.dsn += " user=loader"
	require.Equal(t, "synchronous_commit of a new connection", loader.getValue("SHOW synchronous_commit"), "on")
	primary.startCommit("INSERT INTO commits VALUES (1)")
	primary.awaitCondition("count(*) = 2 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
}

func TestPostgresFenceTakesATLSAlertForARunningServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	f.installCertificate("primary")
	primary := f.startServer("primary", synchronousSetting, "ssl=on", keepWALSetting).awaitWritable()
	receiver := f.startReceiver(&server{dsn: primary.dsn + " sslmode=require"})
	primary.execute("CREATE TABLE commits (id bigint)")
	standby := f.startStandby(primary, "standby", "")
	primary.stop(syscall.SIGQUIT)

	// The server is no longer pinned, and has no cipher in common with Go.
	primary = primary.restart("primary", "ssl=on", "ssl_max_protocol_version=TLSv1.2", "ssl_ciphers=ECDHE-ECDSA-AES256-SHA384")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.awaitCheck(2, "tls: handshake failure")
	f.expectStatus(3, "has answered the receiver", "", "postgres", "fence", "--dsn", standby.dsn, "--accept-async", "server")

	receiver.stop(syscall.SIGKILL)
	f.awaitCheck(2, "no receiver is running")
	command := clustertest.NewCommand(t.Context(), t, "--context", f.cluster.GetContextPath(), "postgres", "fence")
	command.Env = append(os.Environ(), "PGSSLMODE=require")
	startProcess(t, command, syscall.SIGKILL).expectFailure("tls: handshake failure")
}

func TestPostgresFencePassesOnceAnUnpinnedTimelineHasEnded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startUnpinnedPrimary()
	primary.stop(syscall.SIGINT)
	f.awaitCheck(2, "not attached")
	f.cluster.MustRun("", "postgres", "fence")
}

// After a loss of power, Patroni starts the old primary as a standby, and promotes it.
func TestPostgresOldPrimaryThatHasBecomeAStandbyPassesOnlyIfItWasPinned(t *testing.T) {
	t.Parallel()
	for _, isPinned := range []bool{true, false} {
		t.Run(fmt.Sprint("isPinned=", isPinned), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			var primary *server
			var receiver *process
			if isPinned {
				primary = f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
			} else {
				primary, receiver = f.startUnpinnedPrimary()
			}
			primary.execute("INSERT INTO commits VALUES (1)")
			receiver.stop(syscall.SIGKILL)
			primary.stop(syscall.SIGQUIT)
			f.writeFile("primary/standby.signal", "")
			restarted := f.startServer("primary", synchronousSetting, fmt.Sprint("port=", primary.getPort()))
			restarted.dsn = primary.dsn
			restarted.awaitCondition("pg_is_in_recovery()")
			if isPinned {
				f.cluster.MustRun("", "postgres", "fence", "--dsn", restarted.dsn)
			} else {
				f.expectStatus(3, acceptUnverified, "", "postgres", "fence", "--dsn", restarted.dsn)
			}
		})
	}
}

func TestPostgresRepeatedFencePassesAfterAReloadThatChangedNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	f.cluster.MustRun("", "postgres", "fence")
	receiver.awaitOutput("timeline 1 is fenced")
	primary.startCommit("INSERT INTO commits VALUES (1)")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	primary.reloadSettings()
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceSeesAChangeOfTheCatalogThatNoCheckHasRead(t *testing.T) {
	t.Parallel()
	const subscribe = "CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION feed WITH (connect = false)"
	const alter = "ALTER ROLE loader SET synchronous_commit = off"
	for name, test := range map[string]struct{ setup, change, replicaException string }{
		"role":         {"", alter, "role:loader"},
		"subscription": {subscribe, "ALTER SUBSCRIPTION feed ENABLE", "subscription:feed"},
		"prepared":     {"BEGIN; SAVEPOINT s; " + alter + "; PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'", "role:loader"},
		"rewritten":    {"VACUUM FULL pg_db_role_setting", "CREATE TABLE t (a text); " + alter + "; DROP TABLE t", "role:loader"},
		"harmless":     {"", "ALTER ROLE loader SET work_mem = '8MB'", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting, keepWALSetting, "max_prepared_transactions=1").awaitWritable()
			conn := primary.openSession("postgres").PgConn()
			link, receiver := f.startProxiedReceiver(primary)
			primary.takeBackup("standby", "--wal-method=stream")
			f.writeFile("standby/standby.signal", "")
			standby := f.restartStandby("standby", "", "max_prepared_transactions=1")
			primary.execute("CREATE ROLE loader LOGIN")
			require.NoError(t, conn.Exec(t.Context(), test.setup).Close())
			f.cluster.MustRun("", "postgres", "fence") // It waits for the check of the set-up.
			receiver.awaitOutput("timeline 1 is fenced")
			f.cluster.MustRun("", "postgres", "fence", "--lift")
			f.awaitDatabase("synchronous", isSynchronous)

			link.refuseConnections()
			require.NoError(t, conn.Exec(t.Context(), test.change).Close())
			receiver.stop(syscall.SIGKILL)
			primary.stop(syscall.SIGQUIT)
			f.expectStatus(3, "no check has followed it", "", "postgres", "fence")

			// The replica shows the result of a single change.
			standby.awaitCondition("pg_is_in_recovery()")
			result := f.cluster.Run("", "postgres", "fence", "--dsn", standby.dsn)
			if (result.Status == 0) != (test.replicaException == "") || !strings.Contains(result.Stderr, test.replicaException) {
				t.Fatalf("the fence gave %v, expected the exception %q", result, test.replicaException)
			}
		})
	}
}

func TestPostgresFenceSeesADefaultThatWasSetAndResetAtOnce(t *testing.T) {
	t.Parallel()
	for _, canCheck := range []bool{true, false} {
		t.Run(fmt.Sprint("canCheck=", canCheck), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting).awaitWritable()
			link, _ := f.startProxiedReceiver(primary)
			primary.execute("CREATE ROLE loader LOGIN")
			if !canCheck {
				link.refuseConnections()
			}
			primary.execute("ALTER ROLE loader SET synchronous_commit = off")
			conn := primary.openSession("loader")
			primary.execute("ALTER ROLE loader RESET ALL")
			link.target.Store(new(primary.getAddress()))
			f.awaitDatabase("unprotected", func(database *admin.DatabaseStatus) bool {
				return strings.Contains(database.Detail, fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID()))
			})
			f.expectStatus(3, "until they reconnect", "", "postgres", "fence")
			require.NoError(t, conn.Close(t.Context()))
			f.awaitDatabase("synchronous", isSynchronous)
			f.cluster.MustRun("", "postgres", "fence")
		})
	}
}

func TestPostgresBurstOfHarmlessChangesLeavesNoException(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	conn := primary.openSession("postgres")
	for size := 1; size <= 20; size++ {
		_, err := conn.Exec(t.Context(), fmt.Sprintf("ALTER DATABASE postgres SET work_mem = '%dMB'", size))
		require.NoError(t, err)
	}
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceIgnoresAnIdleSpareWithAnotherRole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) {
		primary.executeLocally(createReceiverRole + "; CREATE ROLE spare LOGIN REPLICATION")
		receiver = f.startReceiver(&server{dsn: primary.dsn + " user=epochlog"})
	})
	// A spare keeps such a connection during an outage of the log.
	conn, err := pgconn.Connect(t.Context(), primary.dsn+" user=spare replication=true application_name=epochlog")
	require.NoError(t, err)
	defer conn.Conn().Close()
	f.cluster.MustRun("", "postgres", "fence")
	receiver.stop(syscall.SIGTERM)
	f.awaitCheck(2, "no receiver is running")
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceSeesPgReceivewalWithTheReceiversNameAndSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("track_activities=off")
	receiver.stop(syscall.SIGKILL)
	primary.awaitSynchronousStandbys(0)
	startProcess(t, f.newCommand("pg_receivewal", "--dbname", primary.dsn+" application_name=epochlog", "--slot=epochlog",
		"--synchronous", "--directory=."), syscall.SIGKILL)
	primary.execute("INSERT INTO commits VALUES (1)")
	f.expectStatus(3, "--accept-async 'standby:epochlog'", "", "postgres", "fence")
}

func TestPostgresAttachAsksForPgReadAllStats(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	primary.executeLocally("CREATE ROLE epochlog LOGIN REPLICATION")
	const grant = "GRANT pg_read_all_stats TO epochlog"
	result := f.cluster.Run("", "postgres", "attach", "--host", primary.getAddress(), "--wait")
	if !strings.Contains(result.Stdout+result.Stderr, grant) {
		t.Fatalf("attach gave %v, expected the text %q", result, grant)
	}
	f.awaitCheck(1, grant)
	f.expectStatus(3, grant, "", "postgres", "fence")
	primary.execute(grant)
	f.awaitCheck(0, "")
	f.expectMetrics(f.cluster.GetStatus().Primary, "epochlog_postgres_pinned 1")
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresWrapperPinsTheServerAndReplacesNoOtherFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.expectStatus(3, "has other files", "", "postgres", "wrap", "--bin-dir", f.binaryDirectory, f.directory)
	f.expectStatus(3, "is not the directory of PostgreSQL's programs", "", "postgres", "wrap", "--bin-dir", f.directory, f.getPath("bin"))
	const standbyNames = `FIRST 2 (epochlog, "it's $HOME")`
	wrapper := f.getPath("wrapper's bin")
	f.cluster.MustRun("", "postgres", "wrap", "--bin-dir", f.binaryDirectory, wrapper)
	f.cluster.MustRun("", "postgres", "wrap", "--bin-dir", f.binaryDirectory, "--standby-names", standbyNames, wrapper)
	f.expectStatus(3, "is a wrapper", "", "postgres", "wrap", "--bin-dir", wrapper, wrapper)

	f.binaryDirectory = wrapper
	f.run("pg_ctl", "initdb", "--pgdata", "primary", "--options", "--no-sync --auth=trust --username=postgres")
	f.writeFile("primary/postgresql.auto.conf", "synchronous_commit = off\n")
	expectPinned := func(pinned *server) {
		t.Helper()
		pinned.awaitCondition("count(*) = 2 FROM pg_settings WHERE name LIKE 'synchronous\\_%' AND source = 'command line'")
		require.Equal(t, "synchronous_commit", pinned.getValue("SHOW synchronous_commit"), "on")
		require.Equal(t, "synchronous_standby_names", pinned.getValue("SHOW synchronous_standby_names"), standbyNames)
	}
	primary := f.startServer("primary", "synchronous_standby_names=")
	expectPinned(primary)
	primary.stop(syscall.SIGINT)

	t.Cleanup(func() { f.run("pg_ctl", "stop", "--pgdata", "primary", "--mode=immediate") })
	f.run("pg_ctl", "start", "--pgdata", "primary", "--log", "primary.log", "--options", fmt.Sprintf("-p %d -h 127.0.0.1 -k ''",
		primary.getPort()))
	require.Equal(t, "synchronous_commit under pg_ctl", primary.getValue("SHOW synchronous_commit"), "on")
}

// The lock blocks every login to a database, and only the stream can release it.
func TestPostgresCatalogLockOfAWaitingCommitDelaysNoStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("log_connections=on", "log_replication_commands=on")
	observer := primary.openSession("postgres")
	awaitWaitingCommit := func(expected bool) {
		clustertest.WaitUntil(t, func() error {
			var actual bool
			require.NoError(t, observer.QueryRow(t.Context(),
				"SELECT count(*) > 0 FROM pg_stat_get_activity(NULL) WHERE wait_event = 'SyncRep'").Scan(&actual))
			if actual != expected {
				return fmt.Errorf("a COMMIT waits: %t, expected %t", actual, expected)
			}
			return nil
		})
	}
	awaitWaitingCommit(false)
	receiver.stop(syscall.SIGKILL)
	primary.awaitSynchronousStandbys(0)
	commit := primary.startCommit("VACUUM FULL pg_db_role_setting")
	awaitWaitingCommit(true)
	earlierLog := primary.readLog()
	f.startReceiver(primary)
	require.NoError(t, <-commit)
	beforeStream, _, _ := strings.Cut(strings.TrimPrefix(primary.readLog(), earlierLog), "START_REPLICATION SLOT")
	if strings.Contains(beforeStream, "settings check of") {
		t.Fatalf("a check preceded the stream:\n%s", beforeStream)
	}
}

func TestPostgresFenceRefusesATimelineThatNothingHasChecked(t *testing.T) {
	t.Parallel()
	for _, isNamed := range []bool{true, false} {
		t.Run(fmt.Sprint("isNamed=", isNamed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary()
			f.startStandby(primary, "second", "").stop(syscall.SIGINT)
			f.writeFile("second/postgresql.conf", synchronousSetting+"\n")
			second := f.startServer("second", keepWALSetting, "restore_command="+f.formatRestoreCommand(""), "wal_retrieve_retry_interval=100ms")
			second.awaitCondition("pg_is_in_recovery()")
			third := f.startStandby(second, "third", "")
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)
			arguments, expectedText := []string{"postgres", "fence"}, "no receiver has checked the server of timeline 2"
			if isNamed {
				arguments, expectedText = append(arguments, "--dsn", second.dsn), "no receiver has checked "+second.getAddress()
			}
			f.cluster.MustRun("", arguments...)
			second.execute("SELECT pg_promote()")
			third.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE received_tli = 2 AND flushed_lsn = pg_last_wal_replay_lsn()")
			f.expectStatus(3, acceptUnverified, "", "postgres", "fence", "--dsn", third.dsn)
			second.stop(syscall.SIGQUIT)
			f.expectStatus(3, expectedText, "", "postgres", "fence", "--dsn", third.dsn)
		})
	}
}

func TestPostgresReplicaThatIsAheadOfTheLogHidesNoDefault(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
	link, receiver := f.startProxiedReceiver(primary)
	standby := f.startStandby(primary, "standby", "")
	link.refuseConnections()
	primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
	receiver.stop(syscall.SIGKILL)
	primary.startCommit("ALTER ROLE loader RESET ALL")
	primary.awaitCondition(hasWaitingCommit)
	standby.awaitCondition("pg_last_wal_replay_lsn() >= '" + primary.getValue("SELECT pg_current_wal_flush_lsn()::text") + "'")
	result := f.cluster.Run("", "postgres", "fence", "--dsn", standby.dsn)
	if result.Status == 0 || !strings.Contains(result.Stderr, "--accept-async 'unverified'") {
		t.Fatalf("the fence gave %v, expected the exception unverified", result)
	}
}

func TestPostgresSessionThatStartsWithinARecordFindsNoChange(t *testing.T) {
	t.Parallel()
	for _, recordBytes := range []int{50000, 1500000} {
		t.Run(fmt.Sprint("recordBytes=", recordBytes), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
			link, receiver := f.startProxiedReceiver(primary)
			receiver.stop(syscall.SIGKILL)
			primary.awaitSynchronousStandbys(0)

			// A walsender cuts a backlog at pages. This receiver ends after its first messages.
			startLSN := primary.getValue("SELECT pg_current_wal_lsn()::text")
			primary.executeLocally(fmt.Sprintf("PERFORM pg_logical_emit_message(true, '', repeat('x', %d)) FROM generate_series(1, %d)", recordBytes, 1500000/recordBytes))
			link.bytesPerSecond.Store(512 << 10)
			receiver = f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
			primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE write_lsn > '" + startLSN + "'::pg_lsn + (256 << 10)")
			receiver.stop(syscall.SIGKILL)
			link.bytesPerSecond.Store(0)
			f.startReceiver(primary)
			// A page header can split one copy of the text.
			primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_logical_emit_message(true, '', repeat('last ' || 'record', 2))")
			f.awaitStoredRecord(func(data []byte) bool {
				if bytes.Contains(data, []byte(`"changes"`)) {
					t.Fatalf("the log has the state %q, expected no change", data)
				}
				return bytes.Contains(data, []byte("last record"))
			})
		})
	}
}
