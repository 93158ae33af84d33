package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	overloadRecordBytes = 512
	overloadRecordCount = 10_000
	// fittingCount goroutines about fill a shared client's buffer with one record each.
	fittingCount   = sharedBufferBytes / overloadRecordBytes
	overloadFactor = 10
	overloadRounds = 3
	// maxOverloadSlowdown tells a collapse from a busy machine. The client's
	// benchmarks measure the actual cost.
	maxOverloadSlowdown = 4
)

// overloadClient appends the same records through one client from goroutines that
// fit its buffer, and from ten times as many, in turns. It compares the two times
// with each other, so the machine's speed does not matter.
func (e *episode) overloadClient(ctx context.Context) error {
	defer e.target.suspendLargeRecords()()
	overloaded, err := e.target.newSharedClient()
	if err != nil {
		return err
	}
	defer overloaded.Close()
	if err := overloaded.Connect(ctx); err != nil {
		return err
	}
	var durations [2][]time.Duration
	for range overloadRounds {
		for index, goroutineCount := range []int{overloadFactor * fittingCount, fittingCount} {
			start := time.Now()
			round, cancelTotal := e.cluster.WithAvailableTimeout(ctx, recoveryTimeout/4)
			round, reportProgress, cancel := wait.WithProgressTimeout(round, recoveryTimeout/4)
			err := e.target.appendConcurrently(round, overloaded, goroutineCount, overloadRecordCount, overloadRecordBytes, func() {
				reportProgress()
				e.resetTimeout()
			})
			cancelTotal()
			if cancel(); err != nil {
				return fmt.Errorf("append %d records from %d goroutines through one client: %w", overloadRecordCount, goroutineCount, err)
			}
			durations[index] = append(durations[index], time.Since(start).Round(time.Millisecond))
		}
	}
	result := fmt.Sprintf("%d records took %v at %d times a client's buffer, and %v within it", overloadRecordCount, durations[0], overloadFactor, durations[1])
	e.Log("  %s", result)
	if slices.Min(durations[0]) > maxOverloadSlowdown*slices.Max(durations[1]) {
		err = fmt.Errorf("overload collapses the client: %s", result)
	}
	e.target.checker.RecordCheck(history.PromiseRightAnswers, err)
	return nil
}

func (s *logSession) appendConcurrently(ctx context.Context, through *client.Client, goroutineCount, recordCount, recordBytes int, onSaved func()) error {
	var group errgroup.Group
	for first := range goroutineCount {
		group.Go(func() error {
			data := newRecord(recordBytes)
			for index := first; index < recordCount; index += goroutineCount {
				if err := s.appendChecked(ctx, through, data); err != nil {
					return err
				}
				onSaved()
			}
			return nil
		})
	}
	return group.Wait()
}
