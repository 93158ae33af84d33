package operator

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	recordBytes      = 1000
	maxAppendRecords = 50
	appendPause      = 60 * time.Millisecond
	readPause        = 100 * time.Millisecond
	offsetDigits     = 8
)

// formatRecords returns lines that state their offsets, and hardly compress.
func formatRecords(first, end int) string {
	var lines []byte
	for offset := first; offset < end; offset++ {
		var seed [32]byte
		var noise [(recordBytes - offsetDigits) / 4 * 3]byte
		binary.LittleEndian.PutUint64(seed[:], uint64(offset))
		_, _ = rand.NewChaCha8(seed).Read(noise[:])
		lines = append(base64.StdEncoding.AppendEncode(fmt.Appendf(lines, "%0*d", offsetDigits, offset), noise[:]), '\n')
	}
	return string(lines)
}

// tryAppend appends at the saved end. The condition makes each record a function of its offset, whatever the outcomes.
func (c *cluster) tryAppend() error {
	first := c.ledger.getSavedEnd()
	c.ledger.recordAttempt(first + maxAppendRecords)
	result := c.Run(formatRecords(first, first+maxAppendRecords), "append", "--atomic", "--expected-offset", strconv.Itoa(first), "--timeout", "2s")
	if result.Status == 0 {
		c.ledger.recordSaved(first + maxAppendRecords)
		return nil
	}
	if fetched, err := c.fetchStatus(); err == nil && fetched.SavedOffset != nil {
		if *fetched.SavedOffset < first {
			c.t.Errorf("the saved offset is %d, although %d records were saved", *fetched.SavedOffset, first)
		}
		c.ledger.recordSaved(*fetched.SavedOffset) // An earlier outcome was unknown.
	}
	return fmt.Errorf("append at offset %d: %v", first, result)
}

// appendSegments appends about segmentCount segments. The writer of startLoad must not be running.
func (c *cluster) appendSegments(segmentCount int) {
	c.t.Helper()
	for end := c.ledger.getSavedEnd() + segmentCount*segmentBytes/recordBytes; c.ledger.getSavedEnd() < end; {
		clustertest.WaitUntil(c.t, c.tryAppend)
	}
}

// startLoad starts a writer and a reader, which run until stop or the end of the test.
func (c *cluster) startLoad(seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, appendPause) == nil {
			_ = c.tryAppend() // Faults may cost time.
		}
	})
	group.Go(func() {
		for random := rand.New(rand.NewPCG(seed, 1)); wait.Sleep(ctx, readPause) == nil; {
			select {
			case c.finishedReads <- c.read(c.drawRead(random)):
			case <-ctx.Done():
			}
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}
