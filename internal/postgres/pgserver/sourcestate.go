package pgserver

import (
	"context"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
)

// StartTimeQuery selects when the postmaster started.
const StartTimeQuery = "SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time())"

// HasStartTime reports whether the server has been running since StartedAt, which is a StartedAt or empty.
func (s *Server) HasStartTime(ctx context.Context, startedAt string) (bool, error) {
	if startedAt == "" {
		return false, nil
	}
	actual, err := s.QueryValue(ctx, StartTimeQuery)
	return actual == startedAt, err
}

// QueryValue runs SQL on another connection to the server. The value is empty if it is null, or if that connection has reached another server.
func (s *Server) QueryValue(ctx context.Context, statement string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, SettingsTimeout)
	defer cancel()
	queried, err := ConnectSQL(ctx, s.Host)
	if err != nil {
		return "", err
	}
	defer func() { _ = queried.Conn.Close(ctx) }()
	row, err := queried.QueryRow(ctx, statement, 1)
	if err != nil || dsn.GetAddress(queried.Conn) != dsn.GetAddress(s.Conn) {
		return "", err
	}
	return string(row[0]), nil
}

// ListTargets returns the Targets of a server, on a connection of ConnectSQL.
func (s *Server) ListTargets(ctx context.Context) (targets []string, err error) {
	rows, err := s.QueryRows(ctx, "SELECT name || '=' || setting FROM pg_catalog.pg_settings WHERE name ~ '^recovery_target(_(lsn|name|time|timeline|xid))?$' AND setting <> boot_val")
	for _, row := range rows {
		targets = append(targets, string(row[0]))
	}
	return targets, err
}
