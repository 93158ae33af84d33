// Package node runs a data node: it gives the state machine of package
// replication its sockets, goroutines, disk and clock, and bounds the memory
// that clients can make it use. It decides nothing about the log.
//
// One mutex guards the state machine. Nothing on the write path waits for the
// disk or the network while it is held.
//
// # The path of an append
//
//	eventLoop.run       the client loop finds input                  loop.go
//	advanceStage        read a frame, take budget, validate it       session.go, requests.go
//	submitQueued        pass the round's appends to Node.Submit      submissions.go
//	flushLog            seal the batch, and flush it                 flush.go
//	sendInline          ship it first, on the same goroutine         inline.go, link.go
//	receiveFrames       the link loop reads the acknowledgements     link.go
//	deliverResolutions  write the results that they produced         replies.go
//
// An HTTP append enters at Server.Append. Package replication lists the steps
// inside the state machine.
//
// # The other files
//
//	server.go, effects.go       start, stop, and the state machine's mutex and effects
//	append.go                   the memory budget of appends
//	locate.go                   tell writers where the primary is
//	read.go, readconnection.go  stream saved records
//	readview.go                 the state that all readers share
//	readbudget.go               leases on the memory of read messages
//	readoutput.go               send a message in pieces, and resume it
//	background.go, scrub.go     ticks, log maintenance and verification
package node
