// Package node is the process of a data node. A Host gives the state machines of package
// replication their sockets, goroutines, disk and clock, and bounds the memory that clients
// can make it use. It decides nothing about a log.
//
// Three rules shape it:
//
//   - The committer alone runs the replicas, and never waits for a disk or a socket, so neither
//     does a probe or a status. Others queue events, or read what it has published.
//   - Every connection has one writer: a session's loop, or whoever holds the one frame that a peer's connection is sending.
//   - Under load, decoding, checksums and replies run outside the committer.
//
// # The path of an append
//
//	advanceStage        a client loop reads the frame, validates it and takes budget  requests.go
//	runEvents           the round's appends go to the replica, which seals a batch    committer.go
//	Hub.Send            the batch goes to the synchronous standbys                    links
//	startDiskRequest    and to the journal                                            committer.go
//	receiveFrames       a standby does the same, and the primary reads its reply      links
//	finishJournalWrite  the local write has ended                                     committer.go
//	answerResults       the session's loop writes the reply                           clientloop.go
//
// An HTTP append enters at Replica.Append. Package replication lists the steps inside the
// state machine, and package reads serves readers.
package node
