package pgdemo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/pginstall"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/wait"
)

const pollInterval = 50 * time.Millisecond

// programs runs PostgreSQL and the `epochlog postgres` commands in one directory, as its owner.
type programs struct {
	pginstall.Installation
	cluster *devcluster.Cluster
	ports   *portset.Set
	// password keeps other users of the machine out of the servers.
	password string
	stops    []func()
}

// prepareDirectory gives PostgreSQL's user a copy of this program, which it may not reach otherwise.
func (p *programs) prepareDirectory(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	binary, err := os.ReadFile(executable)
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(p.getPath("epochlog"), binary, 0o700), os.WriteFile(p.getPath("password"), []byte(p.password), 0o600)); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"fence", "--role", "writer"}, {"serve", "--role", "reader", "--host", "127.0.0.1"}, {"replica", "--role", "reader"}} {
		if err := p.runAdminCommand(ctx, append([]string{"cert", "issue", "--output", p.getPath(arguments[0] + "-bundle")}, arguments...)...); err != nil {
			return err
		}
	}
	return pginstall.GrantAccess(p.Directory)
}

// runAdminCommand runs this program as the cluster's administrator.
func (p *programs) runAdminCommand(ctx context.Context, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return runCommand(ctx, exec.CommandContext(ctx, executable, append([]string{"--context", p.cluster.GetContextPath()}, arguments...)...))
}

func (p *programs) getPath(names ...string) string {
	return filepath.Join(append([]string{p.Directory}, names...)...)
}

// newCommand returns a program of PostgreSQL's.
func (p *programs) newCommand(program string, arguments ...string) *exec.Cmd {
	command := p.NewCommand(program, arguments...)
	command.Env = append(command.Env, "PGPASSWORD="+p.password)
	return command
}

// newEpochlogCommand returns an `epochlog postgres` command that uses the named bundle.
func (p *programs) newEpochlogCommand(bundle string, arguments ...string) *exec.Cmd {
	own := *p
	own.BinaryDirectory = p.Directory
	return own.newCommand("epochlog", append([]string{"--context", p.getPath(bundle+"-bundle", "context.toml"), "postgres"}, arguments...)...)
}

// runCommand returns the output of a command that fails in its error.
func runCommand(ctx context.Context, command *exec.Cmd) error {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	err := command.Start()
	if err == nil {
		defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(syscall.SIGINT) })()
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, &output)
	}
	return nil
}

// startProgram runs a command until the returned function, or stopAll, sends stopSignal.
func (p *programs) startProgram(name string, command *exec.Cmd, stopSignal syscall.Signal) (stop func(), err error) {
	logPath := p.cluster.GetLogPath(name)
	if err := os.Mkdir(filepath.Dir(logPath), 0o700); err != nil {
		return nil, err
	}
	if stop, err = devcluster.StartProgram(command, logPath, stopSignal); err == nil {
		p.stops = append(p.stops, stop)
	}
	return stop, err
}

func (p *programs) stopAll() {
	for _, stop := range slices.Backward(p.stops) {
		stop()
	}
	p.ports.ReleaseAll()
}

// server is a PostgreSQL server on loopback.
type server struct {
	name, address string
	// dsn is for this process. publicDSN, for a command line, lacks the password.
	dsn, publicDSN string
	// crash ends it without a checkpoint.
	crash func()
}

// newServer reserves the address of the server whose data directory has the given name.
func (p *programs) newServer(name string) (*server, error) {
	address, err := p.ports.ReserveFree()
	publicDSN := formatHost(address) + " user=postgres dbname=postgres sslmode=disable"
	return &server{name: name, address: address, dsn: publicDSN + " password=" + p.password, publicDSN: publicDSN}, err
}

func formatHost(address string) string {
	host, port, _ := net.SplitHostPort(address) // It is one of a portset.Set.
	return fmt.Sprintf("host=%s port=%s", host, port)
}

// startServer returns once the server answers queries.
func (p *programs) startServer(ctx context.Context, target *server, settings ...string) (err error) {
	host, port, _ := net.SplitHostPort(target.address)
	arguments := []string{"-D", target.name, "-h", host, "-p", port, "-k", ""}
	for _, setting := range settings {
		arguments = append(arguments, "-c", setting)
	}
	if target.crash, err = p.startProgram("postgres-"+target.name, p.newCommand("postgres", arguments...), syscall.SIGQUIT); err != nil {
		return err
	}
	return target.awaitCondition(ctx, "true")
}

// takeBackup copies source, without WAL, to the data directory of target, and adds a signal file.
func (p *programs) takeBackup(ctx context.Context, source, target *server, signalFile string) error {
	if err := runCommand(ctx, p.newCommand("pg_basebackup", "--dbname", source.publicDSN, "--pgdata", target.name, "--wal-method=none", "--checkpoint=fast", "--no-sync")); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(p.getPath(target.name, signalFile), nil, 0o600), pginstall.GrantAccess(p.getPath(target.name, signalFile)))
}

func (s *server) execute(ctx context.Context, statements string) error {
	conn, err := pgx.Connect(ctx, s.dsn)
	if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, statements)
	return errors.Join(err, conn.Close(ctx))
}

// awaitCondition waits until an SQL expression is true.
func (s *server) awaitCondition(ctx context.Context, condition string) error {
	for lastErr := error(nil); ; {
		isTrue, err := queryValue[bool](ctx, s.dsn, "SELECT "+condition)
		if isTrue {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("wait for %q on the %s: %w", condition, s.name, cmp.Or(lastErr, ctx.Err()))
		}
		lastErr = err
		wait.Sleep(ctx, pollInterval)
	}
}
