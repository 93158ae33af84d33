// Package datadir reads a PostgreSQL data directory: its configuration, control file, signal files and processes.
package datadir
