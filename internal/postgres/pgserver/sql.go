package pgserver

import (
	"context"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
)

// ConnectSQL opens a connection that takes both SQL and replication commands. It uses none of max_connections.
func ConnectSQL(ctx context.Context, host Host) (*Server, error) {
	name := host.GetDatabase()
	if name == "" || name == dsn.ReplicationDatabase {
		name = "postgres"
	}
	conn, err := host.ConnectSQL(ctx, name)
	if name == "postgres" && HasSQLState(err, stateUnknownDatabase) {
		conn, err = host.ConnectSQL(ctx, "template1")
	}
	return &Server{Conn: conn, Host: host}, err
}

// QueryRows runs one SQL statement on a connection of ConnectSQL.
func (s *Server) QueryRows(ctx context.Context, statement string) ([][][]byte, error) {
	results, err := s.Conn.Exec(ctx, statement).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[0].Rows, nil
}
