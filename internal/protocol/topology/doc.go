// Package topology defines the records that the witnesses agree on, and Apply, the pure function that turns them into the next ones.
//
// # Two levels of epochs
//
// A Cluster is the record of what all logs share, under the cluster's epoch. A Configuration is the record of one log, under that
// log's own epoch. So logs never make each other retry. A View joins a log's record to the cluster's, for code that needs both.
// Code that needs only one of them takes that one.
//
// The rules:
//
//  1. A Change names one log, and is conditional on that log's epoch. Terms, forced terms and member IDs belong to a log too,
//     and mean nothing in another.
//  2. Apply may read the cluster's record for any log. So its result is valid only under the cluster epoch that it was computed from.
//  3. Only a change of ids.DefaultLog edits the cluster's record, and the cluster's epoch becomes the epoch that results. That log is
//     on every node, and released clients learn of a new witness only from a higher epoch of it. The cluster's record so has that
//     log's history, request IDs and lineage: it is adopted, restored or rejected together with that log's record.
//  4. A new cluster epoch says nothing about a pending change of another log. That is decided again, and may still commit.
//
// See journal/many-logs-interfaces.md.
package topology
