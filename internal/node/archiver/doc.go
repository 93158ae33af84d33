// Package archiver decides which node uploads to the archive, and when. Every node runs a Worker, and
// the primary also a Coordinator. Both are state machines without I/O: a Worker returns Jobs for its host.
//
// Safety never depends on the election, because any number of nodes may upload at once. See journal/archive.md.
package archiver

import "time"

const (
	// checkInterval is the period at which every node reads the archive's identity, and the uploader lists the store,
	// unless the host has more logs than its Schedule allows for.
	checkInterval = 5 * time.Second
	// writeCheckInterval is the period at which every node tests its permission to write.
	writeCheckInterval = time.Minute
	// retryDelay follows a failure of the store, and is the least time between two elections.
	retryDelay = time.Second
	// maxUploaderLag is how far behind the primary an uploader may be, if a better node exists.
	maxUploaderLag = 2 * time.Second
	// stallTimeout without an answer from the store counts as a failure.
	stallTimeout = 30 * time.Second
	// incidentMemory bounds how long a failure counts against a node, and how long a second uploader is reported.
	incidentMemory = 10 * time.Minute
)
