package postgres

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/pginstall"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/portset"
)

// installation runs PostgreSQL's programs in one directory, as its owner.
type installation struct {
	t               testing.TB
	binaryDirectory string
	directory       string
	// isDurable makes the databases flush, as a benchmark needs. No test loses power, and a recovery would flush a thousand files.
	isDurable bool
}

func newInstallation(t testing.TB) *installation {
	t.Helper()
	postgres, err := filepath.EvalSymlinks(testenv.FindProgram(t, "postgres", "/usr/lib/postgresql/*/bin"))
	require.NoError(t, err)
	i := &installation{t: t, binaryDirectory: filepath.Dir(postgres), directory: t.TempDir()}
	require.NoError(t, os.Chmod(filepath.Dir(i.directory), 0o711))
	i.grantAccess(i.directory)
	t.Log(strings.TrimSpace(i.run("postgres", "--version")))
	return i
}

func (i *installation) getPath(names ...string) string {
	return filepath.Join(append([]string{i.directory}, names...)...)
}

// grantAccess gives a tree to the user that runs PostgreSQL.
func (i *installation) grantAccess(root string) {
	require.NoError(i.t, pginstall.GrantAccess(root))
}

func (i *installation) newCommand(program string, arguments ...string) *exec.Cmd {
	return pginstall.Installation{BinaryDirectory: i.binaryDirectory, Directory: i.directory}.NewCommand(program, arguments...)
}

func (i *installation) run(program string, arguments ...string) string {
	i.t.Helper()
	output, err := i.newCommand(program, arguments...).CombinedOutput()
	if err != nil {
		i.t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
	return string(output)
}

func (i *installation) initDatabase(name string, arguments ...string) {
	i.run("initdb", append(arguments, "--no-sync", "--auth=trust", "--username=postgres", "--pgdata", name)...)
	if !i.isDurable {
		i.writeFile(name+"/postgresql.conf", "fsync = off\n")
	}
}

// installCertificate lets a data directory start with ssl=on.
func (i *installation) installCertificate(name string) {
	bundle := pkitest.NewAuthority(i.t).IssueBundle(pki.RoleNode, name)
	require.NoError(i.t, os.WriteFile(i.getPath(name, "server.crt"), bundle.Certificate, 0o600))
	require.NoError(i.t, os.WriteFile(i.getPath(name, "server.key"), bundle.Key, 0o600))
	i.grantAccess(i.getPath(name))
}

// copyDirectory copies a data directory, and adds the given empty files.
func (i *installation) copyDirectory(from, to string, signalFiles ...string) {
	require.NoError(i.t, os.CopyFS(i.getPath(to), os.DirFS(i.getPath(from))))
	require.NoError(i.t, os.Chmod(i.getPath(to), 0o700))
	for _, name := range signalFiles {
		require.NoError(i.t, os.WriteFile(i.getPath(to, name), nil, 0o600))
	}
	i.grantAccess(i.getPath(to))
}

// process is a program that ends with its test, whose failure shows its output.
type process struct {
	t       testing.TB
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(t testing.TB, command *exec.Cmd, stopSignal syscall.Signal) *process {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	require.NoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	require.NoError(t, command.Start())
	p := &process{t: t, command: command, logPath: output.Name(), exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // Tests read ProcessState.
		close(p.exited)
	}()
	t.Cleanup(func() {
		p.stop(stopSignal)
		if t.Failed() {
			t.Logf("output of %q:\n%s", command.Args, p.readLog())
		}
	})
	return p
}

func (p *process) readLog() string {
	content, err := os.ReadFile(p.logPath)
	require.NoError(p.t, err)
	return string(content)
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) stop(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It may have exited.
	p.awaitExit()
}

func (p *process) awaitExit() {
	p.t.Helper()
	clustertest.WaitUntil(p.t, func() error {
		if !p.hasExited() {
			return fmt.Errorf("%q is still running", p.command.Args)
		}
		return nil
	})
}

// expectFailure waits for the process to fail, and to have said why.
func (p *process) expectFailure(expectedText string) {
	p.t.Helper()
	p.awaitExit()
	if p.command.ProcessState.Success() || !strings.Contains(p.readLog(), expectedText) {
		p.t.Fatalf("%q ended with %v, expected a failure that mentions %q", p.command.Args, p.command.ProcessState, expectedText)
	}
}

// server is a PostgreSQL server on loopback.
type server struct {
	*process
	installation *installation
	dsn          string
}

// startServer does not wait for the server to accept connections.
func (i *installation) startServer(name string, settings ...string) *server {
	// The reservation keeps an outgoing connection from taking the port, also before a restart.
	ports := portset.New()
	i.t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveFree()
	require.NoError(i.t, err)
	port := int(netip.MustParseAddrPort(address).Port())
	arguments := []string{"-D", name, "-p", strconv.Itoa(port), "-h", "127.0.0.1", "-k", ""}
	if slices.Contains(settings, synchronousSetting) {
		arguments = append(arguments, "-c", "synchronous_commit=on") // A later value overrides it.
	}
	for _, setting := range settings {
		arguments = append(arguments, "-c", setting)
	}
	return &server{
		process:      startProcess(i.t, i.newCommand("postgres", arguments...), syscall.SIGQUIT),
		installation: i,
		dsn:          fmt.Sprintf("host=127.0.0.1 port=%d user=postgres dbname=postgres sslmode=disable", port),
	}
}

// query runs one statement on a new connection, and returns its first column.
func query[T any](s *server, statement string) ([]T, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), clustertest.Timeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, s.dsn)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	rows, _ := conn.Query(ctx, statement) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[T])
}

func (s *server) execute(statements ...string) {
	s.t.Helper()
	for _, statement := range statements {
		_, err := query[any](s, statement)
		require.NoError(s.t, err)
	}
}

// awaitCondition waits until an SQL expression is true.
func (s *server) awaitCondition(condition string) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		if s.hasExited() {
			s.t.Fatalf("the server exited while the test waited for %s", condition)
		}
		values, err := query[bool](s, "SELECT "+condition)
		if err == nil && !values[0] {
			err = fmt.Errorf("%s is not true", condition)
		}
		return err
	})
}

func (s *server) awaitWritable() *server {
	s.t.Helper()
	s.awaitCondition("NOT pg_is_in_recovery()")
	return s
}

func (s *server) awaitSynchronousStandbys(count int) {
	s.t.Helper()
	s.awaitCondition(fmt.Sprintf("count(*) = %d FROM pg_stat_replication WHERE sync_state = 'sync' AND state = 'streaming'", count))
}

// takeBackup makes a base backup without WAL, which must then come from the log.
func (s *server) takeBackup(name string, arguments ...string) {
	s.installation.run("pg_basebackup", append([]string{"--dbname", s.dsn, "--pgdata", name, "--checkpoint=fast", "--no-sync", "--wal-method=none"}, arguments...)...)
}
