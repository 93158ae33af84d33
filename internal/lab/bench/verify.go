package bench

import (
	"context"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const verifyPollInterval = 5 * time.Millisecond

// bitmap is a set of serial numbers.
type bitmap []uint64

// insert adds serial, and returns false if it was present.
func (b *bitmap) insert(serial uint64) bool {
	index, mask := int(serial/64), uint64(1)<<(serial%64)
	for index >= len(*b) {
		*b = append(*b, 0)
	}
	isNew := (*b)[index]&mask == 0
	(*b)[index] |= mask
	return isNew
}

func (b *bitmap) getWord(index int) uint64 {
	if index < len(*b) {
		return (*b)[index]
	}
	return 0
}

// recordSet holds some of one connection's records, in one bit for each. Their
// offsets are summed into a digest, which does not depend on their order.
type recordSet struct {
	serials      bitmap
	offsetDigest uint64
}

func (s *recordSet) insert(id recordID, offset uint64) bool {
	if !s.serials.insert(id.serial) {
		return false
	}
	s.offsetDigest += hashRecord(id, offset)
	return true
}

// ledger holds the outcomes that one connection was told.
type ledger struct {
	saved       recordSet
	unknown     bitmap
	lacksOffset bool
}

func (l *ledger) addSaved(first recordID, count, offset uint64) {
	l.lacksOffset = l.lacksOffset || offset == NoOffset
	for index := range count {
		l.saved.insert(recordID{connection: first.connection, serial: first.serial + index}, offset+index)
	}
}

func (l *ledger) addUnknown(first recordID, count uint64) {
	for index := range count {
		l.unknown.insert(first.serial + index)
	}
}

// countMismatches compares the outcomes with the records that were read back.
// Wrong offsets count once for the connection, and can be detected only if no
// record with an unknown outcome, and so an unknown offset, was stored.
func (l *ledger) countMismatches(read *recordSet) int64 {
	mismatchCount, hasSameRecords := 0, true
	for index := range max(len(l.saved.serials), len(read.serials)) {
		difference := l.saved.serials.getWord(index) ^ read.serials.getWord(index)
		mismatchCount += bits.OnesCount64(difference &^ l.unknown.getWord(index))
		hasSameRecords = hasSameRecords && difference == 0
	}
	if hasSameRecords && !l.lacksOffset && l.saved.offsetDigest != read.offsetDigest {
		mismatchCount++
	}
	return int64(mismatchCount)
}

// verifier follows the logs during the run, so that the history window need not hold the whole run.
type verifier struct {
	logs   []*logVerifier
	cancel context.CancelFunc
	// read has the records of each connection. Only the logVerifier of its log uses an element.
	read []recordSet
}

type logVerifier struct {
	run    *run
	index  int
	source Source
	// next is the offset after the last record visited.
	next atomic.Uint64
	// The following goroutine owns the fields below until it closes done.
	done         chan struct{}
	err          error
	read         []recordSet
	invalidCount int64
}

func startVerifier(ctx context.Context, r *run, sources []Source) (*verifier, error) {
	v := &verifier{read: make([]recordSet, len(r.connections))}
	for index, source := range sources {
		v.logs = append(v.logs, &logVerifier{run: r, index: index, source: source, done: make(chan struct{}), read: v.read})
	}
	err := v.visitLogs(ctx, func(ctx context.Context, log *logVerifier) error {
		from, err := log.getEnd(ctx)
		log.next.Store(from)
		return err
	})
	if err != nil {
		return nil, err
	}
	ctx, v.cancel = context.WithCancel(ctx)
	for _, log := range v.logs {
		go func() {
			defer close(log.done)
			log.err = log.source.Follow(ctx, log.next.Load(), log.visit)
		}()
	}
	return v, nil
}

// visitLogs stops at the first error.
func (v *verifier) visitLogs(ctx context.Context, visit func(context.Context, *logVerifier) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for _, log := range v.logs {
		group.Go(func() error {
			err := visit(ctx, log)
			if err != nil && len(v.logs) > 1 {
				return fmt.Errorf("log %d of %d: %w", log.index+1, len(v.logs), err)
			}
			return err
		})
	}
	return group.Wait()
}

func (v *verifier) stop() {
	v.cancel()
	for _, log := range v.logs {
		<-log.done
	}
}

// finish reads to the end of each log, and returns the number of mismatches.
func (v *verifier) finish(ctx context.Context, ledgers []ledger) (mismatchCount int64, err error) {
	err = v.visitLogs(ctx, func(ctx context.Context, log *logVerifier) error {
		end, err := log.getEnd(ctx)
		if err != nil {
			return err
		}
		return log.waitForOffset(end)
	})
	v.stop()
	for _, log := range v.logs {
		mismatchCount += log.invalidCount
	}
	if err != nil {
		return mismatchCount, err
	}
	for index := range ledgers {
		mismatchCount += ledgers[index].countMismatches(&v.read[index])
	}
	return mismatchCount, nil
}

func (v *logVerifier) getEnd(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, v.run.options.Timeout)
	defer cancel()
	end, err := v.source.GetEnd(ctx)
	if err != nil {
		return 0, fmt.Errorf("find the end of the log: %w", err)
	}
	return end, nil
}

func (v *logVerifier) visit(offset uint64, data []byte) {
	if id, isOurs := v.run.workload.parseRecord(data); isOurs {
		wasOffered := int(id.connection) < len(v.read) && v.run.options.getLogIndex(id.connection) == v.index &&
			id.serial < v.run.connections[id.connection].serialCount.Load()
		if !wasOffered || !v.read[id.connection].insert(id, offset) || !v.run.workload.isIntact(id, data) {
			v.invalidCount++
		}
	}
	v.next.Store(offset + 1)
}

func (v *logVerifier) waitForOffset(end uint64) error {
	for next, progressTime := v.next.Load(), time.Now(); next < end; {
		select {
		case <-v.done:
			if next = v.next.Load(); next < end {
				return fmt.Errorf("read back offset %d: %w", next, v.err)
			}
		case <-time.After(verifyPollInterval):
		}
		if current := v.next.Load(); current > next {
			next, progressTime = current, time.Now()
		} else if time.Since(progressTime) > v.run.options.Timeout {
			return fmt.Errorf("read back offset %d: no record arrived for %s", next, v.run.options.Timeout)
		}
	}
	return nil
}
