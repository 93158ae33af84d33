package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// PolicyCheck keeps a backup from going on with a store or a key that the log has left. A nil one checks nothing.
type PolicyCheck struct {
	// Initial is the configuration by which the repository was opened, and ReadCurrent returns the present one.
	Initial     *topology.Configuration
	ReadCurrent func(context.Context) (*topology.Configuration, error)

	mutex sync.Mutex
	// passedAt is the start of the last read that found no change.
	passedAt time.Time
}

// confirm fails unless the policy was unchanged at some time after the call began. Concurrent calls share a read.
func (c *PolicyCheck) confirm(ctx context.Context) error {
	if c == nil {
		return nil
	}
	calledAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startedAt := time.Now()
	if c.passedAt.After(calledAt) {
		return nil
	}
	current, err := c.ReadCurrent(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("confirm the log's archive_url and archive_key: %w", err)
	case current.Log != c.Initial.Log || current.Archive.Generation != c.Initial.Archive.Generation || current.Archive.RetiringEpoch != 0:
		return errors.New("the log's archive_url has changed or is changing; repeat the command once that has ended")
	case current.Policy.Archive.KeyID != c.Initial.Policy.Archive.KeyID:
		return errors.New("the log's archive_key has changed; repeat the command")
	}
	c.passedAt = startedAt
	return nil
}
