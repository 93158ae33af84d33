// Package replication holds every decision of a data node: sequencing,
// shipping, the commit set, truncation, retention and what may be read.
//
// Node is a deterministic state machine. Events go in, each with the time: appends,
// messages, disk completions and ticks. A Ready comes out: frames to send, disk
// requests and results. It holds no file, socket or clock, and sees only the part
// of its log that is in memory. Package node acts on a Ready, and so does the
// simulator.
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
//	TakeReady     seal the open batch, and ask for its flush        ready.go, flush.go
//	takeFrames    and for its shipping, in parallel                 frame.go, shipping.go
//	handleShip    standby: append, flush, acknowledge               follower.go
//	advanceSaved  take the minimum, resolve the waiting appends     commit.go
//
// # The other files
//
//	control.go, membership.go  learn configurations, and assume a role
//	logcheck.go                compare a standby's log with the primary's
//	primary.go, standby.go     a term, and its view of each standby
//	refusal.go                 when and why appends are not sequenced
//	commitset.go, fitness.go   run package commitset, and replace a synchronous standby
//	succession.go              prepare the node that would lead next
//	barrier.go                 confirm the term for a linearizable answer
//	producers.go, replay.go    the deduplication table
//	routing.go, relay.go       feed a site through one of its standbys
//	compression.go             limit what shipping to another site costs
//	bandwidth.go               ask for bandwidth, and report the commit links' delay
//	maintenance.go             joins, resyncs and switchovers
//	accounts.go, holds.go      run package retention, and end the claims that must end
//	retention.go, backfill.go  report and release log, and fetch what is missing
//	repair.go                  replace damaged batches of recent log
//	read.go, freshness.go      what may be read, and how stale it is
package replication
