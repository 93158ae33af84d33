// Package restore rebuilds WAL files and data directories from the log.
package restore
