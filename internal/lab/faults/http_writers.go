package faults

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// httpAttemptTimeout bounds one request to a cluster without faults.
	httpAttemptTimeout = 15 * time.Second
	// One in replayOdds saved appends is sent again, as if its reply had been lost.
	replayOdds = 8
)

// httpWriter appends over HTTP, one request at a time.
type httpWriter struct {
	*httpClient
	records [][]byte
	// address is where the writer believes the primary to be.
	address  string
	producer string
	sequence ids.Sequence
}

func (s *logSession) newHTTPWriter() *httpWriter {
	return &httpWriter{httpClient: s.newHTTPClient(), records: s.newRecords(), address: s.getPrimaryAddress()}
}

func (s *logSession) getPrimaryAddress() string {
	configuration := s.admin.LearnConfiguration(nil)
	return configuration.FindMember(configuration.Primary().Member).Address
}

// connect gets a producer, which lasts for the run: it is never idle for long.
func (w *httpWriter) connect(ctx context.Context) error {
	for w.producer == "" && ctx.Err() == nil {
		_, reply := w.sendAttempt(ctx, httpRequest{path: "/v1/producers", contentType: "application/json"})
		if w.producer = reply.Producer; w.producer == "" {
			wait.Sleep(ctx, retryDelay)
		}
	}
	return ctx.Err()
}

// sendAttempt sends one request. During faults it finds the primary as any HTTP
// client must, so it also reaches deposed ones, and it often gives up early.
func (w *httpWriter) sendAttempt(ctx context.Context, request httpRequest) (status int, reply httpReply) {
	timeout := httpAttemptTimeout
	if w.log.isFaultActive.Load() {
		timeout = maxAppendTimeout >> rand.N(12)
	} else {
		w.address = w.log.getPrimaryAddress()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, reply = w.fetchReply(ctx, w.address, request)
	switch {
	case reply.Primary != nil:
		w.address = reply.Primary.Address
	case status == http.StatusMisdirectedRequest || status != http.StatusOK && status != http.StatusConflict && rand.N(2) == 0:
		_, w.address = w.log.observer.pickNode()
	}
	return status, reply
}

// newAppendRequest encodes records in any of the formats that can hold them.
func newAppendRequest(call history.AppendCall, records [][]byte) httpRequest {
	request := httpRequest{path: "/v1/records", query: url.Values{}}
	if call.ExpectedOffset != nil {
		request.query["expected_offset"] = formatParameter(*call.ExpectedOffset)
	}
	switch choice := rand.N(4); {
	case choice == 0:
		var batch []map[string][]byte
		for _, data := range records {
			batch = append(batch, map[string][]byte{"base64": data})
		}
		request.contentType = "application/json"
		request.body, _ = json.Marshal(map[string]any{"records": batch}) // Maps of bytes always marshal.
	case choice == 1 || len(records) > 1:
		request.contentType = "application/vnd.epochlog.records"
		for _, data := range records {
			request.body = append(binary.BigEndian.AppendUint32(request.body, uint32(len(data))), data...)
		}
	default:
		// A copy, because the transport may still read the body after a timeout.
		request.contentType, request.body = "application/octet-stream", append(request.body, records[0]...)
	}
	return request
}

// appendPlain sends an append once, without a producer.
func (w *httpWriter) appendPlain(ctx context.Context) {
	call := w.log.checker.BeginAppend(w.records[0])
	w.sendOnce(ctx, call, newAppendRequest(call, w.records[:1]))
}

func (w *httpWriter) appendIdempotently(ctx context.Context) {
	call := w.log.checker.BeginAppend(w.records...)
	w.sendUntilSettled(ctx, call, newAppendRequest(call, w.records))
}

func (w *httpWriter) appendConditionally(ctx context.Context) {
	call := w.log.checker.BeginAppend(w.records[0])
	call.ExpectedOffset = new(call.GetFloor())
	send := w.sendOnce
	if rand.N(2) == 0 {
		send = w.sendUntilSettled
	}
	send(ctx, call, newAppendRequest(call, w.records[:1]))
}

func (w *httpWriter) sendOnce(ctx context.Context, call history.AppendCall, request httpRequest) {
	status, reply := w.sendAttempt(ctx, request)
	w.recordOutcome(call, status, reply)
}

// sendUntilSettled retries under one sequence until the append is saved or has
// a conflict. A conflict settles the earlier attempts too, because the expected
// offset was saved already, so the log's end can only be beyond it.
func (w *httpWriter) sendUntilSettled(ctx context.Context, call history.AppendCall, request httpRequest) {
	_ = w.connect(ctx) // If ctx has ended, nothing is sent.
	w.sequence++
	request.query["producer"], request.query["sequence"] = formatParameter(w.producer), formatParameter(w.sequence)
	for ; ctx.Err() == nil; wait.Sleep(ctx, rand.N(w.log.scale(retryDelay))) {
		status, reply := w.sendAttempt(ctx, request)
		if status == http.StatusOK || status == http.StatusConflict {
			w.recordOutcome(call, status, reply)
			if status == http.StatusOK && rand.N(replayOdds) == 0 {
				w.replayAppend(ctx, request, reply.Offset)
			}
			return
		}
		w.log.httpRetryCount.Add(1)
	}
	w.log.checker.RecordUnknown(call)
}

func (w *httpWriter) replayAppend(ctx context.Context, request httpRequest, expectedOffset ids.Offset) {
	w.log.httpRetryCount.Add(1)
	status, reply := w.sendAttempt(ctx, request)
	if status != http.StatusOK && status != http.StatusConflict {
		return
	}
	var err error
	if status != http.StatusOK || reply.Offset != expectedOffset {
		err = fmt.Errorf("the retry of an HTTP append at offset %d received status %d, offset %d %s", expectedOffset, status, reply.Offset, reply.Message)
	}
	w.log.checker.RecordCheck(history.PromiseStoredOnce, err)
}

func (w *httpWriter) recordOutcome(call history.AppendCall, status int, reply httpReply) {
	checker := w.log.checker
	w.log.httpAppendCount.Add(1)
	switch {
	case status == http.StatusOK:
		checker.RecordSaved(call, reply.Offset)
	case reply.Code == "conflict":
		checker.RecordConflict(call, reply.SavedOffset)
	case reply.Outcome == "refused":
		checker.RecordRefused(call)
	default:
		checker.RecordUnknown(call)
	}
	switch reply.Code {
	case "", "conflict", "not_primary", "overloaded", "unavailable", "removed", "disk_full", "timeout", "deposed":
	default:
		if w.log.isDeleting.Load() && reply.Code == "log_deleted" {
			return
		}
		checker.RecordCheck(history.PromiseRightAnswers, fmt.Errorf("a valid HTTP append received the code %s: %s", reply.Code, reply.Message))
	}
}
