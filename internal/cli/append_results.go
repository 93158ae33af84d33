package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/wait"
)

// savedRange is the records of one term from first up to and including last.
type savedRange struct {
	first client.Offset
	last  client.Cursor
}

// appendResults passes saved offsets from the client's callbacks, which must
// not block, to stdout, which may.
type appendResults struct {
	submittedCount atomic.Int64
	// progressCount counts the signs that the primary is receiving a large append.
	progressCount atomic.Int64
	// failed is closed at the first failed append.
	failed chan struct{}
	// ready signals that unprinted is no longer empty.
	ready chan struct{}

	mutex       sync.Mutex
	unprinted   []savedRange
	savedCount  int64
	failedCount int64
	// unknownErr and lastUnknownNumber, which counts from 1, describe the last
	// record whose outcome is unknown.
	unknownErr        error
	lastUnknownNumber int64
}

func newAppendResults() *appendResults {
	return &appendResults{failed: make(chan struct{}), ready: make(chan struct{}, 1)}
}

// newCallback returns the callback for appends of recordCount records.
func (r *appendResults) newCallback(recordCount int) func(client.Cursor, error) {
	return func(last client.Cursor, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err == nil {
			r.savedCount += int64(recordCount)
			r.addRange(savedRange{first: last.Offset + 1 - client.Offset(recordCount), last: last})
			return
		}
		if r.failedCount == 0 {
			close(r.failed)
		}
		r.failedCount += int64(recordCount)
		if errors.Is(err, client.ErrUnknown) {
			r.unknownErr, r.lastUnknownNumber = err, r.savedCount+r.failedCount
		}
	}
}

func (r *appendResults) addRange(saved savedRange) {
	if count := len(r.unprinted); count > 0 {
		if previous := &r.unprinted[count-1].last; previous.Offset+1 == saved.first && previous.Term == saved.last.Term {
			*previous = saved.last
			return
		}
	}
	r.unprinted = append(r.unprinted, saved)
	wait.Notify(r.ready)
}

// close ends printOffsets. No callback may run afterwards.
func (r *appendResults) close() { close(r.ready) }

func (r *appendResults) printOffsets(stdout io.Writer, isJSON bool) error {
	output := bufio.NewWriterSize(stdout, 64<<10)
	var line []byte
	for range r.ready {
		r.mutex.Lock()
		ranges := r.unprinted
		r.unprinted = nil
		r.mutex.Unlock()
		for _, saved := range ranges {
			cursor := saved.last
			for cursor.Offset = saved.first; cursor.Offset <= saved.last.Offset; cursor.Offset++ {
				line = appendResultLine(line[:0], cursor, isJSON)
				_, _ = output.Write(line) // Flush reports the error.
			}
		}
		if err := output.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func appendResultLine(line []byte, cursor client.Cursor, isJSON bool) []byte {
	if !isJSON {
		return append(strconv.AppendUint(line, uint64(cursor.Offset), 10), '\n')
	}
	line = strconv.AppendUint(append(line, `{"offset":`...), uint64(cursor.Offset), 10)
	line, _ = cursor.AppendText(append(line, `,"cursor":"`...))
	return append(line, "\"}\n"...)
}

// watchProgress cancels ctx once records have waited for timeout with none saved
// and no upload advancing.
func (r *appendResults) watchProgress(ctx context.Context, timeout time.Duration, cancel context.CancelCauseFunc) {
	ticker := time.NewTicker(max(timeout/20, time.Millisecond))
	defer ticker.Stop()
	for lastCount, wasIdle, progressTime := int64(0), false, time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		r.mutex.Lock()
		savedCount := r.savedCount
		r.mutex.Unlock()
		isIdle := savedCount == r.submittedCount.Load()
		eventCount := savedCount + r.progressCount.Load()
		if isIdle || wasIdle || eventCount > lastCount {
			progressTime = time.Now()
		} else if time.Since(progressTime) >= timeout {
			cancel(fmt.Errorf("no record was saved for %s", timeout))
		}
		lastCount, wasIdle = eventCount, isIdle
	}
}

// describeFailure says which records err, the earliest failure, applies to.
func (r *appendResults) describeFailure(err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.lastUnknownNumber > r.savedCount+1:
		return fmt.Errorf("input records %d to %d: %w", r.savedCount+1, r.lastUnknownNumber, r.unknownErr)
	case r.unknownErr != nil:
		err = r.unknownErr
	case err == nil:
		return nil
	}
	return fmt.Errorf("input record %d: %w", r.savedCount+1, err)
}
