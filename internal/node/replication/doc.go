// Package replication holds every decision of a data node: sequencing,
// shipping, the commit set, truncation, retention and what may be read.
//
// Node is a deterministic state machine. It is given the time, and it acts
// through Effects and Connection; package node supplies sockets, goroutines
// and a clock, and the simulator supplies fake ones.
//
// # The invariant
//
// Every running process named in the commit set of the newest committed
// configuration holds every saved record. It is kept by four rules:
//
//  1. A position is saved once it is durable on the whole wait set, which
//     contains the commit set and any set that this primary has proposed
//     (commit.go).
//  2. A candidate is proposed only when it is durable through the saved
//     position and the term's start marker (commitset.go).
//  3. An acknowledgement counts only for the process, member and boot ID, that
//     sent it (standby.go).
//  4. A standby accepts only the primary of the newest term that it knows, and
//     first truncates to the prefix that they share (attach.go).
//
// # The path of an append
//
//	Submit        deduplicate, check the condition, assign offsets  append.go, sequencer.go
//	BeginFlush    seal the open batch, wake the awaited links       flush.go
//	TakeOutput    ship it, while the local flush runs               output.go, shipping.go
//	handleShip    standby: append, flush, acknowledge               follower.go
//	advanceSaved  take the minimum, resolve the waiting appends     commit.go
//
// # The other files
//
//	control.go, membership.go  learn configurations, and assume a role
//	primary.go, standby.go     a term, and its view of each standby
//	refusal.go                 when and why appends are not sequenced
//	commitset.go, ranking.go   replace a synchronous standby
//	barrier.go                 confirm the term for a linearizable answer
//	producers.go, replay.go    the deduplication table
//	routing.go, relay.go       feed a site through one of its standbys
//	compression.go, pacing.go  limit what shipping and catching up cost
//	maintenance.go             joins, resyncs and switchovers
//	retention.go, repair.go    release old log, and replace damaged log
//	read.go, freshness.go      what may be read, and how stale it is
//	readtail.go                the copy of the saved log's end that readers share
package replication
