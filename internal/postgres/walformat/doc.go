// Package walformat parses PostgreSQL's WAL pages, records, file names and timeline histories, without I/O.
package walformat
