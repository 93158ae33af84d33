// Package setup finds what a running PostgreSQL server lacks to be protected by a log, and corrects what needs no restart.
//
// One table, requirements, drives both. It is ordered by stage, and Apply enters a stage only once the earlier ones are met.
// So commits are made to wait only for a receiver that already streams.
package setup
