package postgres

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// openSession returns a connection of role that is closed when the test ends.
func (s *server) openSession(role string) *pgx.Conn {
	s.t.Helper()
	conn, err := pgx.Connect(s.t.Context(), s.dsn+" user="+role)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.PgConn().Conn().Close() })
	return conn
}

// executeLocally runs statements in one transaction that waits for no receiver.
func (s *server) executeLocally(statements string) {
	s.t.Helper()
	s.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; " + statements + "; END$$")
}

func TestPostgresConnectionOfADroppedOrRenamedRoleKeepsItsDefault(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	startReceiving := func(primary *server) { receiver = f.startReceiver(primary, "--async-timeout", "1s") } // It checks every second.
	primary := f.startCheckedPrimary(startReceiving)
	const rename = "ALTER ROLE loader RESET ALL; ALTER ROLE loader RENAME TO renamed"
	for _, test := range []struct {
		change, cleanup  string
		restartsReceiver bool
	}{
		{"DROP ROLE loader", "", false},
		{rename + "; CREATE ROLE loader", "DROP ROLE loader, renamed", false},
		{"DROP ROLE loader; CREATE ROLE loader", "DROP ROLE loader", true},
		{rename, "DROP ROLE renamed", true},
	} {
		primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
		conn := primary.openSession("loader")
		f.awaitCheck(2, "for role:loader, synchronous_commit is off")
		primary.execute("INSERT INTO commits VALUES (1)") // The state is stored with it at the latest.
		if test.restartsReceiver {
			receiver.stop(syscall.SIGKILL)
		}
		primary.executeLocally(test.change)
		if test.restartsReceiver {
			startReceiving(primary)
		}
		f.awaitCheck(2, fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID()))
		f.expectStatus(3, "--accept-async 'role:loader'", "", "postgres", "fence")
		require.NoError(t, conn.Close(t.Context()))
		f.awaitDatabase("synchronous", isSynchronous)
		if test.cleanup != "" {
			primary.execute(test.cleanup)
		}
	}
}

func TestPostgresFenceSeesAStandbysConnectionOfADroppedOrRenamedRole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startCheckedPrimary(func(primary *server) { f.startReceiver(primary, "--async-timeout", "1s") })
	primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
	standby := f.startStandby(primary, "standby", "")
	conn := standby.openSession("loader")
	f.awaitStoredText(`"role:loader"`)
	primary.execute("ALTER ROLE loader RESET ALL", "ALTER ROLE loader RENAME TO renamed")
	f.awaitDatabase("synchronous", isSynchronous)
	primary.execute("INSERT INTO commits VALUES (1)") // The corrected state is stored with it at the latest.
	standby.awaitCondition("count(*) = 1 FROM commits")
	arguments := []string{"postgres", "fence", "--dsn", standby.dsn}
	f.expectStatus(3, fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID()), "", arguments...)

	primary.execute("DROP ROLE renamed")
	standby.awaitCondition("count(*) = 0 FROM pg_roles WHERE rolname = 'renamed'")
	f.expectStatus(3, fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID()), "", arguments...)
}

func TestPostgresNewReceiverKeepsTheDefaultsOfNamesThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments, "--encoding=LATIN1", "--locale=C")
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	const name = "m\xfcller"
	primary.executeLocally("CREATE ROLE " + name + " LOGIN; ALTER ROLE " + name + " SET synchronous_commit = off")
	receiver := f.startReceiver(primary)
	primary.execute("CREATE DATABASE "+name, "ALTER DATABASE "+name+" SET synchronous_commit = off")
	conn := primary.openSession(name + " dbname=" + name)
	f.expectStatus(3, "--accept-async 'database:m", "", "postgres", "fence")
	f.awaitStoredText(`"database:m`)
	receiver.stop(syscall.SIGKILL)
	primary.executeLocally("ALTER ROLE " + name + " RESET ALL; ALTER DATABASE " + name + " RESET ALL")
	f.startReceiver(primary)
	for _, kind := range []string{"role", "database"} {
		f.awaitCheck(2, "for "+kind+":m\uFFFDller, 1 connections may keep")
	}
	require.NoError(t, conn.Close(t.Context()))
	f.awaitDatabase("synchronous", isSynchronous)
}

func TestPostgresNewReceiverKeepsTheDefaultsBeyondTheLimitOfExceptions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	const lastIndex = 100 + wire.MaxAsyncExceptions // Names of equal length sort by index.
	executeForEachRole := func(statement string) {
		primary.executeLocally(fmt.Sprintf("FOR i IN 100..%d LOOP EXECUTE format('%s', 'loader' || i); END LOOP", lastIndex, statement))
	}
	executeForEachRole("CREATE ROLE %1$s LOGIN; ALTER ROLE %1$s SET synchronous_commit = off")
	conn := primary.openSession(fmt.Sprint("loader", lastIndex))
	f.expectStatus(3, "more exceptions", "", "postgres", "fence")
	f.awaitStoredText(`"role:loader100"`)
	receiver.stop(syscall.SIGKILL)
	executeForEachRole("ALTER ROLE %s RESET ALL")
	f.startReceiver(primary)
	f.awaitCheck(2, fmt.Sprintf("for role:ALL, 1 connections may keep the earlier default of synchronous_commit until they reconnect (PID %d)", conn.PgConn().PID()))
	require.NoError(t, conn.Close(t.Context()))
	f.awaitDatabase("synchronous", isSynchronous)
}

func TestPostgresUnrelatedRoleWithAnInvalidNameFailsNoCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments, "--encoding=UTF8", "--locale=C")
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	receiver := f.startReceiver(primary)
	primary.execute("CREATE DATABASE legacy ENCODING 'LATIN1' TEMPLATE template0")
	_, err := primary.openSession("postgres dbname=legacy").Exec(t.Context(), "CREATE ROLE andr\xe9")
	require.NoError(t, err)
	for _, encoding := range []string{"UTF8", "WIN1252"} {
		receiver.stop(syscall.SIGTERM)
		receiver = f.startReceiver(&server{dsn: primary.dsn + " client_encoding=" + encoding}, "--async-timeout", "1s")
		role := "loader_" + strings.ToLower(encoding)
		primary.execute("CREATE ROLE "+role, "ALTER ROLE "+role+" SET synchronous_commit = off")
		f.awaitCheck(2, "for role:"+role+", synchronous_commit is off")
	}
}

func TestPostgresReusedRoleNameKeepsTheListedConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startCheckedPrimary(func(primary *server) { f.startReceiver(primary, "--async-timeout", "1s") })
	createRole := func() {
		primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
		f.awaitCheck(2, "for role:loader, synchronous_commit is off")
	}
	createRole()
	conn := primary.openSession("loader")
	primary.executeLocally("ALTER ROLE loader RESET ALL; ALTER ROLE loader RENAME TO renamed")
	f.awaitCheck(2, "until they reconnect")
	createRole()
	primary.execute("ALTER ROLE loader RESET ALL", "INSERT INTO commits VALUES (1)")
	f.expectStatus(3, fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID()), "", "postgres", "fence")
}
