// Package node runs a data node: it gives the state machine of package
// replication its sockets, goroutines, disk and clock, and bounds the memory
// that clients can make it use. It decides nothing about the log.
//
// One mutex guards the state machine. Nothing on the write path waits for the
// disk or the network while it is held.
//
// # The path of an append
//
//	readRequests        a poller finds input on a client connection  session.go
//	advanceStage        read the frame, and take memory budget       requests.go
//	submitAppend        validate it, and call Node.Submit            append.go
//	updateAndSend       send a sealed batch on this goroutine        inline.go, link.go
//	runFlushes          flush the local log meanwhile                flush.go
//	receiveFrames       pass the standbys' acknowledgements on       link.go
//	deliverResolutions  write the results that they produced         replies.go
//
// An HTTP append enters at Server.Append. Package replication lists the steps
// inside the state machine.
package node
