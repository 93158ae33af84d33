package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/bench"
)

const (
	// modeCommitDelay makes a backend wait for others to join its flush.
	modeCommitDelay = "commit_delay"
	// nobodyID runs PostgreSQL, which refuses root.
	nobodyID             = 65534
	maxPostgresPoolSize  = 1000
	postgresSegmentBytes = 64 << 20
	// postgresPrefillRate, in bytes for each second of a trial, sizes the recycled WAL.
	postgresPrefillRate = 640 << 20
	// pgoutputHeaderBytes precedes a message with an empty prefix: type, flags, LSN, prefix and length.
	pgoutputHeaderBytes = 1 + 1 + 8 + 1 + 4
)

// postgresSettings leaves every durability setting at its default.
const postgresSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
ssl = on
ssl_ca_file = '../authority.pem'
ssl_cert_file = '../certificate.pem'
ssl_key_file = '../key.pem'
hba_file = 'hba.conf'
synchronous_standby_names = 'FIRST 2 (replica1, replica2)'
synchronous_commit = on
wal_level = logical
max_connections = 1010
shared_buffers = 256MB
wal_buffers = 128MB
min_wal_size = 2GB
max_wal_size = 8GB
wal_keep_size = 64MB
checkpoint_timeout = 1h
autovacuum = off
jit = off
`

const postgresAccessRules = `
hostssl all all 127.0.0.1/32 trust clientcert=verify-ca
hostssl replication all 127.0.0.1/32 trust clientcert=verify-ca
`

// postgres stores a record as a transactional logical message: WAL only, with no
// heap, index or replay work. It is PostgreSQL's cheapest durable write.
type postgres struct {
	*servers
	binaryDirectory string
	// pool is shared by the writers, so that no append waits while a connection is idle.
	pool chan *pgx.Conn
}

func (s *suite) preparePostgres(ctx context.Context) (*system, error) {
	directory := s.postgresDirectory
	if directory == "" {
		installed, _ := filepath.Glob("/usr/lib/postgresql/[1-9][0-9]/bin") // The pattern is valid.
		if len(installed) == 0 {
			return nil, errors.New("no PostgreSQL in /usr/lib/postgresql: install it, pass --postgres, or leave it out of --systems")
		}
		directory = installed[len(installed)-1]
	}
	directory, pathErr := filepath.Abs(directory)
	version, err := readVersion(ctx, filepath.Join(directory, "postgres"), "--version")
	return &system{
		name: postgresName, sweepConnections: 256,
		description: version + ", two synchronous standbys, pg_logical_emit_message, recycled WAL; 3 of 3 replicas flush",
		shapes: map[string][]shape{
			scenarioConcurrent:   {{Connections: 128}, {Connections: 512}, {Connections: 256, Mode: modeCommitDelay}},
			scenarioBatched:      {{Connections: 32, BatchSize: 256}, {Connections: 32, BatchSize: 256, Mode: modePacked}},
			scenarioBatchedSmall: {{Connections: 16, BatchSize: 2000}, {Connections: 32, BatchSize: 2000, Mode: modePacked}},
		},
		runCluster: newPeerRunner(func(ctx context.Context, group *servers) (peer, error) {
			p := &postgres{servers: group, binaryDirectory: directory, pool: make(chan *pgx.Conn, maxPostgresPoolSize)}
			if err := p.startReplicas(ctx); err != nil {
				return nil, err
			}
			return p, p.prefillWAL(ctx, min(maxPeerTrialBytes, int(s.duration.Seconds()*postgresPrefillRate)))
		}),
	}, errors.Join(pathErr, err)
}

func (p *postgres) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.binaryDirectory, program), arguments...)
	command.Dir = p.directory
	command.Env = []string{
		"LC_ALL=C", "PGHOST=" + loopbackHost, "PGPORT=" + p.getPort(0), "PGUSER=postgres", "PGSSLMODE=verify-ca",
		"PGSSLROOTCERT=" + p.getPath(authorityFile), "PGSSLCERT=" + p.getPath(certificateFile), "PGSSLKEY=" + p.getPath(keyFile),
	}
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	return command
}

func (p *postgres) getPort(index int) string {
	_, port, _ := net.SplitHostPort(p.addresses[index][0]) // The address is valid.
	return port
}

func (p *postgres) grantAccess(names ...string) (err error) {
	for _, name := range names {
		if os.Geteuid() == 0 {
			err = errors.Join(err, os.Chown(p.getPath(name), nobodyID, nobodyID))
		}
	}
	return err
}

func (p *postgres) startReplicas(ctx context.Context) error {
	if err := errors.Join(p.writeFile("hba.conf", postgresAccessRules), p.grantAccess(".", "hba.conf", authorityFile, certificateFile, keyFile)); err != nil {
		return err
	}
	segmentSize := fmt.Sprint("--wal-segsize=", postgresSegmentBytes>>20)
	if _, err := runProgram(p.newCommand("initdb", "--no-sync", "--auth=trust", "--username=postgres", segmentSize, "replica0")); err != nil {
		return err
	}
	if err := p.writeFile("replica0/postgresql.conf", postgresSettings); err != nil {
		return err
	}
	for index := range replicaCount {
		name := fmt.Sprint("replica", index)
		if index > 0 {
			if _, err := runProgram(p.newCommand("pg_basebackup", "--pgdata", name, "--checkpoint=fast", "--no-sync", "--write-recovery-conf")); err != nil {
				return err
			}
		}
		// A standby reports its cluster_name as its application_name.
		if err := p.startProgram(p.newCommand("postgres", "-D", name, "-p", p.getPort(index), "-c", "cluster_name="+name), syscall.SIGQUIT); err != nil {
			return err
		}
		if err := retryUntilReady(ctx, func(ctx context.Context) error { return p.execute(ctx, index, "SELECT 1") }); err != nil {
			return err
		}
	}
	return nil
}

// prefillWAL creates segments for resetLog to recycle, as a server that has run for a while has.
func (p *postgres) prefillWAL(ctx context.Context, byteCount int) error {
	statements := []string{"CREATE PUBLICATION messages"}
	for range byteCount / postgresSegmentBytes {
		statements = append(statements, "SELECT pg_switch_wal(), pg_logical_emit_message(true, '', '')")
	}
	return p.execute(ctx, 0, statements...)
}

func (p *postgres) connect(ctx context.Context, index int) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(fmt.Sprintf("host=%s port=%s user=postgres dbname=postgres sslmode=require", loopbackHost, p.getPort(index)))
	if err != nil {
		return nil, err
	}
	config.TLSConfig = p.clientTLS
	return pgx.ConnectConfig(ctx, config)
}

func (p *postgres) execute(ctx context.Context, index int, statements ...string) error {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	conn, err := p.connect(ctx, index)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// resetLog recycles the WAL on every replica, so that no checkpoint falls in a trial.
func (p *postgres) resetLog(ctx context.Context) error {
	err := p.execute(ctx, 0, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots", "CHECKPOINT",
		"SET synchronous_commit = remote_apply", "SELECT pg_logical_emit_message(true, '', '')",
		"SELECT pg_create_logical_replication_slot('verifier', 'pgoutput')")
	return errors.Join(err, p.execute(ctx, 1, "CHECKPOINT"), p.execute(ctx, 2, "CHECKPOINT"))
}

func (p *postgres) connectWriter(ctx context.Context, _ int, mode string) (bench.Writer, error) {
	conn, err := p.connect(ctx, 0)
	if err != nil {
		return nil, err
	}
	if mode == modeCommitDelay {
		// The manual suggests half the duration of a flush.
		if _, err := conn.Exec(ctx, "SET commit_delay = 200"); err != nil {
			return nil, errors.Join(err, conn.Close(ctx))
		}
	}
	p.pool <- conn
	return bench.NewBlockingWriter(maxPostgresPoolSize, func(records [][]byte) (_ uint64, err error) {
		conn := <-p.pool
		defer func() { p.pool <- conn }()
		// pgx prepares each statement once, and sends its parameter in binary.
		if len(records) == 1 {
			_, err = conn.Exec(ctx, "SELECT pg_logical_emit_message(true, '', $1::bytea)", records[0])
		} else {
			_, err = conn.Exec(ctx, "SELECT count(pg_logical_emit_message(true, '', record)) FROM (SELECT unnest($1::bytea[])) AS batch (record)", records)
		}
		return bench.NoOffset, err
	}, func() { _ = (<-p.pool).Close(ctx) }), nil
}

func (p *postgres) readLog(ctx context.Context, visit func([]byte)) error {
	conn, err := p.connect(ctx, 0)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	if _, err := conn.Exec(ctx, "SET work_mem = '1GB'; SET logical_decoding_work_mem = '1GB'"); err != nil {
		return err
	}
	rows, _ := conn.Query(ctx, `SELECT data FROM pg_logical_slot_peek_binary_changes('verifier', NULL, NULL,
		'proto_version', '1', 'publication_names', 'messages', 'messages', 'true')`) // rows.Err returns the error.
	for rows.Next() {
		if change := rows.RawValues()[0]; change[0] == 'M' {
			visit(change[pgoutputHeaderBytes:])
		}
	}
	return rows.Err()
}
