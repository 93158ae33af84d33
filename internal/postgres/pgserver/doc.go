// Package pgserver queries a running PostgreSQL server: its WAL, slot, settings and backends.
package pgserver
