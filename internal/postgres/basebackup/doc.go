// Package basebackup verifies base backups, and finds the log that one needs.
package basebackup
