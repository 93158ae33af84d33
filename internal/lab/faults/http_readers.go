package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// maxTailDuration is how long an HTTP tail stays on one node.
const maxTailDuration = 2 * time.Second

// httpCursor is what an HTTP reader needs in order to resume on another node.
type httpCursor struct {
	readCursor
	lastTerm ids.Term
}

func (s *logSession) startHTTPReaders(ctx context.Context) {
	c := s.newHTTPClient()
	context.AfterFunc(ctx, c.close)
	tail := httpCursor{readCursor: readCursor{next: s.startOffset}}
	s.repeatOnRandomNodes(ctx, maxTailDuration, func(ctx context.Context, node, address string) {
		c.readStream(ctx, node, address, &tail, url.Values{"follow": {"true"}})
	})
	s.repeatOnRandomNodes(ctx, probeTimeout, c.readRange)
	s.repeatOnRandomNodes(ctx, probeTimeout, c.readOwnWrite)
	s.repeatOnRandomNodes(ctx, probeTimeout, c.querySavedOffset)
}

// readStream records one stream, and returns whether it had an "end" line.
func (c *httpClient) readStream(ctx context.Context, node, address string, cursor *httpCursor, query url.Values) (isComplete bool) {
	checker := c.log.checker
	if !cursor.isReleased {
		query["from"], query["previous_term"] = formatParameter(cursor.next), formatParameter(cursor.lastTerm)
	}
	call := checker.BeginCall()
	response, err := c.sendRequest(ctx, address, httpRequest{path: "/v1/records", query: query})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	for decoder, isFirst := json.NewDecoder(response.Body), true; ; isFirst = false {
		var line httpReply
		if decoder.Decode(&line) != nil {
			return false
		}
		switch {
		case line.Code == "released":
			cursor.isReleased = true
		case line.Code == "diverged":
			checker.RecordCheck(history.PromiseReadsArePrefix, fmt.Errorf("an HTTP read of %s: %s", node, line.Message))
		case line.Type == "record":
			c.checkCRC32(node, line.Offset, line.Base64, fmt.Sprint(line.CRC32))
			c.log.recordRead(&cursor.readCursor, node, line.Offset, line.Base64)
			c.log.httpRecordCount.Add(1)
			cursor.lastTerm = line.Term
		case line.Type == "progress" && isFirst && line.Lag.Seconds != nil:
			// Only the first line is known to be newer than the call.
			checker.RecordFreshRead(call, node, time.Duration(*line.Lag.Seconds*float64(time.Second)), line.SavedOffset)
		case line.Type == "end":
			_, _ = io.Copy(io.Discard, response.Body) // so that the connection is reused
			return true
		}
	}
}

// readRange asks for a saved range with min_offset, and expects all of it.
func (c *httpClient) readRange(ctx context.Context, node, address string) {
	from, count := c.log.pickSavedRange()
	if count == 0 {
		return
	}
	cursor := httpCursor{readCursor: readCursor{next: from}}
	if c.readStream(ctx, node, address, &cursor, url.Values{"count": formatParameter(count), "min_offset": formatParameter(from + count - 1)}) {
		var err error
		if cursor.next != from+count {
			err = fmt.Errorf("an HTTP read of %s from offset %d ended at %d, expected %d", node, from, cursor.next, from+count)
		}
		c.log.checker.RecordCheck(history.PromiseReadsArePrefix, err)
	}
}

// readOwnWrite fetches the newest saved record by its offset.
func (c *httpClient) readOwnWrite(ctx context.Context, node, address string) {
	floor := c.log.checker.GetFloor()
	if floor == c.log.startOffset {
		return
	}
	offset := floor - 1
	response, err := c.sendRequest(ctx, address, httpRequest{path: fmt.Sprint("/v1/records/", offset), query: url.Values{"min_offset": formatParameter(offset)}})
	if err != nil {
		return
	}
	defer response.Body.Close()
	switch data, err := io.ReadAll(response.Body); {
	case err == nil && response.StatusCode == http.StatusOK:
		c.checkCRC32(node, offset, data, response.Header.Get("Epochlog-Crc32"))
		c.log.checker.RecordRead(node, offset, offset, data)
		c.log.httpRecordCount.Add(1)
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		c.log.checker.RecordCheck(history.PromiseReadsArePrefix, fmt.Errorf("%s denies the saved offset %d despite min_offset: %s", node, offset, data))
	}
}

// querySavedOffset asks any node, or the one that is primary now, and so also
// one that has been deposed without knowing it.
func (c *httpClient) querySavedOffset(ctx context.Context, _, address string) {
	if rand.N(2) == 0 {
		address = c.log.getPrimaryAddress()
	}
	call := c.log.checker.BeginCall()
	if status, reply := c.fetchReply(ctx, address, httpRequest{path: "/v1/bounds"}); status == http.StatusOK {
		c.log.checker.RecordSavedOffset(call, reply.SavedOffset)
	}
}

func (c *httpClient) checkCRC32(node string, offset ids.Offset, data []byte, expected string) {
	var err error
	if actual := fmt.Sprint(crc32.ChecksumIEEE(data)); actual != expected {
		err = fmt.Errorf("%s sent offset %d over HTTP with the CRC-32 %q, and its bytes have %s", node, offset, expected, actual)
	}
	c.log.checker.RecordCheck(history.PromiseBytesIntact, err)
}
