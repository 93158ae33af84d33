package archive

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Access is what a host lends to the disk requests of a replica that use the archive.
type Access struct {
	// Lifetime ends the requests in progress.
	Lifetime  context.Context //nolint:containedctx // A disk request has no context of its own.
	OpenStore func(url string) (Store, error)
	// Source is the replica's log, read at the archive's share of the disk.
	Source Source
	// Budget bounds the memory of the host's reads of the archive. It may be nil.
	Budget *semaphore.Weighted
}
