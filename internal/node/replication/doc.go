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
//  3. An acknowledgement counts only for the process (member, boot ID and incarnation) that
//     sent it (standby.go).
//  4. A standby accepts only the primary of the newest term that it knows, and
//     first truncates to the prefix that they share (attach.go).
//
// # The contract with the host
//
// A host has one Node for each of its logs, and package hostcore speaks to the witnesses for all of them. The rules:
//
//  1. The host passes each replica its own log's part of a message. A message without its log neither confirms nor removes it.
//  2. The log's record arrives in those messages and on links. Only a higher epoch of it changes a role or ends a proposal.
//  3. The cluster's record arrives apart, through HandleCluster. The host gets it from the replica of the log
//     `default`, which alone takes it from messages, and stores it in the same write as its own epoch (cluster.go).
//  4. The process in the invariant is one Node, which remembers what it has led and acknowledged. So the host keeps the Node of
//     an idle log, and gives each Node that it does open again a new Options.Incarnation. That is a restarted process to all others.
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
//	commitset.go               run package commitset, and replace a synchronous standby
//	quiescence.go              stop the heartbeats and the ticks of an idle log
//	succession.go              prepare the node that would lead next
//	barrier.go                 confirm the term for a linearizable answer
//	replay.go, logkind.go      run packages dedup and logkind
//	consumers.go               serve named consumers; consumerholds.go describes them
//	routing.go, relay.go       run package routing, and feed other standbys on its orders
//	credit.go                  stop a link that is too far ahead of its peer's flushes
//	bandwidth.go               ask for bandwidth, and report the commit links' delay
//	crowding.go                save messages and ticks on a host with many active logs
//	schedule.go                when retention, repairs and uploads are reviewed
//	maintenance.go             joins, resyncs and switchovers
//	history.go                 run package history: report, keep and release log
//	damage.go                  judge damage to the log
//	fetch.go, catchup.go       run package backfill, and offer it the log of peers
//	read.go                    describe the node to package readview
package replication
