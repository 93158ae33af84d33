package pgdemo

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/wait"
)

const (
	loadSchema      = "CREATE TABLE commits (id bigint PRIMARY KEY, payload text)"
	connectionCount = 8
	// commitInterval paces each connection, which bounds the disk space that the demo takes.
	commitInterval = 4 * time.Millisecond
)

// load commits one row at a time on several connections, until each one fails.
type load struct {
	lastID  atomic.Int64
	workers sync.WaitGroup
	// failureCount is the number of connections that have failed.
	failureCount atomic.Int64
	mutex        sync.Mutex
	// committed holds the rows whose COMMIT returned.
	committed []int64
}

func (l *load) startWorkers(ctx context.Context, dsn string) error {
	for range connectionCount {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		l.workers.Go(func() {
			defer conn.PgConn().Conn().Close()
			for l.commitRow(ctx, conn) == nil {
				wait.Sleep(ctx, commitInterval)
			}
			l.failureCount.Add(1)
		})
	}
	return nil
}

func (l *load) commitRow(ctx context.Context, conn *pgx.Conn) error {
	id := l.lastID.Add(1)
	if _, err := conn.Exec(ctx, "INSERT INTO commits VALUES ($1, repeat(md5($1::bigint::text), 32))", id); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.committed = append(l.committed, id)
	return nil
}

// countCommits returns the number of returned commits that a server has intact, or an error unless that is all.
// The workers must have ended.
func (l *load) countCommits(ctx context.Context, dsn string) (int, error) {
	count, err := queryValue[int](ctx, dsn, "SELECT count(*) FROM commits JOIN unnest($1::bigint[]) AS id USING (id) WHERE payload = repeat(md5(id::text), 32)", l.committed)
	if err == nil && (count != len(l.committed) || count == 0) {
		err = fmt.Errorf("%d of the %d commits that returned were found", count, len(l.committed))
	}
	return count, err
}

// queryValue runs one statement on a new connection.
func queryValue[T any](ctx context.Context, dsn, statement string, arguments ...any) (value T, err error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return value, err
	}
	defer func() { _ = conn.Close(ctx) }()
	err = conn.QueryRow(ctx, statement, arguments...).Scan(&value)
	return value, err
}
