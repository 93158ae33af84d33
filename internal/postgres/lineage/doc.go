// Package lineage decides whether a server continues the WAL in the log.
package lineage
