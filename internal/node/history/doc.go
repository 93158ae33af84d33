// Package history applies package retention to a running node. It does no I/O and has no clock.
//
//	Keeper   on every node: reports the local log, releases it, and says what is missing
//	Catalog  tells a reader who has the log that the node does not store
//	Planner  on the primary: turns the reports into limits, directories and the ledger, and ends claims
//	Rejoin   on the primary: tests the link of a standby that has lost its hold
//
// See journal/one-account-of-history.md.
package history
