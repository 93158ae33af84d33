package cli

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/wait"
)

// commitInterval bounds how often `read --consumer` commits.
const commitInterval = time.Second

// cursorCommitter commits in the background, so that the output waits for no primary.
type cursorCommitter struct {
	consumer *client.Consumer
	// printed is the cursor of the last record that was written to the output, or nil.
	printed atomic.Pointer[client.Cursor]
	// committed belongs to the caller of commitPrinted.
	committed *client.Cursor
}

func (c *cursorCommitter) recordPrinted(cursor client.Cursor) { c.printed.Store(&cursor) }

func (c *cursorCommitter) commitPrinted(ctx context.Context) error {
	printed := c.printed.Load()
	if printed == c.committed {
		return nil
	}
	if err := c.consumer.Commit(ctx, *printed); err != nil {
		return fmt.Errorf("the records up to offset %d were printed, but are not known to be committed: %w", printed.Offset, err)
	}
	c.committed = printed
	return nil
}

// runWithCommits calls read, and commits during and after that. A refused commit ends the read.
// The last one has timeout, even if ctx has ended.
func (c *cursorCommitter) runWithCommits(ctx context.Context, timeout time.Duration, read func(context.Context) error) (readErr, commitErr error) {
	readCtx, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() {
		defer stop()
		for wait.Sleep(readCtx, commitInterval) == nil {
			if err := c.commitPrinted(readCtx); err != nil && readCtx.Err() == nil {
				commitErr = err
				return
			}
		}
	})
	readErr = read(readCtx)
	stop()
	if background.Wait(); commitErr == nil {
		lastCtx, cancel := withOptionalTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		commitErr = c.commitPrinted(lastCtx)
	}
	return readErr, commitErr
}
