package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const applicationName = "epochlog backup"

// CreateOptions configures Create.
type CreateOptions struct {
	// DSNs name the servers that may be the database's primary.
	DSNs               []string
	IsCheckpointSpread bool
	JobCount           int
	// Timeout bounds each wait for the cluster or the server, and that for the backup's WAL.
	Timeout  time.Duration
	Progress Progress
	// OnStage takes the name of each step that has no Progress.
	OnStage func(string)
	// OnWarning takes a failure that does not end the backup.
	OnWarning func(string)
}

// Create stores a base backup of the server that the log follows, and returns once the log has saved its WAL.
// After a failure, it deletes what it has stored.
func (r *Repository) Create(ctx context.Context, logClient *client.Client, options CreateOptions) (*Backup, error) {
	if err := archive.CheckKey(r.getStore(), r.KeyID); err != nil {
		return nil, err
	}
	a, err := r.OpenWAL(ctx)
	if errors.Is(err, logview.ErrEmptyLog) {
		return nil, fmt.Errorf("%w; run `epochlog postgres attach --wait` first", err)
	} else if err != nil {
		return nil, err
	}
	server, err := connect(ctx, a, options)
	if err != nil {
		return nil, err
	}
	b := r.newBackup(time.Now())
	b.ServerVersion = server.Conn.ParameterStatus("server_version")
	options.OnStage("Waiting for a checkpoint")
	// The backup starts with a checkpoint, and so not before the log's last section.
	if err = r.writePin(ctx, b, a.Last.SectionOffset); err != nil {
		_ = server.Conn.Close(ctx) // It is of no further use.
	} else if err = r.storeParts(ctx, server, b, options); err == nil {
		options.OnStage("Waiting for the log to save the backup's WAL")
		err = r.complete(ctx, logClient, b, options.Timeout)
	}
	if err != nil {
		return nil, r.deleteFailed(ctx, b, options.Timeout, err)
	}
	return b, nil
}

// deleteFailed returns cause, which has ended the creation of b.
func (r *Repository) deleteFailed(ctx context.Context, b *Backup, timeout time.Duration, cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if r.deleteObjects(ctx, b) != nil {
		return fmt.Errorf("%w; to remove its objects, run `epochlog postgres backup delete %s`", cause, b.ID)
	}
	return cause
}

// connect returns the first primary whose WAL the log has. That spares a long copy of another server, which complete would refuse.
func connect(ctx context.Context, a *logview.View, options CreateOptions) (*pgserver.Server, error) {
	hosts, err := pgserver.ParseHosts(options.DSNs, applicationName)
	if err != nil {
		return nil, err
	}
	for failures := make(pgserver.HostErrors, len(hosts)); ; {
		conn, index := pgserver.ConnectFirstHost(ctx, hosts, failures)
		if conn == nil {
			return nil, fmt.Errorf("no server can be backed up: %w", failures)
		}
		server := &pgserver.Server{Conn: conn, Host: hosts[index]}
		checkCtx, cancel := context.WithTimeout(ctx, options.Timeout)
		err := checkServer(checkCtx, a, server)
		if cancel(); err == nil {
			return server, nil
		}
		_ = conn.Close(ctx) // It is of no further use.
		failures.SetRejection(index, hosts[index], err)
	}
}

func checkServer(ctx context.Context, a *logview.View, server *pgserver.Server) error {
	if err := server.Describe(ctx); err != nil {
		return err
	}
	if err := lineage.CheckDatabase(a, server); err != nil {
		return err
	}
	if server.Flushed.Timeline != a.Last.Timeline {
		return fmt.Errorf("%w: it is on timeline %d, and the server on timeline %d, so the receiver does not follow that server",
			walformat.ErrMismatch, a.Last.Timeline, server.Flushed.Timeline)
	}
	shared, err := lineage.FindSharedEnd(ctx, a, server)
	if err != nil {
		return err
	}
	state, _, err := a.ReadSourceState(ctx)
	if err == nil {
		_, _, err = lineage.CompareWAL(ctx, a, server, shared, state.StartedAt)
	}
	return err
}

// storeParts closes the server's connection.
func (r *Repository) storeParts(ctx context.Context, server *pgserver.Server, b *Backup, options CreateOptions) error {
	socket := server.Conn.Conn()
	defer func() { _ = server.Conn.Close(ctx) }()
	parts, err := r.newPartWriter(ctx, b, options.JobCount)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(parts.ctx, func() { _ = socket.Close() })
	c := copier{parts: parts, progress: options.Progress}
	c.response = response{conn: server.Conn, timeout: options.Timeout, onWarning: options.OnWarning}
	c.onStart = func() { commitMarker(ctx, server, options.OnWarning) }
	if err = c.copyBackup(options.IsCheckpointSpread); err != nil {
		err = cmp.Or(context.Cause(ctx), fmt.Errorf("copy the database from %s: %w", pgserver.FormatHost(server.Host), err))
	}
	stop()
	return parts.finish(err)
}

// commitMarker puts a commit between a backup's start and its end, with which any recovery of it proves its lineage.
// The receiver's own marker may follow the end.
func commitMarker(ctx context.Context, server *pgserver.Server, onWarning func(string)) {
	host := server.Host
	host.ExpectedAddress = dsn.GetAddress(server.Conn)
	if err := lineage.CommitMarker(ctx, host); err != nil {
		onWarning(fmt.Sprintf("cannot commit an empty transaction, so the log may refuse a restore that replays no commit: %v", err))
	}
}

// complete writes the descriptor, if the log has all the WAL that makes the parts consistent.
func (r *Repository) complete(ctx context.Context, logClient *client.Client, b *Backup, timeout time.Duration) error {
	base, err := b.GetBaseBackup()
	if err != nil {
		return err
	}
	a, err := basebackup.WaitForBackupEnd(ctx, logClient, logview.Source{Timeout: timeout}, base)
	if err != nil {
		return err
	}
	if err := a.CopyWAL(ctx, a.History, a.GetSegmentStart(b.StartLSN), b.EndLSN, io.Discard); err != nil {
		return err
	}
	if err := basebackup.CheckBackupOrigin(ctx, a, a.History, base); err != nil {
		return err
	}
	return r.finishDescriptor(ctx, a, b, time.Now())
}

// finishDescriptor stores that of b, whose WAL a has, and which was complete by finishedAt. It fails unless b then counts.
func (r *Repository) finishDescriptor(ctx context.Context, a *logview.View, b *Backup, finishedAt time.Time) (err error) {
	if b.WALDigest, err = digestWALEnd(ctx, a, a.History, &b.Descriptor); err != nil {
		return err
	}
	// The database's clock, by which a recovery stops, may be ahead of this host's.
	lastCommitTime, err := findLastTransactionEnd(ctx, a, a.History, b.EndLSN)
	if err != nil {
		return err
	}
	if b.FinishedAt = finishedAt.UTC().Truncate(time.Microsecond); lastCommitTime.After(b.FinishedAt) {
		b.FinishedAt = lastCommitTime
	}
	if err := r.writeDescriptor(ctx, b, descriptorName, descriptorCopyName); err != nil {
		return err
	}
	// A later change of archive_url sees the descriptor.
	if err := r.Policy.confirm(ctx); err != nil {
		return err
	}
	// A concurrent deletion may have removed parts, and an expiry WAL.
	backups, err := r.List(ctx)
	if err != nil {
		return err
	}
	listed, err := Find(backups, b.ID)
	if err != nil {
		return err
	}
	*b = *listed
	return b.CheckRestorable()
}
