// Package routing decides how saved log reaches the standbys that no write waits for: from which
// node, when, and with which priority.
//
//	router.go    elects the relay of a site, which feeds the site's other standbys
//	shortage.go  turns relays on while the network cannot carry every copy
//	order.go     gives, checks and cancels the orders to relays
//	priority.go  chooses each link's traffic class, and says why a standby is held back
//	grant.go     a link's share of the host's bandwidth
//	slots.go     spreads the senders over time
//	queue.go     reports the commit links' delay to the host's network scheduler
//
// Safety depends on none of it. Every standby keeps its own link to the primary for fencing,
// truncation, acknowledgements and holds, and skips batches that it already has. So the primary
// may resume shipping to it at any moment.
//
// The package is a deterministic state machine without I/O. See journal/relay.md.
package routing
