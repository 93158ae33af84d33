package pgdemo

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// ProbeSchema creates the table that MeasureVisibility uses.
	ProbeSchema = "CREATE TABLE probes (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY)"
	// visibilityPollInterval and the time of one query bound the error of a measurement, which is never too low.
	visibilityPollInterval = 500 * time.Microsecond
)

// probe is a row, and when it was committed or first seen.
type probe struct {
	id   int64
	time time.Time
}

// MeasureVisibility commits a row after each interval until stop is closed. For each
// replica, it returns the time from the return of a COMMIT until a query shows its row.
// Commits do not wait for the replicas, so a stall counts once for each row that it delays.
func MeasureVisibility(ctx context.Context, primaryDSN string, replicaDSNs []string, interval time.Duration, stop <-chan struct{}) ([]bench.Latency, error) {
	group, ctx := errgroup.WithContext(ctx)
	var commits []probe
	sightings, committed := make([][]probe, len(replicaDSNs)), make(chan struct{})
	for index, dsn := range replicaDSNs {
		group.Go(func() (err error) {
			sightings[index], err = observeProbes(ctx, dsn, func(id int64) bool { return isClosed(committed) && id >= commits[len(commits)-1].id })
			return err
		})
	}
	group.Go(func() (err error) {
		if commits, err = commitProbes(ctx, primaryDSN, interval, stop); err == nil {
			close(committed)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("measure when commits become visible: %w", err)
	}
	var latencies []bench.Latency
	for _, seen := range sightings {
		var delays []time.Duration
		for _, commit := range commits {
			for seen[0].id < commit.id {
				seen = seen[1:]
			}
			delays = append(delays, max(0, seen[0].time.Sub(commit.time)))
		}
		latencies = append(latencies, bench.SummarizeLatency(delays))
	}
	return latencies, nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// commitProbes returns at least one probe, unless it fails.
func commitProbes(ctx context.Context, dsn string, interval time.Duration, stop <-chan struct{}) (commits []probe, err error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer conn.PgConn().Conn().Close()
	for len(commits) == 0 || !isClosed(stop) {
		wait.Sleep(ctx, interval)
		var id int64
		if err := conn.QueryRow(ctx, "INSERT INTO probes DEFAULT VALUES RETURNING id").Scan(&id); err != nil {
			return nil, err
		}
		commits = append(commits, probe{id: id, time: time.Now()})
	}
	return commits, nil
}

// observeProbes records each change of the newest row that a replica shows.
func observeProbes(ctx context.Context, dsn string, isLast func(id int64) bool) (sightings []probe, err error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer conn.PgConn().Conn().Close()
	for id := int64(0); !isLast(id); wait.Sleep(ctx, visibilityPollInterval) {
		previousID := id
		if err := conn.QueryRow(ctx, "SELECT coalesce((SELECT id FROM probes ORDER BY id DESC LIMIT 1), 0)").Scan(&id); err != nil {
			return nil, err
		}
		if id > previousID {
			sightings = append(sightings, probe{id: id, time: time.Now()})
		}
	}
	return sightings, nil
}
