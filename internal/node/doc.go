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
package node
